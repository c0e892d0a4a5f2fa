//! What `equipment.toml` permits at a node's start and in a change of the configuration.

use super::equipment::{BATTERY_PORT, DISCONNECT, INVERTER_PORT, STANDARD_MODELS};
use super::{Simulation, TRIP, create_table, split_table};
use crate::gateway::Gateway;
use crate::records::{EquipmentFile, EquipmentRecord, IDENTITY_FIELDS, Identity};
use anyhow::Result;

/// Equipment of 1,000 kW with that `limit`.
fn commission_rated_equipment() -> Simulation {
    let table = create_table("").replace("limit = 2500", "limit = 1000");
    let mut simulation = Simulation::new(&table, &[&STANDARD_MODELS[..], &[(702, 50)]].concat());
    simulation.get_equipment().set_integer("702.WMaxRtg", 1000);
    simulation.get_equipment().set_integer("702.W_SF", 3);
    simulation.commission_equipment(false).unwrap();
    simulation
}

/// Returns the verdicts of the workstation and of the actuator node on an edit of the simulation's configuration.
fn check_edit(simulation: &Simulation, original: &str, replacement: &str) -> [Result<()>; 2] {
    let running = &simulation.configuration;
    // The test's directory has been deleted, and its name is still unique.
    std::fs::create_dir_all(running.get_directory()).unwrap();
    let mut file = EquipmentFile::read_file(running).unwrap();
    file.records.insert("site0/0".into(), simulation.records.clone());
    file.write_file(&EquipmentFile::lock_file(running).unwrap()).unwrap();
    assert!(running.text.contains(original));
    let next = running.parse_revision(&running.text.replacen(original, replacement, 1)).unwrap();
    let results =
        [Gateway::check_changed_sites(&next, &[&running.text]), Gateway::check_change(running, &next, "actuator0")];
    std::fs::remove_dir_all(running.get_directory()).unwrap();
    results
}

#[test]
fn an_edit_that_contradicts_the_record_is_refused() {
    let simulation = commission_rated_equipment();
    for (original, replacement, expected) in [
        ("limit = 1000", "limit = 2500", "exceeds the rating in model 702: write limit = 1000"),
        ("\naddresses =", "\nlocal_control = [\"802.LocRemCtl\"]\naddresses =", "local_control has changed"),
        ("limit = 1000", "limit = 1000, negate = true", "remove `negate = true`"),
        ("\"802.SetOp\", values = { 3 = 2 }", "\"703.ES\", values = { 3 = 0 }", "703.ES has not been commissioned"),
    ] {
        for result in check_edit(&simulation, original, replacement) {
            assert!(result.unwrap_err().to_string().contains(expected), "{replacement}");
        }
    }
    let [_, node_result] = check_edit(&simulation, ":5020", ":5021");
    assert!(node_result.unwrap_err().to_string().contains("has no equipment at"));
    for (original, replacement) in
        [("limit = 1000", "limit = 900"), ("\naddresses =", "\ntimeout_ms = 400\naddresses =")]
    {
        check_edit(&simulation, original, replacement).into_iter().for_each(Result::unwrap);
    }
}

#[test]
fn a_record_without_the_rating_permits_no_higher_limit() {
    let mut simulation = commission_rated_equipment();
    simulation.records[0].functions.iter_mut().for_each(|function| function.rating = None);
    let [_, node_result] = check_edit(&simulation, "limit = 1000", "limit = 2500");
    assert!(node_result.unwrap_err().to_string().contains("lacks the rating"));
    check_edit(&simulation, "limit = 1000", "limit = 900").into_iter().for_each(Result::unwrap);
}

#[test]
fn a_disproven_loop_does_not_block_the_changes_of_other_sites() {
    let mut simulation = commission_rated_equipment();
    simulation.records.iter_mut().for_each(EquipmentRecord::discard_proofs);
    let [workstation_result, _] = check_edit(&simulation, "limit = 1000", "limit = 900");
    workstation_result.unwrap();
}

#[test]
fn bytes_after_the_nul_of_the_serial_number_do_not_hold_back_a_trip() {
    let mut simulation = Simulation::new(&create_table(""), &STANDARD_MODELS);
    simulation.get_equipment().set_serial_padding(0x4117);
    simulation.start_site();
    simulation.reach_power();
    simulation.get_equipment().set_serial_padding(0x5209);
    simulation.run_for(1.5);
    simulation.dispatch_power(0.0, TRIP);
    simulation.wait_for_integer(0.1, "802.SetOp", DISCONNECT);
}

#[test]
fn a_record_that_includes_the_bytes_after_the_nul_still_matches() {
    let mut simulation = Simulation::new(&create_table(""), &STANDARD_MODELS);
    simulation.get_equipment().set_serial_padding(0x4117);
    simulation.start_site();
    simulation.records[0].identity.serial_number = "01A\\x17".into();
    simulation.restart_nodes();
    simulation.reach_power();
}

#[test]
fn a_serial_number_with_one_character_per_register_is_whole() {
    for (registers, expected) in [
        ([0x0037, 0x0033, 0x0031], "731"),
        ([0x3700, 0x3300, 0x3100], "731"),
        ([0x3733, 0x3100, 0x0017], "731"),
        ([0x3700, 0x4117, 0], "7"),
        ([0, 0x0017, 0], ""),
        ([0x0037, 0, 0x4117], "7"),
    ] {
        let mut model = [0; 66];
        model[IDENTITY_FIELDS[3].start.into()..][..3].copy_from_slice(&registers);
        assert_eq!(Identity::decode_model(&model).serial_number, expected);
    }
}

#[test]
fn padding_on_either_side_is_no_part_of_a_serial_number() {
    for (offset, registers) in [(0, [0x3700, 0x3300, 0x3100, 0, 0x4117]), (11, [0, 0, 0, 0x0037, 0x3331])] {
        let mut model = [0; 66];
        model[IDENTITY_FIELDS[3].start.into()..][offset..][..5].copy_from_slice(&registers);
        assert_eq!(Identity::decode_model(&model).serial_number, "731");
    }
}

#[test]
fn a_disproven_loop_with_two_tables_at_one_address_blocks_no_change() {
    let table = split_table(&create_table(""));
    let table =
        [INVERTER_PORT, BATTERY_PORT].iter().fold(table, |text, port| text.replace(&format!(":{port}"), ":5020"));
    let mut simulation = Simulation::new(&table, &STANDARD_MODELS);
    simulation.commission_equipment(false).unwrap();
    simulation.records.iter_mut().for_each(EquipmentRecord::discard_proofs);
    let [workstation_result, _] = check_edit(&simulation, "limit = 2500", "limit = 2400");
    workstation_result.unwrap();
}

#[test]
fn a_record_for_another_table_blocks_only_a_change_of_its_site() {
    let mut simulation = commission_rated_equipment();
    simulation.records[0].written_points.clear();
    check_edit(&simulation, "limit = 1000", "limit = 1000").into_iter().for_each(Result::unwrap);
    for result in check_edit(&simulation, "limit = 1000", "limit = 900") {
        assert!(result.unwrap_err().to_string().contains("has not been commissioned"));
    }
}

#[test]
fn a_missing_record_does_not_block_a_change_that_leaves_the_node_running() {
    let mut simulation = commission_rated_equipment();
    simulation.records.clear();
    check_edit(&simulation, "limit = 1000", "limit = 1000").into_iter().for_each(Result::unwrap);
    let [_, node_result] = check_edit(&simulation, "limit = 1000", "limit = 900");
    assert!(node_result.unwrap_err().to_string().contains("equipment.toml is missing or empty"));
}
