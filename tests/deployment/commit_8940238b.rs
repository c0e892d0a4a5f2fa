//! The states of checkpoint version 4 that commit 8940238b wrote: on the replicas' disks, in a backup and in descriptors.

use super::release_0_2_0::get_setpoints;
use super::{FIXTURE_HOST, Site, copy_directory, list_commands, wait_until};
use serde_json::json;
use std::fs;
use std::net::UdpSocket;
use std::path::Path;

const COMMAND: &str = "dispatch --loop 0 active_power_kw=4000 reactive_power_kvar=0 mode=1";

fn wait_for_power(site: &Site, expected_kw: f64) {
    wait_until(&format!("loop 0 has a setpoint of {expected_kw} kW"), || {
        let last = site.list_applications("data/actuator0 --loops 0").pop();
        last.is_some_and(|application| (get_setpoints(&application)[0] - expected_kw).abs() < 20.0)
    });
}

#[test]
fn an_upgrade_keeps_commands_trips_and_parameters_and_needs_no_further_restart() {
    let mut site = Site::copy_fixture("commit-8940238b/inverter");
    let status = site.start_sites(1);
    assert_eq!((list_commands(&status), &status["programs"]), (vec![("[0]".into(), 4000.0)], &json!([])));
    wait_for_power(&site, 4000.0);
    assert!(site.run_command("dispatch --loop 1 active_power_kw=0 reactive_power_kvar=0 mode=1", 1).contains("trip"));
    site.edit_configuration("rated_power_kw = 4200", "rated_power_kw = 3000");
    assert!(site.run_command("apply", 0).contains("No node restarts"));
    wait_for_power(&site, 3000.0);

    site.edit_configuration("rated_power_kw = 3000", "rated_power_kw = 4100");
    site.run_command("restore backup", 0);
    site.run_command("reset --loop 0", 0);
    site.run_command(COMMAND, 0);
}

#[test]
fn a_restore_that_the_earlier_release_has_signed_keeps_its_trips() {
    let mut site = Site::copy_fixture("commit-8940238b/inverter");
    fs::rename(site.get_path("restored.toml"), site.get_path("quorumloop.toml")).unwrap();
    site.edit_configuration(FIXTURE_HOST, &format!("{}.1", site.subnet));
    site.edit_configuration("\naddress", "\npolling = 'sleep'\nworker_count = 1\naddress");
    site.start_sites(1);
    assert!(site.run_command(COMMAND, 1).contains("operator's trip"));
    site.run_command("reset --loop 0", 0);
    site.run_command(COMMAND, 0);
}

#[test]
fn a_repeated_apply_succeeds_although_the_nodes_have_the_table_of_the_earlier_release() {
    // Any edit would start a new generation, so this test keeps the fixture's address, and reserves it as `Site` does.
    let mut reservation = None;
    wait_until("the fixture's address is free", || {
        reservation = UdpSocket::bind("127.77.15.254:7399").ok();
        reservation.is_some()
    });
    let mut site = Site::create_empty();
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data/commit-8940238b/applied");
    copy_directory(&fixture, site.directory.path());
    site.start_sites(1);
    assert!(site.run_command("apply", 0).contains("The file has not changed since generation 1"));
}
