//! The files that version 0.2.0 wrote. The expected values are those that it reads from them.

use super::{REPLICA_NAMES, Site, list_commands, wait_until};
use serde_json::Value;
use std::collections::BTreeMap;
use std::fs;

/// The last period in the recordings of the fixture `inverter`.
const LAST_RECORDED_PERIOD: i64 = 44_985_681_510;
/// The newer copy in `periods` of the fixture `pressure`. It is in the year 2071.
const SAVED_PERIOD: i64 = 80_000_000_197;

impl Site {
    fn copy_pressure_fixture() -> Self {
        let site = Self::copy_fixture("release-0.2.0/pressure");
        site.compile_library("pressure", &fs::read_to_string(site.get_path("pressure.c")).unwrap());
        site
    }

    /// `export` fails and prints no record while a recording has no application.
    pub fn export_records(&self, arguments: &str) -> Vec<Value> {
        let output = self.create_command(&format!("export {arguments}")).output().unwrap();
        String::from_utf8(output.stdout).unwrap().lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    pub fn list_applications(&self, arguments: &str) -> Vec<Value> {
        self.export_records(arguments).into_iter().filter(|record| record["type"] == "applied").collect()
    }
}

pub fn get_setpoints(application: &Value) -> Vec<f64> {
    serde_json::from_value(application["setpoints"].clone()).unwrap()
}

#[track_caller]
pub fn expect_parts(text: &str, expected_parts: &[&str]) {
    assert!(expected_parts.iter().all(|part| text.contains(part)), "expected {expected_parts:?} in:\n{text}");
}

#[track_caller]
pub fn expect_record_counts(records: &[Value], expected: &[(&str, usize)]) {
    let count_records = |kind| records.iter().filter(|record| record["type"] == kind).count();
    assert_eq!(Vec::from_iter(expected.iter().map(|&(kind, _)| (kind, count_records(kind)))), expected);
}

#[test]
fn an_incident_opens_with_its_cause_and_every_record() {
    let site = Site::copy_fixture("release-0.2.0/inverter");
    let expected = ["6 nodes", "2027-01-08 16:54:15 UTC", "loop 1 (site0/1) tripped", "0 of 630", "violations 0"];
    expect_parts(&site.run_command("check data", 0), &expected);
    expect_parts(
        &site.run_command("replay data --loop 1", 0),
        &["210 periods", " 0 missed", "only that release can re-execute"],
    );
    site.run_command("report data --loop 1", 0);
    expect_parts(&fs::read_to_string(site.get_path("data/report.html")).unwrap(), &["loop 1 (site0/1) tripped"]);
    site.run_command("merge data --output-directory merged", 0);

    for directory in ["data", "merged"] {
        let records = site.export_records(directory);
        expect_record_counts(&records, &[("frame", 7560), ("decision", 2520), ("applied", 630)]);
        let applications = site.list_applications(directory);
        let trip = applications.iter().find(|application| application["setpoints"][2] == 3.0).unwrap();
        assert!(trip["loop"] == 1 && trip["period"] == 89, "{trip}");
        let last = &applications[627..];
        assert!(last.iter().all(|application| application["absolute_period"] == LAST_RECORDED_PERIOD));
        assert_eq!(
            Vec::from_iter(last.iter().map(get_setpoints)),
            [
                [-1990.4111, 99.9134, 1.0, 40.029602],
                [0.0, 0.0, 3.0, 40.004196],
                [99.89939, -0.10546942, 1.0, 40.033836]
            ]
        );
    }
}

#[test]
fn the_output_of_simulate_opens_with_every_record() {
    let site = Site::copy_fixture("release-0.2.0/simulation");
    expect_parts(&site.run_command("check .", 0), &["6 of 60", "actuator_down 6", "violations 0"]);
    expect_parts(
        &site.run_command("replay . --loop 0", 0),
        &["periods 20 to 22: actuator_down", "only that release can re-execute"],
    );
    let expected = [("frame", 720), ("decision", 231), ("applied", 54), ("missed", 6), ("rejoined", 2)];
    expect_record_counts(&site.export_records("."), &expected);
    assert_eq!(get_setpoints(&site.list_applications(".")[53]), [775.0, -0.007970328, 1.0, 40.04241]);

    let site = Site::copy_pressure_fixture();
    let replay = site.run_command("replay simulation --loop 0 --controller-library libpressure.so", 0);
    expect_parts(&replay, &["only that release can re-execute"]);
}

#[test]
fn commands_and_a_trip_stay_in_force_through_an_upgrade() {
    let mut site = Site::copy_fixture("release-0.2.0/inverter");
    fs::remove_dir_all(site.get_path("data/actuator0/recording")).unwrap();
    let status = site.start_sites(1);
    let expected = [("[0]".into(), -2000.0), ("[1]".into(), 700.0), ("[2]".into(), 100.0)];
    assert_eq!((list_commands(&status), status["initial_state_loops"].to_string()), (expected.into(), "[]".into()));
    site.run_command("dispatch --loop 2 active_power_kw=-300 reactive_power_kvar=0 mode=1", 0);

    let mut applications = Vec::new();
    wait_until("loops 0 and 2 charge", || {
        applications = site.list_applications("data/actuator0");
        let powers_kw = applications.iter().map(|record| (record["loop"].as_u64().unwrap(), get_setpoints(record)[0]));
        let last_powers_kw = BTreeMap::from_iter(powers_kw);
        [0, 2].iter().all(|loop_id| last_powers_kw.get(loop_id).is_some_and(|&power_kw| power_kw < -20.0))
    });
    // Its command is to run, so only the controller's stored state keeps loop 1 tripped.
    applications.retain(|application| application["loop"] == 1);
    assert!(!applications.is_empty());
    applications.iter().for_each(|application| assert_eq!(get_setpoints(application)[..3], [0.0, 0.0, 3.0]));
    assert!(site.get_path("data/replica0/recording/00000000/incident.json").exists());
}

#[test]
fn a_c_controller_keeps_its_fingerprint_and_its_command() {
    assert_eq!(list_commands(&Site::copy_pressure_fixture().start_sites(1)), [("[0]".into(), 5.5)]);
}

#[test]
fn no_saved_period_is_used_again() {
    let mut site = Site::copy_pressure_fixture();
    site.edit_configuration("recording_budget_mib = 0", "recording_budget_mib = 16");
    // A checkpoint also has a period.
    REPLICA_NAMES.iter().for_each(|name| fs::remove_file(site.get_path(&format!("data/{name}/checkpoints"))).unwrap());
    site.start_sites(1);
    let list_applications = || site.list_applications("data/actuator0 --controller-library libpressure.so");
    wait_until("an application is recorded", || !list_applications().is_empty());
    let first = &list_applications()[0];
    assert!(first["absolute_period"].as_i64() > Some(SAVED_PERIOD), "{first}");
}
