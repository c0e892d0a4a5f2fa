//! Trips and protection timers of the inverter across lost state, and the conditions that it reports.

use crate::real_devices::{OUTPUTS_FILE, READINGS_FILE, RESET_FILE};
use crate::virtual_hosts::HostFault;
use crate::{NODE_NAMES, Site, wait_until};
use quorumloop_configuration::Configuration;
use quorumloop_inverter::site::channel::{BATTERY_ALARMS, CELL_TEMPERATURES, FREQUENCY, PHASE_VOLTAGES};
use quorumloop_node::OutputMirror;
use rustix::io::Errno;
use rustix::process::Signal;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

const REPLICA_NAMES: &[&str] = NODE_NAMES.split_at(2).1;
const MARKER_FILE: &str = "data/actuator0/stopped_loops";
const PROVISIONAL_OUTPUT: &str = "0 0 0 99";

impl Site {
    /// The sensor node's plant starts with a closed breaker.
    fn start_devices(&mut self) {
        _ = fs::remove_file(self.get_path(OUTPUTS_FILE));
        NODE_NAMES[..2].iter().for_each(|name| self.start_real_node(name));
        wait_until("the devices run", || {
            self.read_outputs().len() > 5 && self.fetch_node_status("sensor0")["version"].is_string()
        });
    }

    fn start_at_power() -> Self {
        let mut site = Self::new(1);
        site.start_devices();
        REPLICA_NAMES.iter().for_each(|name| site.start_node(name));
        site.wait_for_recovery();
        site.dispatch_power("--delay-ms 250", 0);
        site.wait_for_power();
        site
    }

    /// Stops all nodes. Gives the actuator node a new key and moves its data directory to `former_directory`.
    fn replace_actuator_node(&mut self, former_directory: &str) {
        self.stop_all_nodes(Signal::TERM);
        self.run_command("replace actuator0", 0);
        fs::rename(self.get_path("data/actuator0"), self.get_path(former_directory)).unwrap();
    }

    /// Changes the controller of the stopped nodes, and keeps only the commands.
    fn discard_controller_state(&self) {
        self.edit_configuration("controller = \"", "controller = \"droop\" # \"");
        self.run_command("apply --keep commands", 0);
    }

    fn impose_reading(&self, channel_index: usize, reading: f32) {
        fs::write(self.get_path("readings.new"), format!("{channel_index} {reading}")).unwrap();
        fs::rename(self.get_path("readings.new"), self.get_path(READINGS_FILE)).unwrap();
    }

    fn trip_by_alarm(&self) {
        self.impose_reading(BATTERY_ALARMS, 1.0);
        self.wait_for_status("tripped: battery alarm");
        wait_until("the trip", || self.read_outputs().pop().is_some_and(|output| output.2.starts_with("0 0 3")));
        self.impose_reading(BATTERY_ALARMS, 0.0);
    }

    /// As a boot of the actuator node's host does.
    fn remove_output_mirror(&self) {
        let mut registry = Default::default();
        quorumloop_inverter::register_controllers(&mut registry);
        let configuration = Configuration::read_file(&self.get_path("quorumloop.toml"), &registry).unwrap();
        let public_key = &configuration.get_node_by_name("actuator0").unwrap().public_key;
        _ = fs::remove_file(OutputMirror::get_path(
            &configuration.cluster,
            public_key,
            &self.get_path("data/actuator0"),
        ));
    }

    fn read_checkpoint_files(&self) -> Vec<(PathBuf, Vec<u8>)> {
        let paths = REPLICA_NAMES.iter().map(|name| self.get_path(&format!("data/{name}/checkpoints")));
        paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
    }

    /// Kills the replicas as if they had written nothing since `files`.
    fn roll_back_replicas(&mut self, files: &[(PathBuf, Vec<u8>)]) {
        REPLICA_NAMES.iter().for_each(|name| self.stop_node(name, Signal::KILL));
        files.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    }

    /// Starts the replicas, and returns the modes of their first 25 applications after any provisional ones.
    fn restart_replicas(&mut self) -> Vec<String> {
        wait_until("a miss", || self.read_outputs().pop().is_some_and(|output| output.0 == "missed"));
        let (output_count, mut modes) = (self.read_outputs().len(), Vec::new());
        REPLICA_NAMES.iter().for_each(|name| self.start_node(name));
        wait_until("25 applications", || {
            let applications =
                self.read_outputs().into_iter().skip(output_count).filter(|output| output.0 == "applied");
            let applications = applications.skip_while(|output| output.2 == PROVISIONAL_OUTPUT);
            modes = applications.map(|output| output.2.split(' ').nth(2).unwrap().to_owned()).take(25).collect();
            modes.len() == 25
        });
        modes
    }
}

#[test]
fn a_trip_is_reported_and_outlasts_a_crash_of_all_nodes_before_any_has_saved_it() {
    let mut site = Site::start_at_power();
    let files = site.read_checkpoint_files();
    site.impose_reading(BATTERY_ALARMS, 1.0);
    let status = site.wait_for_status("controller fault on loop 0: tripped: battery alarm");
    assert!(status.contains("Degraded") && status.contains("mode=1"), "{status}");
    let sample = r#"site="site0",condition="tripped",cause="battery alarm",severity="critical"} 1"#;
    wait_until("the metric", || site.scrape_metrics(1).contains(sample));
    site.impose_reading(BATTERY_ALARMS, 0.0);

    site.roll_back_replicas(&files);
    // The second restart of the devices is orderly, and must not hide the first.
    for signal in [Signal::KILL, Signal::TERM] {
        NODE_NAMES[..2].iter().for_each(|name| site.stop_node(name, signal));
        if signal == Signal::KILL {
            _ = fs::remove_file(site.get_path(MARKER_FILE));
            site.remove_output_mirror();
        }
        site.start_devices();
    }
    assert_eq!(site.restart_replicas(), ["3"; 25]);
    site.wait_for_status("tripped: state was lost, and no feedback ruled out a trip");
}

#[test]
fn an_undervoltage_timer_counts_the_time_since_the_checkpoint() {
    let mut site = Site::start_at_power();
    let files = site.read_checkpoint_files();
    site.roll_back_replicas(&files);
    site.impose_reading(PHASE_VOLTAGES.start, 160.0);
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(site.restart_replicas(), ["3"; 25]);
    site.wait_for_status("tripped: voltage below 0.5 pu for 2 s");
}

#[test]
fn the_power_returns_after_an_orderly_restart_of_all_nodes_and_a_deferred_stop_is_reported() {
    let mut site = Site::start_at_power();
    NODE_NAMES.iter().for_each(|name| site.stop_node(name, Signal::TERM));
    site.start_devices();
    assert_eq!(site.restart_replicas().last().unwrap(), "1");
    site.wait_for_power();

    // Polled equipment has no reading in the first periods.
    REPLICA_NAMES.iter().for_each(|name| site.stop_node(name, Signal::TERM));
    site.impose_reading(FREQUENCY, f32::NAN);
    assert_eq!(site.restart_replicas(), ["0"; 25]);
    site.impose_reading(FREQUENCY, 60.0);
    site.wait_for_power();

    site.impose_reading(FREQUENCY, 60.05);
    site.run_command("dispatch --loop 0 active_power_kw=0 reactive_power_kvar=0 mode=1", 0);
    let status = site.wait_for_status("controller warning on loop 0: command deferred: droop holds");
    assert!(status.contains("Degraded"), "{status}");
    wait_until("the metric", || site.scrape_metrics(1).contains(r#"condition="command deferred""#));
    site.impose_reading(FREQUENCY, 60.0);
    site.wait_for_recovery();
}

#[test]
fn the_power_returns_after_a_stop_during_which_no_thread_could_start() {
    let mut site = Site::new(1);
    site.prepare_virtual_hosts();
    NODE_NAMES.into_iter().for_each(|name| site.start_virtual_host(name));
    site.wait_for_recovery();
    site.dispatch_power("--delay-ms 250", 0);
    let wait_for_running_mode = |site: &Site| {
        wait_until("mode 1", || site.scrape_metrics(6).contains(r#"setpoint="mode",unit=""} 1"#));
    };
    wait_for_running_mode(&site);
    site.set_host_fault(HostFault::ThreadErrno, Errno::AGAIN.raw_os_error());
    site.stop_all_nodes(Signal::TERM);
    assert!(site.get_path(MARKER_FILE).exists(), "the stop has not written {MARKER_FILE}");
    site.set_host_fault(HostFault::ThreadErrno, 0);
    NODE_NAMES.into_iter().for_each(|name| site.start_virtual_host(name));
    site.wait_for_recovery();
    wait_for_running_mode(&site);
}

#[test]
fn the_power_returns_if_the_replicas_start_before_the_device_nodes() {
    let mut site = Site::start_at_power();
    NODE_NAMES.iter().for_each(|name| site.stop_node(name, Signal::TERM));
    fs::remove_file(site.get_path(OUTPUTS_FILE)).unwrap();
    REPLICA_NAMES.iter().for_each(|name| site.start_node(name));
    site.start_real_node("actuator0");
    wait_until("an application", || site.read_outputs().iter().any(|output| output.0 == "applied"));
    site.start_real_node("sensor0");
    site.wait_for_power();
}

#[test]
fn a_restored_copy_of_stopped_loops_rules_out_no_trip() {
    let mut site = Site::start_at_power();
    let marker_path = site.get_path(MARKER_FILE);
    NODE_NAMES.iter().for_each(|name| site.stop_node(name, Signal::TERM));
    let (files, marker) = (site.read_checkpoint_files(), fs::read(&marker_path).unwrap());
    site.start_devices();
    assert_eq!(site.restart_replicas().last().unwrap(), "1");
    site.trip_by_alarm();

    NODE_NAMES[..2].iter().for_each(|name| site.stop_node(name, Signal::TERM));
    site.roll_back_replicas(&files);
    fs::write(marker_path, marker).unwrap();
    site.remove_output_mirror();
    site.start_devices();
    assert_eq!(site.restart_replicas(), ["3"; 25]);
}

/// Returns the modes after a trip and the rollback of all nodes to an earlier stop.
fn list_modes_after_rollback(is_snapshot: bool, restores_time: bool) -> Vec<String> {
    let mut site = Site::start_at_power();
    let (marker_path, link_path) = (site.get_path(MARKER_FILE), site.get_path("link"));
    NODE_NAMES.iter().for_each(|name| site.stop_node(name, Signal::TERM));
    let (files, marker) = (site.read_checkpoint_files(), fs::read(&marker_path).unwrap());
    let modified_at = fs::metadata(&marker_path).unwrap().modified().unwrap();
    fs::hard_link(&marker_path, &link_path).unwrap();
    site.start_devices();
    assert_eq!(site.restart_replicas().last().unwrap(), "1");
    site.trip_by_alarm();

    NODE_NAMES[..2].iter().for_each(|name| site.stop_node(name, Signal::TERM));
    site.roll_back_replicas(&files);
    // A rollback restores the inode and its contents.
    fs::rename(link_path, &marker_path).unwrap();
    fs::write(&marker_path, if is_snapshot { &marker[..] } else { b"quorumloop-stopped-loops-1\nsite0/0\n" }).unwrap();
    if restores_time {
        fs::File::open(marker_path).unwrap().set_modified(modified_at).unwrap();
    }
    site.start_devices();
    site.restart_replicas()
}

#[test]
fn a_trip_outlasts_the_rollback_to_a_snapshot_or_to_a_file_of_release_0_3_0() {
    for is_snapshot in [true, false] {
        assert_eq!(list_modes_after_rollback(is_snapshot, true), ["3"; 25], "is_snapshot={is_snapshot}");
    }
}

#[test]
#[should_panic(expected = "the restored file rules out the trip")]
fn known_issue_a_trip_outlasts_a_file_of_release_0_3_0_that_is_restored_without_its_time() {
    assert_eq!(list_modes_after_rollback(false, false), ["3"; 25], "the restored file rules out the trip");
}

#[test]
fn a_trip_outlasts_empty_replica_disks_and_an_orderly_restart_of_the_device_nodes() {
    let mut site = Site::start_at_power();
    site.trip_by_alarm();
    NODE_NAMES.iter().for_each(|name| site.stop_node(name, Signal::TERM));
    REPLICA_NAMES.iter().for_each(|name| fs::remove_dir_all(site.get_path(&format!("data/{name}"))).unwrap());
    site.remove_output_mirror();
    site.start_devices();
    assert_eq!(site.restart_replicas(), ["3"; 25]);
    assert!(site.read_outputs().iter().all(|output| output.2.starts_with("0 0 3")));
}

#[test]
fn a_trip_outlasts_a_new_controller_and_a_new_actuator_node_after_the_last_command_has_expired() {
    let mut site = Site::new(1);
    site.start_devices();
    REPLICA_NAMES.iter().for_each(|name| site.start_node(name));
    site.wait_for_recovery();
    site.run_command("dispatch --loop 0 active_power_kw=0 reactive_power_kvar=0 mode=3", 0);
    site.run_command("dispatch --loop 0 --duration-ms 3000 active_power_kw=0 reactive_power_kvar=0 mode=1", 0);
    std::thread::sleep(Duration::from_secs(3));
    site.replace_actuator_node("first_host");
    site.discard_controller_state();
    site.start_devices();
    assert_eq!(site.restart_replicas(), ["3"; 25]);
}

#[test]
fn the_file_of_a_former_actuator_host_rules_out_no_trip() {
    let mut site = Site::start_at_power();
    site.replace_actuator_node("first_host");
    site.start_devices();
    site.restart_replicas();
    site.wait_for_status("tripped");
    site.replace_actuator_node("second_host");
    fs::rename(site.get_path("first_host"), site.get_path("data/actuator0")).unwrap();
    site.discard_controller_state();
    site.start_devices();
    assert_eq!(site.restart_replicas(), ["3"; 25]);
}

#[test]
fn a_fractional_mode_is_refused() {
    let output =
        Site::start_at_power().run_command("dispatch --loop 0 active_power_kw=0.5 reactive_power_kvar=0 mode=0.5", 1);
    assert!(output.contains("mode = 0.5 is not an integer"), "{output}");
}

#[test]
fn the_latch_is_reset_while_it_applies_a_trip() {
    let mut site = Site::new(1);
    let policy = "ride_through = { hold_until_miss = 5, ramp_until_miss = 10, latch_at_miss = 40 }";
    site.edit_configuration("\noperator_public_key", &format!("\n{policy}\noperator_public_key"));
    // At this temperature the cooling has its safe value, so the latch refuses no setpoint of a trip.
    site.impose_reading(CELL_TEMPERATURES.start, 42.0);
    site.start_devices();
    REPLICA_NAMES.iter().for_each(|name| site.start_node(name));
    site.wait_for_recovery();
    site.run_command("dispatch --loop 0 active_power_kw=0 reactive_power_kvar=0 mode=3", 0);
    site.signal_nodes(&REPLICA_NAMES[..2], Signal::STOP);
    site.wait_for_log("actuator0", "latched on loop 0");
    site.signal_nodes(&REPLICA_NAMES[..2], Signal::CONT);
    wait_until("10 applications", || site.read_outputs().iter().rev().take(10).all(|output| output.0 == "applied"));
    fs::write(site.get_path(RESET_FILE), "").unwrap();
    site.wait_for_alarm("actuator0", "latched on loop 0", false);
}

#[test]
fn a_run_under_another_site_name_causes_a_trip_only_if_it_ends_in_one() {
    let mut site = Site::start_at_power();
    NODE_NAMES.iter().for_each(|name| site.stop_node(name, Signal::TERM));
    let files = site.read_checkpoint_files();
    for is_tripped in [false, true] {
        site.edit_configuration("name = \"site0\"", "name = \"other\"");
        site.start_devices();
        if is_tripped {
            files.iter().for_each(|(path, _)| fs::remove_file(path).unwrap());
            site.restart_replicas();
            site.trip_by_alarm();
            site.roll_back_replicas(&files);
        }
        NODE_NAMES[..2].iter().for_each(|name| site.stop_node(name, Signal::TERM));
        site.edit_configuration("name = \"other\"", "name = \"site0\"");
        site.start_devices();
        assert_eq!(site.restart_replicas().contains(&"3".into()), is_tripped);
        NODE_NAMES.iter().for_each(|name| site.stop_node(name, Signal::TERM));
    }
}

#[test]
fn a_trip_outlasts_empty_replica_disks_and_a_crash_of_the_device_nodes() {
    let mut site = Site::start_at_power();
    site.trip_by_alarm();
    wait_until("the saved trip", || {
        fs::read_to_string(site.get_path(MARKER_FILE)).is_ok_and(|text| text.contains("site0/0"))
    });
    NODE_NAMES.iter().for_each(|name| site.stop_node(name, Signal::KILL));
    REPLICA_NAMES.iter().for_each(|name| fs::remove_dir_all(site.get_path(&format!("data/{name}"))).unwrap());
    site.remove_output_mirror();
    site.start_devices();
    assert_eq!(site.restart_replicas(), ["3"; 25], "the trip was forgotten");
}
