//! The files that version 0.3.0 wrote. The expected values are those that it reads from them.

use super::release_0_2_0::{expect_parts, expect_record_counts, get_setpoints};
use super::{Site, list_commands, wait_until};
use std::fs;

#[test]
fn an_incident_opens_with_its_cause_and_every_record() {
    let site = Site::copy_fixture("release-0.3.0/inverter");
    let expected = ["6 nodes", "2027-01-09 10:01:43 UTC", "loop 1 (site0/1) tripped", "violations 0"];
    expect_parts(&site.run_command("check data", 0), &expected);
    expect_record_counts(&site.export_records("data"), &[("frame", 768), ("decision", 256), ("applied", 64)]);
    site.run_command("replay data --loop 1", 0);
}

#[test]
fn commands_trips_and_an_expiry_survive_an_upgrade() {
    let mut site = Site::copy_fixture("release-0.3.0/inverter");
    fs::remove_dir_all(site.get_path("data/actuator0/recording")).unwrap();
    site.remove_enter_service_delay(&["0", "3"]);
    let expected = [("[0]", -2000.0), ("[1]", 0.0), ("[2]", 700.0), ("[3]", 100.0)];
    site.start_sites(1);
    site.run_command("set-time --all", 0);
    let status = serde_json::json!({ "commands": site.fetch_commands() });
    assert_eq!(list_commands(&status), expected.map(|(loops, power_kw)| (loops.into(), power_kw)));
    site.run_command("dispatch --loop 0 --sequence 9 active_power_kw=5 reactive_power_kvar=0 mode=1", 1);

    let mut applications = Vec::new();
    wait_until("loop 0 charges and loop 3 discharges", || {
        applications = site.list_applications("data/actuator0");
        [(0, -1.0), (3, 1.0)].into_iter().all(|(loop_id, sign)| {
            applications.iter().any(|record| record["loop"] == loop_id && sign * get_setpoints(record)[0] > 20.0)
        })
    });
    applications.retain(|application| application["loop"] == 1 || application["loop"] == 2);
    assert!(!applications.is_empty());
    applications.iter().for_each(|application| assert_eq!(get_setpoints(application)[..3], [0.0, 0.0, 3.0]));
}

/// Its plausible ranges give it another fingerprint today.
#[test]
fn an_unchanged_c_controller_keeps_its_state_its_command_and_its_recording() {
    let mut site = Site::copy_fixture("release-0.3.0/pressure");
    let source = fs::read_to_string(site.get_path("pressure.c")).unwrap();
    site.compile_library("pressure", &source.replace(".version = 1", ".version = 2"));
    expect_parts(&site.run_command("replica replica0", 2), &["An earlier release stored that state"]);
    site.compile_library("pressure", &source);
    let replay = site.run_command("replay simulation --loop 0 --controller-library libpressure.so", 0);
    expect_parts(&replay, &["only that release can re-execute"]);
    assert_eq!(list_commands(&site.start_sites(1)), [("[0]".into(), 5.5)]);
}
