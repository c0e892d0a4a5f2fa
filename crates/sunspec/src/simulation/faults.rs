//! Trips and lockouts beside unreadable models, connection limits and restarts.

use super::campaign::create_campaign_table;
use super::equipment::{
    ACKNOWLEDGE, BATTERY_PORT, BRIDGE_TIMEOUT, BUSY, CONNECT, DISCONNECT, Fault, ILLEGAL_ADDRESS, INVERTER_PORT,
    STANDARD_MODELS,
};
use super::{CEASE, POWER_KW, RUN, Simulation, TOLERANCE_KW, TRIP, create_table, split_table};
use crate::test_support::create_groups;
use std::sync::Arc;
use std::time::Duration;

const UNREADABLE_FAULTS: [Fault; 3] =
    [Fault::Exception(BRIDGE_TIMEOUT), Fault::Exception(ILLEGAL_ADDRESS), Fault::Silence];
const VENDOR_MODELS: [(u16, u16); 5] = [(1, 66), (701, 153), (64001, 41), (704, 65), (802, 62)];
const OVER_TEMPERATURE: i128 = 1 << 1;
/// 1.25 pu, which trips after 0.16 s.
const TRIP_VOLTAGE: i128 = 498;
const LOCKOUT_ALARM: &str = "waits for a new `dispatch`";

/// The trip needs model 802 on both nodes.
#[track_caller]
fn assert_trip_after_restart(simulation: &mut Simulation, model_ids: &[u16], fault: Fault) {
    simulation.get_equipment().faults.extend(model_ids.iter().map(|&model_id| (model_id, fault)));
    simulation.get_equipment().set_integer("802.Evt1", OVER_TEMPERATURE);
    simulation.restart_nodes();
    simulation.wait_for_integer(10.0, "802.SetOp", DISCONNECT);
}

#[test]
fn nodes_with_empty_disks_trip_behind_an_unreadable_standard_model() {
    for fault in UNREADABLE_FAULTS {
        for model_id in [1, 701, 703, 704] {
            assert_trip_after_restart(&mut Simulation::new(&create_table(""), &STANDARD_MODELS), &[model_id], fault);
        }
    }
}

#[test]
fn restarted_nodes_trip_behind_any_unreadable_models() {
    for fault in UNREADABLE_FAULTS {
        for model_ids in [&[64001][..], &[701, 64001, 704]] {
            let mut simulation = Simulation::new(&create_table(""), &VENDOR_MODELS);
            simulation.restart_nodes();
            simulation.run_for(2.0);
            assert_trip_after_restart(&mut simulation, model_ids, fault);
        }
    }
}

#[test]
#[should_panic(expected = "not met within 10 s")]
fn known_issue_nodes_with_empty_disks_trip_behind_an_unreadable_vendor_model() {
    assert_trip_after_restart(&mut Simulation::new(&create_table(""), &VENDOR_MODELS), &[64001], Fault::Silence);
}

#[test]
#[should_panic(expected = "not met within 10 s")]
fn known_issue_nodes_with_empty_disks_trip_behind_two_unreadable_models_in_a_row() {
    assert_trip_after_restart(&mut Simulation::new(&create_table(""), &STANDARD_MODELS), &[701, 703], Fault::Silence);
}

#[test]
fn an_outdated_address_gets_no_write() {
    for fault in UNREADABLE_FAULTS {
        let mut old = Simulation::start_at_power(&create_table(""));
        let mut simulation =
            Simulation::new(&create_table(""), &[(1, 66), (701, 153), (704, 65), (703, 17), (802, 62)]);
        std::mem::swap(&mut old.data_directories, &mut simulation.data_directories);
        assert_trip_after_restart(&mut simulation, &[703, 704], fault);
        simulation.get_equipment().faults.clear();
        simulation.wait_for_integer(5.0, "704.WSetEna", 1);
        let equipment = simulation.get_equipment();
        let is_mapped =
            |name: &str| ["802.SetOp", "704.WSet", "704.VarSet"].iter().any(|prefix| name.starts_with(prefix));
        assert!(equipment.writes.iter().all(|(name, _)| is_mapped(name)), "{:?}", equipment.writes);
    }
}

#[test]
fn a_silent_model_does_not_delay_a_trip_without_a_spare_connection() {
    for (model_id, name, integer) in [(802, "701.VL1", TRIP_VOLTAGE), (701, "802.Evt1", OVER_TEMPERATURE)] {
        for closes_oldest_connection in [false, true] {
            for silent_duration_s in [0.0, 0.5, 2.9, 3.5, 6.5, 12.5, 14.0] {
                let mut simulation =
                    Simulation::start_at_power(&create_table("timeout_ms = 3000\nrevert_timeout_s = 10"));
                simulation.get_equipment().closes_oldest_connection = closes_oldest_connection;
                simulation.get_equipment().faults.insert(model_id, Fault::ReadSilence);
                simulation.run_for(silent_duration_s);
                simulation.get_equipment().set_integer(name, integer);
                println!(
                    "{model_id} is silent for {silent_duration_s} s, closes_oldest_connection = {closes_oldest_connection}"
                );
                simulation.wait_for_integer(1.0, "802.SetOp", DISCONNECT);
            }
        }
    }
}

#[test]
#[should_panic(expected = "not met within 1 s")]
fn known_issue_a_model_that_blocks_its_connection_does_not_delay_a_trip_without_a_spare_connection() {
    let mut simulation = Simulation::start_at_power(&create_table("timeout_ms = 3000\nrevert_timeout_s = 10"));
    simulation.get_equipment().faults.insert(802, Fault::Delay(Duration::from_millis(2500)));
    simulation.run_for(0.1);
    simulation.get_equipment().set_integer("701.VL1", TRIP_VOLTAGE);
    simulation.wait_for_integer(1.0, "802.SetOp", DISCONNECT);
}

#[test]
fn a_slow_model_is_still_read_without_a_spare_connection() {
    let mut simulation = Simulation::start_at_power(&create_table(""));
    simulation.get_equipment().faults.insert(802, Fault::Delay(Duration::from_millis(450)));
    simulation.run_for(5.0);
    simulation.get_equipment().set_integer("802.Evt1", OVER_TEMPERATURE);
    simulation.wait_for_integer(3.0, "802.SetOp", DISCONNECT);
}

#[test]
fn equipment_that_closes_its_oldest_connection_gets_no_series_of_reconnections() {
    for fault in [Fault::Silence, Fault::Delay(Duration::from_millis(300))] {
        let mut simulation = Simulation::start_at_power(&create_table(""));
        simulation.get_equipment().closes_oldest_connection = true;
        simulation.get_equipment().faults.insert(802, fault);
        simulation.run_for(60.0);
        let eviction_count = simulation.get_equipment().eviction_count;
        assert!(eviction_count <= 6, "eviction_count is {eviction_count} with {fault:?}");
        simulation.get_equipment().faults.clear();
        simulation.wait_for_power(POWER_KW);
    }
}

#[test]
fn a_second_connection_does_not_take_that_of_the_actuator_node() {
    for slow_duration_s in [0.0, 0.1, 0.2, 0.3, 5.0] {
        let mut simulation = Simulation::start_at_power(&create_table(""));
        simulation.get_equipment().faults.insert(701, Fault::Delay(Duration::from_millis(450)));
        simulation.run_for(slow_duration_s);
        simulation.dispatch_power(0.0, TRIP);
        simulation.wait_for_integer(1.5, "802.SetOp", DISCONNECT);
    }
}

/// Each fault ends after `fault_duration_s`, and the switch must open within a further second.
#[track_caller]
fn assert_trip_without_lockout(mut simulation: Simulation, fault_duration_s: f64) {
    simulation.run_for(fault_duration_s);
    simulation.get_equipment().faults.clear();
    simulation.wait_for_integer(1.0, "802.SetOp", DISCONNECT);
    simulation.run_for(2.0);
    assert!(!simulation.get_alarm().contains(LOCKOUT_ALARM), "the gateway's own trip has locked out");
}

#[test]
fn one_late_status_read_does_not_lock_out_a_trip() {
    let limits = [(2, false), (2, true), (4, false)];
    // A separate inverter that refuses the connection for the repeat is unreadable while the battery must open.
    for (table, limits) in [(create_table(""), &limits[..]), (split_table(&create_table("")), &limits[1..])] {
        for &(connection_count_max, closes_oldest_connection) in limits {
            for (delay_ms, alarm_delay_s) in [(240, 0.0), (240, 0.08), (430, 0.0), (430, 0.04), (430, 0.12)] {
                println!(
                    "{connection_count_max} connections, {closes_oldest_connection}, {delay_ms} ms, {alarm_delay_s} s"
                );
                let mut simulation = Simulation::start_at_power(&table);
                let mut equipment = simulation.get_equipment();
                (equipment.connection_count_max, equipment.closes_oldest_connection) =
                    (connection_count_max, closes_oldest_connection);
                equipment.faults.insert(701, Fault::Delay(Duration::from_millis(delay_ms)));
                drop(equipment);
                // Each node reads the model once in this time.
                simulation.run_for(0.04);
                simulation.get_equipment().faults.clear();
                simulation.run_for(alarm_delay_s);
                simulation.dispatch_power(0.0, TRIP);
                assert_trip_without_lockout(simulation, 0.0);
            }
        }
    }
}

#[test]
fn a_trip_of_unreachable_equipment_locks_out_only_after_a_disconnection_at_the_panel() {
    for integer in [CONNECT, DISCONNECT] {
        let mut simulation = Simulation::start_at_power(&create_table(""));
        simulation.get_equipment().connection_count_max = 0;
        simulation.get_equipment().close_connections();
        simulation.dispatch_power(0.0, TRIP);
        simulation.run_for(1.0);
        simulation.get_equipment().set_integer("802.SetOp", integer);
        simulation.get_equipment().connection_count_max = 2;
        simulation.wait_for_integer(1.0, "802.SetOp", DISCONNECT);
        simulation.run_for(2.0);
        assert_eq!(simulation.get_alarm().contains(LOCKOUT_ALARM), integer == DISCONNECT);
    }
}

#[test]
fn a_lost_response_to_the_opening_write_does_not_lock_out() {
    let mut simulation = Simulation::start_at_power(&create_table(""));
    simulation.get_equipment().faults.insert(802, Fault::LostWriteResponse);
    simulation.dispatch_power(0.0, TRIP);
    assert_trip_without_lockout(simulation, 0.5);
}

#[test]
fn a_bridge_timeout_of_the_opening_write_does_not_hide_a_disconnection_at_the_panel() {
    let mut simulation = Simulation::start_at_power(&create_table(""));
    simulation.get_equipment().faults.insert(802, Fault::WriteException(BRIDGE_TIMEOUT));
    simulation.dispatch_power(0.0, TRIP);
    simulation.run_for(2.5);
    simulation.get_equipment().set_integer("802.SetOp", DISCONNECT);
    simulation.get_equipment().faults.clear();
    simulation.run_for(2.0);
    assert!(simulation.get_alarm().contains(LOCKOUT_ALARM), "{}", simulation.describe_state());
}

#[test]
fn an_unanswered_opening_write_does_not_hide_a_disconnection_after_the_end_of_its_request() {
    let mut simulation = Simulation::start_at_power(&create_campaign_table(false));
    simulation.get_equipment().faults.insert(802, Fault::WriteSilence);
    simulation.dispatch_power(0.0, CEASE);
    simulation.run_for(0.3);
    simulation.dispatch_power(POWER_KW, RUN);
    simulation.run_for(2.0);
    simulation.get_equipment().faults.clear();
    simulation.get_equipment().set_integer("802.SetOp", DISCONNECT);
    simulation.run_for(10.0);
    assert_eq!(simulation.get_equipment().get_integer("802.SetOp"), DISCONNECT);
    assert!(simulation.get_alarm().contains(LOCKOUT_ALARM));
}

#[test]
fn a_closing_write_with_an_unknown_outcome_does_not_undo_a_disconnection_at_the_panel() {
    for exception in [BRIDGE_TIMEOUT, ACKNOWLEDGE] {
        // The repetitions of the write get the same exception, or a definite refusal.
        for later_exception in [exception, BUSY] {
            let mut simulation = Simulation::start_at_power(&create_campaign_table(false));
            simulation.dispatch_power(0.0, CEASE);
            simulation.wait_for_integer(2.0, "802.SetOp", DISCONNECT);
            simulation.run_for(1.0);
            simulation.get_equipment().faults.insert(802, Fault::AppliedWriteException(exception));
            simulation.get_equipment().fault_after_closing_write = Some(Fault::Exception(later_exception));
            simulation.dispatch_power(POWER_KW, RUN);
            simulation.wait_for_integer(10.0, "802.SetOp", CONNECT);
            simulation.run_for(2.0);
            simulation.get_equipment().set_integer("802.SetOp", DISCONNECT);
            simulation.get_equipment().faults.clear();
            simulation.run_for(35.0);
            let integer = simulation.get_equipment().get_integer("802.SetOp");
            assert_eq!(integer, DISCONNECT, "exception is {exception}, later_exception is {later_exception}");
            assert!(simulation.get_alarm().contains(LOCKOUT_ALARM));
            simulation.dispatch_power(POWER_KW, RUN);
            simulation.wait_for_power(POWER_KW);
        }
    }
}

#[test]
#[should_panic(expected = "the gateway's own trip has locked out")]
fn known_issue_a_bridge_timeout_of_the_opening_write_does_not_lock_out() {
    let mut simulation = Simulation::start_at_power(&create_table(""));
    simulation.get_equipment().faults.insert(802, Fault::AppliedWriteException(BRIDGE_TIMEOUT));
    simulation.dispatch_power(0.0, TRIP);
    assert_trip_without_lockout(simulation, 0.5);
}

#[test]
#[should_panic(expected = "the gateway's own trip has locked out")]
fn known_issue_an_outage_after_the_opening_write_does_not_lock_out() {
    let mut simulation = Simulation::start_at_power(&create_table(""));
    simulation.get_equipment().faults.insert(802, Fault::LostWriteResponse);
    simulation.get_equipment().connection_count_max = 0;
    simulation.dispatch_power(0.0, TRIP);
    simulation.wait_for_integer(1.0, "802.SetOp", DISCONNECT);
    simulation.run_for(6.0);
    simulation.get_equipment().connection_count_max = 2;
    assert_trip_without_lockout(simulation, 4.0);
}

#[test]
fn a_trip_during_an_outage_of_a_slow_battery_does_not_lock_out() {
    let mut simulation = Simulation::start_at_power(&split_table(&create_table("")));
    simulation.get_equipment().port_delays.insert(BATTERY_PORT, Duration::from_millis(44));
    simulation.run_for(1.0);
    simulation.get_equipment().unreachable_port = Some(BATTERY_PORT);
    simulation.get_equipment().close_connections();
    simulation.run_for(1.0);
    simulation.dispatch_power(0.0, TRIP);
    simulation.run_for(1.0);
    simulation.get_equipment().unreachable_port = None;
    assert_trip_without_lockout(simulation, 4.0);
}

#[test]
#[should_panic(expected = "the gateway's own trip has locked out")]
fn known_issue_two_late_status_reads_do_not_lock_out_a_trip() {
    let mut simulation = Simulation::start_at_power(&create_table(""));
    simulation.get_equipment().connection_count_max = 8;
    simulation.get_equipment().faults.insert(802, Fault::Delay(Duration::from_millis(430)));
    simulation.dispatch_power(0.0, TRIP);
    assert_trip_without_lockout(simulation, 1.0);
}

/// The setpoint `cooling` stands in for a power limit. Its safe value is 100%.
fn create_power_limit_table() -> String {
    create_table("revert_timeout_s = 0").replace("\"unused\"", "{ point = \"704.WMaxLimPct\", limit = 100 }")
}

/// The nodes restart with a power limit of 100% that was disabled meanwhile.
fn assert_disabled_power_limit_waits_for_command(mut simulation: Simulation) {
    simulation.terminate_nodes();
    simulation.get_equipment().set_integer("704.WMaxLimPctEna", 0);
    simulation.restart_nodes();
    simulation.run_for(5.0);
    assert_eq!(simulation.get_equipment().get_integer("704.WMaxLimPctEna"), 0, "the function was enabled again");
    assert!(simulation.get_alarm().contains(LOCKOUT_ALARM));
    simulation.dispatch_power(POWER_KW, RUN);
    simulation.wait_for_integer(3.0, "704.WMaxLimPctEna", 1);
}

#[test]
fn a_power_limit_that_is_disabled_at_its_reset_value_waits_for_a_command() {
    assert_disabled_power_limit_waits_for_command(Simulation::start_at_power(&create_power_limit_table()));
}

#[test]
#[should_panic(expected = "the function was enabled again")]
fn known_issue_a_power_limit_without_a_revert_value_that_is_disabled_at_its_reset_value_waits_for_a_command() {
    let simulation = Simulation::start_at_power(&create_power_limit_table());
    simulation.get_equipment().set_integer("704.WMaxLimPctRvrt", -1);
    assert_disabled_power_limit_waits_for_command(simulation);
}

fn assert_restart_before_write_restores_power_limit(mut simulation: Simulation) {
    assert!((1..9900).contains(&simulation.get_equipment().get_integer("704.WMaxLimPct")));
    simulation.get_equipment().restarting_point = Some("704.WMaxLimPct");
    simulation.wait_for_integer(1.0, "704.WMaxLimPctEna", 0);
    simulation.wait_for_integer(3.0, "704.WMaxLimPctEna", 1);
    simulation.wait_for_power(POWER_KW);
}

#[test]
fn a_restart_between_a_read_and_a_write_does_not_disable_a_power_limit() {
    assert_restart_before_write_restores_power_limit(Simulation::start_at_power(&create_power_limit_table()));
}

#[test]
#[should_panic(expected = "not met within 3 s")]
fn known_issue_a_restart_before_a_write_does_not_disable_a_power_limit_without_a_revert_value() {
    let mut simulation = Simulation::start_at_power(&create_power_limit_table());
    simulation.get_equipment().set_integer("704.WMaxLimPctRvrt", -1);
    simulation.run_for(0.1);
    assert_restart_before_write_restores_power_limit(simulation);
}

#[test]
fn a_restart_that_keeps_the_revert_value_does_not_disable_a_power_limit() {
    let mut simulation = Simulation::start_at_power(&create_power_limit_table());
    restart_firmware_with_revert_value(&simulation);
    simulation.wait_for_integer(3.0, "704.WMaxLimPctEna", 1);
}

#[test]
fn an_unanswered_opening_write_does_not_explain_a_much_later_disconnection() {
    let mut simulation = Simulation::start_at_power(&create_table(""));
    simulation.get_equipment().faults.insert(802, Fault::WriteSilence);
    simulation.dispatch_power(0.0, TRIP);
    simulation.run_for(0.2);
    simulation.get_equipment().faults.insert(802, Fault::Silence);
    simulation.run_for(20.0);
    simulation.get_equipment().set_integer("802.SetOp", DISCONNECT);
    simulation.get_equipment().faults.clear();
    simulation.run_for(3.0);
    assert!(simulation.get_alarm().contains(LOCKOUT_ALARM));
}

fn assert_power_beside_refused_vendor_model(table: &str) {
    let models = [(1, 66), (701, 153), (704, 65), (802, 62), (64001, 62)];
    let mut simulation = Simulation::new(table, &models);
    simulation.get_equipment().faults.insert(64001, Fault::Exception(ILLEGAL_ADDRESS));
    simulation.restart_nodes();
    simulation.dispatch_power(POWER_KW, RUN);
    simulation.wait_for_power(POWER_KW);
}

#[test]
fn a_refused_model_with_the_length_of_a_battery_does_not_stop_the_writes_to_a_battery() {
    assert_power_beside_refused_vendor_model(&create_table(""));
}

#[test]
fn a_refused_battery_beside_a_mapped_battery_gets_no_writes() {
    // Its configuration has a second table, which maps model 802.
    let mut simulation = create_simulation_without_battery_points();
    simulation.get_equipment().set_integer("802.LocRemCtl", 1);
    simulation.get_equipment().faults.insert(802, Fault::Exception(ILLEGAL_ADDRESS));
    simulation.restart_nodes();
    assert_no_writes(&mut simulation);
}

#[test]
#[should_panic(expected = "not met within 30 s")]
fn known_issue_a_refused_model_with_the_length_of_a_battery_does_not_stop_the_writes_beside_a_separate_battery() {
    // The inverter's address shows model 802 as a vendor's.
    assert_power_beside_refused_vendor_model(&split_table(&create_table("")));
}

/// Returns nodes that do not run yet, and whose only table maps no point of model 802.
fn create_simulation_without_battery_points() -> Simulation {
    create_simulation_with_models(&STANDARD_MODELS)
}

/// As [`create_simulation_without_battery_points`]. `models` has the id and the length of each model.
fn create_simulation_with_models(models: &[(u16, u16)]) -> Simulation {
    // Any other port shows all models.
    let tables = split_table(&create_table("")).replace(&INVERTER_PORT.to_string(), "5020");
    let mut simulation = Simulation::new(&tables, models);
    simulation.groups.truncate(1);
    simulation
}

#[test]
#[should_panic(expected = "not met within 5 s")]
fn known_issue_a_refused_model_with_the_length_of_a_battery_does_not_stop_the_writes() {
    let mut simulation = create_simulation_without_battery_points();
    simulation.get_equipment().set_header(802, [64001, 62]);
    simulation.get_equipment().faults.insert(802, Fault::Exception(ILLEGAL_ADDRESS));
    simulation.restart_nodes();
    simulation.wait_for_integer(5.0, "704.WSetEna", 1);
}

#[track_caller]
fn assert_no_writes(simulation: &mut Simulation) {
    simulation.get_equipment().writes.clear();
    simulation.run_for(5.0);
    assert!(simulation.get_equipment().writes.is_empty(), "the gateway has written in local control");
    assert!(simulation.get_alarm().contains("802"), "{}", simulation.get_alarm());
}

#[test]
fn a_late_battery_behind_a_refused_model_is_found() {
    let mut simulation = create_simulation_without_battery_points();
    simulation.get_equipment().faults.insert(703, Fault::Exception(ILLEGAL_ADDRESS));
    simulation.get_equipment().set_header(802, [0xffff, 0]);
    simulation.restart_nodes();
    simulation.wait_for_integer(5.0, "704.WSetEna", 1);
    simulation.get_equipment().set_header(802, [802, 62]);
    simulation.get_equipment().set_integer("802.LocRemCtl", 1);
    simulation.run_for(1.5);
    assert_no_writes(&mut simulation);
}

fn assert_refused_battery_gets_no_writes(has_saved_addresses: bool, has_end_model: bool) {
    let mut simulation = create_simulation_without_battery_points();
    simulation.get_equipment().set_integer("802.LocRemCtl", 1);
    if !has_end_model {
        simulation.get_equipment().remove_end_model();
    }
    if has_saved_addresses {
        simulation.restart_nodes();
        simulation.run_for(2.0);
    }
    simulation.get_equipment().faults.insert(802, Fault::Exception(ILLEGAL_ADDRESS));
    // The second start has the addresses that the first has saved.
    for _ in 0..2 {
        simulation.restart_nodes();
        assert_no_writes(&mut simulation);
    }
    simulation.get_equipment().faults.clear();
    simulation.get_equipment().set_integer("802.LocRemCtl", 0);
    simulation.wait_for_integer(5.0, "704.WSetEna", 1);
}

#[test]
fn a_refused_battery_gets_no_writes_from_a_node_with_an_empty_disk() {
    assert_refused_battery_gets_no_writes(false, true);
}

#[test]
fn a_refused_battery_without_an_end_model_gets_no_writes_from_a_restarted_node() {
    assert_refused_battery_gets_no_writes(true, false);
}

#[test]
#[should_panic(expected = "the gateway has written in local control")]
fn known_issue_a_refused_battery_without_an_end_model_gets_no_writes_from_a_node_with_an_empty_disk() {
    assert_refused_battery_gets_no_writes(false, false);
}

#[test]
fn a_pending_trip_of_an_unreachable_table_does_not_preempt_another() {
    let mut simulation = Simulation::start_at_power(&split_table(&create_table("")));
    simulation.get_equipment().unreachable_port = Some(BATTERY_PORT);
    simulation.get_equipment().close_connections();
    simulation.run_for(1.0);
    simulation.dispatch_power(0.0, TRIP);
    simulation.get_equipment().faults.insert(704, Fault::ReadSilence);
    simulation.run_for(0.6);
    simulation.get_equipment().faults.insert(704, Fault::Delay(Duration::from_millis(50)));
    simulation.run_for(5.0);
    assert!(!simulation.get_alarm().contains("model 704"), "{}", simulation.get_alarm());
    simulation.get_equipment().unreachable_port = None;
    simulation.wait_for_integer(5.0, "802.SetOp", DISCONNECT);
}

#[test]
fn a_starting_node_does_not_enable_a_disabled_power_limit_for_another_setpoint() {
    let mut simulation = Simulation::start_at_power(&create_power_limit_table());
    simulation.terminate_nodes();
    // 0 is a reset value too, and differs from each setpoint of `cooling`.
    simulation.get_equipment().set_integer("704.WMaxLimPct", 0);
    simulation.get_equipment().set_integer("704.WMaxLimPctEna", 0);
    simulation.restart_nodes();
    simulation.run_for(5.0);
    assert_eq!(simulation.get_equipment().get_integer("704.WMaxLimPctEna"), 0);
    assert!(simulation.get_alarm().contains(LOCKOUT_ALARM));
}

#[test]
#[should_panic(expected = "not met within 5 s")]
fn known_issue_a_restart_that_keeps_the_revert_value_while_the_node_is_down_does_not_disable_a_power_limit() {
    let mut simulation = Simulation::start_at_power(&create_power_limit_table());
    simulation.nodes = None;
    let revert_integer = simulation.get_equipment().get_integer("704.WMaxLimPctRvrt");
    simulation.get_equipment().restart_firmware();
    simulation.get_equipment().set_integer("704.WMaxLimPctRvrt", revert_integer);
    simulation.restart_nodes();
    simulation.wait_for_integer(5.0, "704.WMaxLimPctEna", 1);
}

/// Returns the revert value once the gateway has enabled a power limit whose revert value was `revert_integer`.
fn measure_revert_integer(revert_integer: i128) -> i128 {
    let mut simulation = Simulation::new(&create_power_limit_table(), &STANDARD_MODELS);
    simulation.get_equipment().set_integer("704.WMaxLimPctRvrt", revert_integer);
    simulation.restart_nodes();
    simulation.wait_for_integer(5.0, "704.WMaxLimPctEna", 1);
    simulation.run_for(2.0);
    simulation.get_equipment().get_integer("704.WMaxLimPctRvrt")
}

#[test]
fn the_restart_marker_changes_only_a_default_revert_value_by_one_count() {
    assert_eq!([0, 2000, 2501, 10_000].map(measure_revert_integer), [1, 2000, 2501, 9999]);
}

#[test]
#[should_panic(expected = "the revert value has changed")]
fn known_issue_a_commissioned_revert_value_of_zero_is_kept() {
    assert_eq!(measure_revert_integer(0), 0, "the revert value has changed");
}

#[test]
fn a_table_with_a_long_interval_that_is_read_first_does_not_delay_the_start() {
    let slow_table = format!(
        "[[site.sunspec]]\naddresses = [\"127.0.0.1:{BATTERY_PORT}\"]\ninterval_ms = 60000\nheartbeat_timeout_s = 0\n\
         channels = {{ state_of_health = \"802.SoC\" }}\n"
    );
    let mut simulation = Simulation::new(&(create_table("") + &slow_table), &STANDARD_MODELS);
    simulation.get_equipment().faults.insert(703, Fault::Delay(Duration::from_millis(100)));
    simulation.restart_nodes();
    simulation.dispatch_power(POWER_KW, RUN);
    simulation.wait_for_power(POWER_KW);
}

/// The second table only reads the battery.
fn start_with_read_only_table(interval_ms: u32) -> Simulation {
    let table = format!(
        "[[site.sunspec]]\naddresses = [\"127.0.0.1:{BATTERY_PORT}\"]\ninterval_ms = {interval_ms}\nheartbeat_timeout_s = 0\n\
         channels = {{ state_of_health = \"802.SoC\" }}\n"
    );
    let simulation = Simulation::start_at_power(&(create_table("") + &table));
    simulation.take_powers_kw();
    simulation
}

fn wait_for_failed_cycle(simulation: &mut Simulation) {
    let mut period_indexes = 0..600;
    while simulation.get_alarm().is_empty() {
        assert!(period_indexes.next().is_some(), "no cycle has failed");
        simulation.run_period();
    }
}

#[test]
fn one_failed_cycle_of_a_table_with_a_long_interval_keeps_the_power() {
    let mut simulation = start_with_read_only_table(10_000);
    simulation.get_equipment().unreachable_port = Some(BATTERY_PORT);
    simulation.get_equipment().close_port_connections(BATTERY_PORT);
    wait_for_failed_cycle(&mut simulation);
    simulation.run_for(0.3);
    simulation.get_equipment().unreachable_port = None;
    simulation.run_for(12.0);
    assert_constant_power(&simulation);
}

#[test]
fn a_table_that_is_busy_for_just_below_the_failure_timeout_keeps_the_power() {
    for interval_ms in [40, 240, 320, 480, 940, 10_000] {
        println!("interval_ms is {interval_ms}");
        let mut simulation = start_with_read_only_table(interval_ms);
        simulation.get_equipment().busy_port = Some(BATTERY_PORT);
        wait_for_failed_cycle(&mut simulation);
        simulation.run_for(0.9);
        simulation.get_equipment().busy_port = None;
        simulation.run_for(2.0);
        assert_constant_power(&simulation);
    }
}

#[track_caller]
fn assert_constant_power(simulation: &Simulation) {
    let power_min_kw = simulation.take_powers_kw().into_iter().fold(f32::MAX, f32::min);
    assert!(power_min_kw >= POWER_KW - TOLERANCE_KW, "the power has dipped to {power_min_kw} kW");
}

#[test]
fn the_check_of_refused_models_keeps_the_readings_recent() {
    let models = [(1, 66), (802, 62), (701, 153), (702, 50), (704, 65), (713, 7), (703, 17)];
    let mut simulation = Simulation::new(&split_table(&create_table("")), &models);
    simulation.get_equipment().faults.extend([702, 713].map(|model_id| (model_id, Fault::Exception(ILLEGAL_ADDRESS))));
    simulation.get_equipment().port_delays.insert(INVERTER_PORT, Duration::from_millis(42));
    simulation.restart_nodes();
    simulation.dispatch_power(POWER_KW, RUN);
    simulation.wait_for_power(POWER_KW);
    simulation.take_powers_kw();
    simulation.run_for(20.0);
    assert_constant_power(&simulation);
}

#[test]
fn a_trip_is_written_to_a_model_whose_data_is_refused() {
    let mut simulation = Simulation::start_at_power(&create_table(""));
    simulation.get_equipment().faults.insert(802, Fault::DataException(ILLEGAL_ADDRESS));
    simulation.run_for(1.0);
    simulation.dispatch_power(0.0, TRIP);
    simulation.wait_for_integer(0.2, "802.SetOp", DISCONNECT);
}

/// The battery has the switch and `interval_ms = 1000`. The inverter answers later.
fn start_with_slow_battery_table() -> Simulation {
    let address = format!("{BATTERY_PORT}\"]\n");
    let tables = split_table(&create_table(""))
        .replace("dc_voltage = \"802.V\"\n", "")
        .replace("switch_status =", "dc_voltage = { constant = 1340 }\nswitch_status =")
        .replace(&address, &format!("{address}interval_ms = 1000\nrevert_timeout_s = 0\n"));
    let simulation = Simulation::start_at_power(&tables);
    simulation.get_equipment().port_delays.insert(INVERTER_PORT, Duration::from_millis(10));
    simulation
}

#[test]
fn a_switch_in_a_table_with_a_long_interval_opens_after_the_last_read() {
    let mut simulation = start_with_slow_battery_table();
    simulation.dispatch_power(0.0, TRIP);
    simulation.wait_for_integer(0.3, "802.SetOp", DISCONNECT);
}

#[test]
fn a_stopping_node_opens_a_switch_that_has_waited_for_another_table() {
    for delay_ms in (10..300).step_by(10) {
        let tables = split_table(&create_table("")).replace("802.SetOp", "703.ES").replace("3 = 2 }", "3 = 0 }");
        let (rest, switch) = tables.split_at(tables.rfind("mode =").unwrap());
        let mut simulation = Simulation::start_at_power(&rest.replace("cooling =", &format!("{switch}cooling =")));
        let delays = [(INVERTER_PORT, 20), (BATTERY_PORT, delay_ms)];
        simulation.get_equipment().port_delays.extend(delays.map(|(port, ms)| (port, Duration::from_millis(ms))));
        simulation.run_for(0.5);
        simulation.dispatch_power(0.0, TRIP);
        simulation.run_period();
        simulation.stop_writers();
        assert_eq!(simulation.get_equipment().get_integer("703.ES"), 0, "delay_ms is {delay_ms}");
    }
}

/// The equipment always refuses model 713, which directly precedes the unmapped model 802.
fn create_simulation_with_refused_model_before_battery() -> Simulation {
    let simulation = create_simulation_with_models(&[(1, 66), (701, 153), (704, 65), (713, 7), (802, 62)]);
    simulation.get_equipment().faults.insert(713, Fault::Exception(ILLEGAL_ADDRESS));
    simulation.get_equipment().set_integer("802.LocRemCtl", 1);
    simulation
}

#[test]
fn a_late_battery_directly_behind_a_refused_model_is_found() {
    let mut simulation = create_simulation_with_refused_model_before_battery();
    simulation.get_equipment().faults.insert(802, Fault::Exception(ILLEGAL_ADDRESS));
    simulation.restart_nodes();
    simulation.wait_for_integer(5.0, "704.WSetEna", 1);
    simulation.get_equipment().faults.remove(&802);
    simulation.run_for(2.0);
    assert_no_writes(&mut simulation);
}

#[test]
fn a_refused_battery_directly_behind_a_refused_model_gets_no_writes_from_a_restarted_node() {
    let mut simulation = create_simulation_with_refused_model_before_battery();
    simulation.get_equipment().remove_end_model();
    simulation.restart_nodes();
    simulation.run_for(2.0);
    simulation.get_equipment().faults.insert(802, Fault::Exception(ILLEGAL_ADDRESS));
    simulation.restart_nodes();
    assert_no_writes(&mut simulation);
}

#[test]
fn a_write_with_an_outdated_scale_factor_lasts_one_cycle() {
    let mut simulation = Simulation::start_at_power(&create_table(""));
    simulation.get_equipment().is_rescaling_due = true;
    simulation.wait_for_integer(1.0, "704.WSet", 0);
    let duration = simulation.get_equipment().rescaled_duration;
    assert!(!duration.is_zero() && duration <= Duration::from_millis(45), "the wrong value has lasted {duration:?}");
}

/// Returns running nodes whose last read has shown an enabled power limit of `integer`. Model 704 now has `fault`.
fn start_with_power_limit(integer: i128, fault: Fault) -> Simulation {
    let mut simulation = Simulation::start_at_power(&create_power_limit_table());
    simulation.get_equipment().set_integer("704.WMaxLimPct", integer);
    simulation.get_equipment().faults.insert(704, Fault::WriteException(BUSY));
    simulation.run_for(0.5);
    simulation.get_equipment().faults.insert(704, fault);
    simulation
}

/// Also ends each fault.
fn restart_firmware_with_revert_value(simulation: &Simulation) {
    let mut equipment = simulation.get_equipment();
    let revert_integer = equipment.get_integer("704.WMaxLimPctRvrt");
    equipment.restart_firmware();
    equipment.set_integer("704.WMaxLimPctRvrt", revert_integer);
    equipment.faults.clear();
}

#[test]
#[should_panic(expected = "not met within 5 s")]
fn known_issue_a_restart_that_keeps_the_revert_value_at_the_reset_value_does_not_disable_a_power_limit() {
    let mut simulation = start_with_power_limit(10_000, Fault::WriteException(BUSY));
    restart_firmware_with_revert_value(&simulation);
    simulation.wait_for_integer(5.0, "704.WMaxLimPctEna", 1);
}

fn dispatch_during_fault(simulation: &mut Simulation) {
    simulation.run_for(0.1);
    simulation.dispatch_power(POWER_KW, RUN);
    simulation.run_for(2.0);
}

/// Disables the functions with these `prefixes` as the panel does, and ends each fault.
#[track_caller]
fn assert_lockout_after_panel_action(simulation: &mut Simulation, prefixes: &[&str]) {
    let names = Vec::from_iter(prefixes.iter().map(|prefix| format!("704.{prefix}Ena")));
    names.iter().for_each(|name| simulation.get_equipment().set_integer(name, 0));
    simulation.get_equipment().faults.clear();
    simulation.run_for(10.0);
    assert!(names.iter().all(|name| simulation.get_equipment().get_integer(name) == 0), "a function was enabled");
    assert!(simulation.get_alarm().contains(LOCKOUT_ALARM), "{}", simulation.get_alarm());
}

#[test]
fn a_command_during_a_restart_that_keeps_the_revert_value_enables_a_power_limit_once() {
    for fault in UNREADABLE_FAULTS {
        let mut simulation = start_with_power_limit(10_000, fault);
        dispatch_during_fault(&mut simulation);
        restart_firmware_with_revert_value(&simulation);
        simulation.wait_for_integer(10.0, "704.WMaxLimPctEna", 1);
        simulation.run_for(0.2);
        assert_eq!(simulation.get_equipment().get_integer("704.WMaxLimPct"), 10_000);
        assert_lockout_after_panel_action(&mut simulation, &["WMaxLimPct"]);
    }
}

#[test]
fn a_command_before_the_last_read_of_an_enabled_power_limit_does_not_enable_it() {
    let mut simulation = start_with_power_limit(10_000, Fault::WriteException(BUSY));
    dispatch_during_fault(&mut simulation);
    simulation.get_equipment().faults.insert(704, Fault::Silence);
    simulation.run_for(2.0);
    assert_lockout_after_panel_action(&mut simulation, &["WMaxLimPct"]);
}

#[test]
fn a_command_during_an_outage_does_not_undo_a_panel_action_that_differs_from_a_restart() {
    for (integer, prefixes) in [(6000, &["WMaxLimPct"][..]), (10_000, &["WSet"]), (10_000, &["WSet", "WMaxLimPct"])] {
        let mut simulation = start_with_power_limit(integer, Fault::Silence);
        dispatch_during_fault(&mut simulation);
        assert_lockout_after_panel_action(&mut simulation, prefixes);
    }
}

#[test]
fn a_command_in_local_control_does_not_enable_a_power_limit() {
    let mut simulation = start_with_power_limit(10_000, Fault::Exception(BUSY));
    simulation.get_equipment().set_integer("802.LocRemCtl", 1);
    dispatch_during_fault(&mut simulation);
    simulation.get_equipment().set_integer("802.LocRemCtl", 0);
    assert_lockout_after_panel_action(&mut simulation, &["WMaxLimPct"]);
}

#[test]
#[should_panic(expected = "not met within 40 s")]
fn known_issue_a_lost_closing_write_is_repeated() {
    let mut simulation = Simulation::start_at_power(&create_table("").replace("3 = 2 }", "2 = 2, 3 = 2 }"));
    simulation.get_equipment().set_integer("701.VL1", 450);
    simulation.wait_for_integer(2.0, "802.SetOp", DISCONNECT);
    simulation.get_equipment().faults.insert(802, Fault::WriteSilence);
    simulation.get_equipment().set_integer("701.VL1", 400);
    simulation.run_for(5.0);
    simulation.get_equipment().faults.clear();
    simulation.wait_for_integer(40.0, "802.SetOp", CONNECT);
}

/// The nodes crash and restart at each millisecond of the preparation.
fn assert_no_lockout_after_restart_during_preparation(table: &str, write_delay: Duration) {
    for delay_ms in 0..1000 {
        let mut simulation = Simulation::new(table, &STANDARD_MODELS);
        simulation.get_equipment().write_delay = write_delay;
        simulation.restart_nodes();
        simulation.run_for((delay_ms / 20) as f64 * 0.02);
        simulation.pause_engine((delay_ms % 20) as f64 * 0.001);
        let is_last = simulation.get_equipment().get_integer("704.VarSetEna") == 1;
        simulation.restart_nodes();
        simulation.run_for(1.0);
        let enable_flags = ["704.WSetEna", "704.VarSetEna"].map(|name| simulation.get_equipment().get_integer(name));
        assert_eq!(enable_flags, [1, 1], "the function waits for a command, delay_ms is {delay_ms}");
        if is_last {
            simulation.dispatch_power(POWER_KW, RUN);
            return simulation.wait_for_power(POWER_KW);
        }
    }
    panic!("704.VarSetEna is 0 after 1 s");
}

#[test]
#[should_panic(expected = "the function waits for a command")]
fn known_issue_a_node_that_restarts_while_it_prepares_a_function_enables_it() {
    for write_delay_ms in [0, 60] {
        assert_no_lockout_after_restart_during_preparation(&create_table(""), Duration::from_millis(write_delay_ms));
    }
}

#[test]
#[should_panic(expected = "the function waits for a command")]
fn known_issue_a_node_that_restarts_while_it_prepares_a_function_without_a_revert_timer_enables_it() {
    assert_no_lockout_after_restart_during_preparation(&create_table("revert_timeout_s = 0"), Duration::ZERO);
}

#[test]
fn a_function_gets_no_power_before_its_revert_timer_is_set() {
    let mut simulation = Simulation::start_at_power(&create_table(""));
    let writes = std::mem::take(&mut simulation.get_equipment().writes);
    let timer_index = writes.iter().position(|(name, _)| name == "704.WSetRvrtTms").unwrap();
    assert_eq!(writes[..timer_index].iter().find(|(name, integer)| name == "704.WSet" && *integer != 0), None);
    assert_lockout_after_panel_action(&mut simulation, &["WSet"]);
}

#[test]
fn a_function_is_never_enabled_before_its_revert_time_is_set() {
    let mut simulation = Simulation::start_at_power(&create_table(""));
    let first_writes = std::mem::take(&mut simulation.get_equipment().writes);
    simulation.get_equipment().restart_firmware();
    simulation.run_for(5.0);
    for writes in [&first_writes, &simulation.get_equipment().writes] {
        for prefix in ["704.WSet", "704.VarSet"] {
            let find_index = |suffix| writes.iter().position(|(name, _)| *name == format!("{prefix}{suffix}")).unwrap();
            assert!(find_index("RvrtTms") < find_index("Ena"), "{prefix}Ena was written before {prefix}RvrtTms");
        }
    }
}

/// Returns nodes that have lowered the revert time of an enabled function from 300 s to 3 s.
fn start_with_longer_revert_time() -> Simulation {
    let mut simulation = Simulation::new(&create_table("revert_timeout_s = 300"), &STANDARD_MODELS);
    simulation.get_equipment().starts_timer_on_enable = true;
    simulation.restart_nodes();
    simulation.run_for(3.0);
    simulation.terminate_nodes();
    simulation.groups = create_groups(&create_table("")).1.into_iter().map(Arc::new).collect();
    simulation.restart_nodes();
    simulation.wait_for_integer(3.0, "704.WSetRvrtTms", 3);
    simulation
}

#[test]
#[should_panic(expected = "the power has outlasted revert_timeout_s")]
fn known_issue_a_lowered_revert_time_applies_to_an_enabled_function() {
    let mut simulation = start_with_longer_revert_time();
    simulation.dispatch_power(POWER_KW, RUN);
    simulation.wait_for_power(POWER_KW);
    simulation.nodes = None;
    simulation.run_for(4.0);
    assert_eq!(simulation.get_equipment().get_power_kw(), 0.0, "the power has outlasted revert_timeout_s");
}

#[test]
#[should_panic(expected = "a function was enabled")]
fn known_issue_a_command_in_the_same_interval_does_not_undo_a_later_panel_action() {
    // The limit takes the cooling setpoint, which is 100% at a cell temperature of 40 °C.
    let table = create_table("").replace("constant = 25 }", "constant = 40 }");
    let limit_line = table.lines().find(|line| line.contains("\"unused\"")).unwrap();
    let limit_table = format!(
        "[[site.sunspec]]\naddresses = [\"127.0.0.1:{INVERTER_PORT}\"]\ninterval_ms = 5000\nrevert_timeout_s = 0\n\
         [site.sunspec.setpoints]\n{}",
        limit_line.replace("\"unused\"", "{ point = \"704.WMaxLimPct\", limit = 100 }")
    );
    let mut simulation = Simulation::new(&(table.replace(limit_line, "") + &limit_table), &STANDARD_MODELS);
    simulation.restart_nodes();
    simulation.run_for(30.0);
    simulation.get_equipment().writes.clear();
    simulation.wait_until(6.0, |equipment| equipment.writes.iter().any(|(name, _)| name == "704.WMaxLimPct"));
    assert_eq!(simulation.get_equipment().get_integer("704.WMaxLimPct"), 10_000);
    simulation.run_for(0.2);
    simulation.dispatch_power(POWER_KW, RUN);
    simulation.run_for(1.5);
    simulation.get_equipment().set_integer("704.WMaxLimPctEna", 0);
    simulation.run_for(10.0);
    assert_eq!(simulation.get_equipment().get_integer("704.WMaxLimPctEna"), 0, "a function was enabled");
}

#[test]
#[should_panic(expected = "the gateway has reconnected")]
fn known_issue_an_unanswered_opening_write_does_not_hide_a_disconnection_while_the_inverter_is_unreadable() {
    let mut simulation = Simulation::start_at_power(&create_campaign_table(false));
    simulation.get_equipment().faults.insert(802, Fault::WriteSilence);
    simulation.dispatch_power(0.0, CEASE);
    simulation.run_for(0.3);
    simulation.get_equipment().faults.insert(701, Fault::Exception(BUSY));
    simulation.dispatch_power(POWER_KW, RUN);
    simulation.run_for(2.0);
    simulation.get_equipment().faults.remove(&802);
    simulation.get_equipment().set_integer("802.SetOp", DISCONNECT);
    simulation.run_for(0.5);
    simulation.get_equipment().faults.clear();
    simulation.run_for(10.0);
    assert_eq!(simulation.get_equipment().get_integer("802.SetOp"), DISCONNECT, "the gateway has reconnected");
}

/// The opening write that takes effect loses its response, and the request ends before the next read.
fn assert_no_lockout_after_lost_opening_response(is_first_write_lost: bool) {
    let mut simulation = Simulation::start_at_power(&create_campaign_table(true));
    simulation.dispatch_power(0.0, CEASE);
    if is_first_write_lost {
        simulation.get_equipment().faults.insert(802, Fault::WriteSilence);
        simulation.run_for(0.3);
    }
    simulation.get_equipment().faults.insert(802, Fault::LostWriteResponse);
    simulation.get_equipment().fault_after_opening_write = Some(Fault::Delay(Duration::from_millis(400)));
    simulation.wait_for_integer(5.0, "802.SetOp", DISCONNECT);
    simulation.dispatch_power(POWER_KW, RUN);
    simulation.run_for(0.2);
    simulation.get_equipment().faults.clear();
    simulation.run_for(3.0);
    assert!(!simulation.get_alarm().contains(LOCKOUT_ALARM), "the gateway's own disconnection has locked out");
}

#[test]
fn a_lost_opening_response_and_a_slow_read_do_not_lock_out() {
    assert_no_lockout_after_lost_opening_response(false);
}

#[test]
#[should_panic(expected = "the gateway's own disconnection has locked out")]
fn known_issue_a_lost_opening_write_and_a_lost_response_to_its_repetition_do_not_lock_out() {
    assert_no_lockout_after_lost_opening_response(true);
}
