//! Real processes on the files that version 0.1.0 wrote, and after changes of the configuration.

#[cfg(target_arch = "x86_64")]
#[path = "commit_8940238b.rs"]
mod commit_8940238b;
#[cfg(target_arch = "x86_64")]
#[path = "commit_f191e5d.rs"]
mod commit_f191e5d;
#[path = "release_0_2_0.rs"]
mod release_0_2_0;
#[path = "release_0_3_0.rs"]
mod release_0_3_0;
#[cfg(target_arch = "x86_64")]
#[path = "release_0_4_0.rs"]
mod release_0_4_0;

use super::{Site, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

const FIXTURE_HOST: &str = "127.77.14.1";
/// When the fixtures were written. A checkout does not keep that.
const FIXTURE_TIME_S: u64 = 1_799_392_473;
const REPLICA_NAMES: [&str; 4] = ["replica0", "replica1", "replica2", "replica3"];
const DEVICE_NAMES: [&str; 4] = ["sensor0", "actuator0", "sensor1", "actuator1"];
const PRESSURE_SOURCE: &str = include_str!("../../examples/c/pressure.c");

fn copy_directory(source: &Path, target: &Path) {
    fs::create_dir_all(target).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        let path = &target.join(entry.file_name());
        if entry.path().is_dir() {
            copy_directory(&entry.path(), path);
            continue;
        }
        fs::copy(entry.path(), path).unwrap();
        fs::set_permissions(path, fs::Permissions::from_mode(0o600)).unwrap();
        fs::File::open(path)
            .unwrap()
            .set_modified(SystemTime::UNIX_EPOCH + Duration::from_secs(FIXTURE_TIME_S))
            .unwrap();
    }
}

impl Site {
    pub(crate) fn copy_fixture(name: &str) -> Self {
        let site = Self::create_empty();
        let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data");
        copy_directory(&fixtures.join(name), site.directory.path());
        if site.get_path("quorumloop.toml").exists() {
            site.edit_configuration(FIXTURE_HOST, &format!("{}.1", site.subnet));
            site.edit_configuration("\naddress", "\npolling = 'sleep'\nworker_count = 1\naddress");
            site.record_continuously();
        }
        site
    }

    /// Returns once every replica votes, and the actuator nodes have recorded some periods.
    fn start_sites(&mut self, site_count: usize) -> Value {
        DEVICE_NAMES[..2 * site_count].iter().chain(&REPLICA_NAMES).for_each(|name| self.start_node(name));
        let mut status = Value::Null;
        wait_until("all replicas vote", || {
            status = serde_json::from_slice(&self.create_command("status --json").output().unwrap().stdout).unwrap();
            status["nodes"].as_array().unwrap().iter().filter(|node| node["state"] == "voting").count() == 4
                && status["sites"].as_array().unwrap().iter().all(|site| site["applied_count"].as_u64() > Some(20))
        });
        status
    }

    pub(crate) fn stop_sites(&mut self) {
        self.processes.values().for_each(|process| kill_process(Pid::from_child(process), Signal::KILL).unwrap());
        std::mem::take(&mut self.processes).values_mut().for_each(|process| _ = process.wait().unwrap());
    }

    /// Returns the setpoints that the last part of the recording ends with, by loop.
    fn read_last_setpoints(&self, options: &str) -> BTreeMap<u64, Vec<f64>> {
        (self.export_lines_of_type(&format!("data{options}"), "applied").iter())
            .map(|line| (line["loop"].as_u64().unwrap(), serde_json::from_value(line["setpoints"].clone()).unwrap()))
            .collect()
    }
}

/// Returns the loops that have a command in force, and its first value.
fn list_commands(status: &Value) -> Vec<(String, f64)> {
    let groups = status["commands"].as_array().unwrap().iter().filter(|group| group["state"] == "in_force");
    groups.map(|group| (group["loops"].to_string(), group["values"][0][1].as_f64().unwrap())).collect()
}

#[test]
fn the_recordings_of_version_0_1_0_open() {
    for (name, directory, loop_id, period_count) in [("inverter", "data", 1, 48), ("simulation", ".", 0, 50)] {
        let site = Site::copy_fixture(&format!("version-1/{name}"));
        let report = site.run_command(&format!("check {directory}"), 0);
        assert!(report.contains("An earlier release made this") && report.contains("violations 0"), "{report}");
        let replay = site.run_command(&format!("replay {directory} --loop {loop_id} --period 30"), 0);
        assert!(replay.contains(&format!("{period_count} periods")) && replay.contains(" 0 differ"), "{replay}");
        assert!(site.run_command(&format!("export {directory}"), 0).contains(r#""type":"applied""#));
    }
    // Version 0.1.0 exports the same setpoints.
    let site = Site::copy_fixture("version-1/inverter");
    assert_eq!(site.read_last_setpoints("")[&1], [-1477.2329, -0.15759614, 1.0, 40.06581]);

    site.run_command("merge data --output-directory merged", 0);
    let read_merge =
        || ["manifest.json", "recording.bin"].map(|name| fs::read(site.get_path("merged").join(name)).unwrap());
    let merged = read_merge();
    assert!(site.run_command("merge data/replica0 --output-directory merged", 2).contains("share no time"));
    assert!(read_merge() == merged && fs::read_dir(site.get_path("merged")).unwrap().count() == 3);
    assert!(site.run_command("check merged", 0).contains("2 of 96 deadlines"));
}

#[test]
fn a_command_of_version_0_1_0_stays_with_its_loop_through_an_upgrade_and_changed_settings() {
    let mut site = Site::copy_fixture("version-1/inverter");
    site.remove_enter_service_delay(&["0"]);
    let status = site.start_sites(2);
    assert_eq!(
        (list_commands(&status), status["initial_state_loops"].to_string()),
        (vec![("[1]".into(), -2000.0)], "[]".into())
    );
    let output = site.run_command("sensor sensor0 --data-directory data/replica0", 75);
    assert!(output.contains("data/replica0 is in use by another process"), "{output}");
    site.stop_sites();
    let setpoints = site.read_last_setpoints("");
    assert!(setpoints[&0][0] == 0.0 && setpoints[&1][0] < 0.0, "{setpoints:?}");

    // A replica runs briefly with a wrong setting.
    site.edit_configuration("delay_bound_us = 4000", "delay_bound_us = 2400");
    site.start_node("replica3");
    wait_until("replica3 records", || site.run_command("check data", 0).contains("Part 1 of 3"));
    site.stop_sites();

    site.run_command("replace replica1", 0);
    site.edit_configuration("period_us = 40000", "period_us = 20000");
    site.edit_configuration("\"site0\"\nloop_count = 1", "\"site0\"\nloop_count = 2");
    site.run_command("apply", 0);
    let status = site.start_sites(2);
    assert_eq!(
        (list_commands(&status), status["initial_state_loops"].to_string()),
        (vec![("[1]".into(), -2000.0)], "[2]".into())
    );
    site.stop_sites();
    let setpoints = site.read_last_setpoints("");
    assert!(setpoints[&0][0] == 0.0 && setpoints[&2][0] == 0.0 && setpoints[&1][0] < 0.0, "{setpoints:?}");

    let report = site.run_command("check data", 0);
    assert!(report.matches("violations 0").count() == 3 && report.matches("Skipped").count() == 1, "{report}");
    assert_eq!(site.read_last_setpoints(" --part 1")[&1][0], -1477.2329);
}

#[test]
fn a_changed_controller_or_period_needs_a_decision_and_lost_state_is_reported() {
    let mut site = Site::copy_fixture("version-1/pressure");
    site.compile_library("pressure", PRESSURE_SOURCE);
    // These files have no recording beside them that could name their settings.
    for (old, new, expected) in [
        ("period_us = 40000", "period_us = 80000", "period_us is 80000"),
        ("period_us = 40000", "period_us = 39000", "period_us is 39000"),
        ("loop_count = 1", "loop_count = 2", "loop_count"),
    ] {
        site.edit_configuration(old, new);
        let refusal = site.run_command("replica replica0", 2);
        assert!(refusal.contains("0.1.0 wrote it under other settings") && refusal.contains(expected), "{refusal}");
        site.edit_configuration(new, old);
    }
    // One replica converts its file, and the others keep theirs for the next start.
    site.start_node("replica0");
    site.wait_for_log("replica0", "has the state of 1 of 1 loops");
    site.stop_sites();
    site.edit_configuration("recording_budget_mib = 0", "recording_budget_mib = 16");
    assert_eq!(list_commands(&site.start_sites(1)), [("[0]".into(), 5.5)]);
    site.stop_sites();

    site.compile_library("pressure", &PRESSURE_SOURCE.replace("float integral;", "float unused[600], integral;"));
    site.edit_configuration("period_us = 40000", "period_us = 32000");
    let refusal = site.run_command("replica replica0", 2);
    for expected in
        ["period_us was 40000 and is 32000", "the controller was", "has 4 bytes, and its present one has 2404"]
    {
        assert!(refusal.contains(expected), "{refusal}");
    }
    site.run_command("apply --keep commands", 0);
    assert_eq!(list_commands(&site.start_sites(1)), [("[0]".into(), 5.5)]);
    site.stop_sites();
    let report = site.run_command("check data --controller-library libpressure.so", 0);
    assert!(
        report.matches("has changed since").count() == 1 && report.matches("violations 0").count() == 2,
        "{report}"
    );

    fs::remove_file(site.get_path("data/replica0/checkpoints")).unwrap();
    REPLICA_NAMES[1..]
        .iter()
        .for_each(|name| fs::write(site.get_path(&format!("data/{name}/checkpoints")), "").unwrap());
    assert_eq!(list_commands(&site.start_sites(1)), []);
    site.wait_for_log("replica0", "stored state is lost: the checkpoint file is missing");
    site.wait_for_log("replica1", "state lost on loop 0");
    let status = site.run_command("status", 1);
    assert!(status.contains("state lost on loop 0") && status.contains("the checkpoint file is corrupt"), "{status}");
    let metrics = site.scrape_metrics(1);
    assert!(metrics.contains(r#"alarm="state_lost",severity="critical"} 1"#), "{metrics}");
    assert!(metrics.contains(r#"checkpoints_lost{node="replica0"} 1"#), "{metrics}");
    site.run_command("dispatch --loop site0/0 target_bar=5", 0);
    site.wait_for_recovery();
}

#[test]
fn a_command_outlasts_a_new_period_beside_two_empty_disks_and_a_replica_that_is_down() {
    let mut site = Site::new(1);
    site.start_nodes();
    site.stop_node("replica3", Signal::KILL);
    site.run_command("dispatch --all active_power_kw=200 reactive_power_kvar=0 mode=1 --delay-ms 1000", 0);
    site.stop_all_nodes(Signal::KILL);
    (0..2).for_each(|replica| fs::remove_dir_all(site.get_path(&format!("data/replica{replica}"))).unwrap());
    site.edit_configuration("period_us = 20000", "period_us = 50000");
    site.run_command("apply", 0);
    crate::NODE_NAMES[..5].iter().for_each(|name| site.start_node(name));
    wait_until("replica0 is voting", || site.fetch_node_status("replica0")["state"] == "voting");
    wait_until("status shows the command", || site.fetch_commands()[0]["values"][0][1] == 200.0);
}

#[test]
fn a_loop_that_is_added_while_the_checkpoints_are_deleted_has_lost_no_state() {
    let mut site = Site::new(1);
    site.start_nodes();
    site.stop_all_nodes(Signal::TERM);
    REPLICA_NAMES.iter().for_each(|name| fs::remove_file(site.get_path(&format!("data/{name}/checkpoints"))).unwrap());
    site.edit_configuration("loop_count = 1", "loop_count = 2");
    crate::NODE_NAMES.into_iter().for_each(|name| site.start_node(name));
    let list_losses =
        |name| Vec::from_iter(site.read_checkpoint_file(name).initial_starts.values().map(|start| start.is_state_lost));
    // A replica that joins late sees no initial state.
    wait_until("a replica saves both starts", || REPLICA_NAMES.into_iter().any(|name| list_losses(name).len() == 2));
    assert_eq!(REPLICA_NAMES.into_iter().map(list_losses).find(|losses| losses.len() == 2).unwrap(), [true, false]);
}
