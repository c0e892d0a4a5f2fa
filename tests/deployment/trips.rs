//! Trips and protection timers of the inverter across lost state, and the conditions that it reports.

#[path = "lost_trips.rs"]
mod lost_trips;

use crate::real_devices::{OUTPUTS_FILE, READINGS_FILE, RESET_FILE};
use crate::{NODE_NAMES, Site, wait_until};
use quorumloop_inverter::site::channel::{BATTERY_ALARMS, CELL_TEMPERATURES, FREQUENCY, PHASE_VOLTAGES};
use rustix::process::Signal;
use std::fs;
use std::path::PathBuf;

const REPLICA_NAMES: &[&str] = NODE_NAMES.split_at(2).1;
pub const UNKNOWN_STATE_OUTPUT: &str = "0 0 4 99";
pub(crate) const LOST_STATE_TRIP: &str = "tripped: state was lost, and no feedback ruled out a trip";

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

    pub(crate) fn read_checkpoint_files(&self) -> Vec<(PathBuf, Vec<u8>)> {
        let paths = REPLICA_NAMES.iter().map(|name| self.get_path(&format!("data/{name}/checkpoints")));
        paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
    }

    /// Kills the replicas as if they had written nothing since `files`.
    fn roll_back_replicas(&mut self, files: &[(PathBuf, Vec<u8>)]) {
        REPLICA_NAMES.iter().for_each(|name| self.stop_node(name, Signal::KILL));
        files.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    }

    /// Starts the replicas, and returns the modes of their first 25 applications after any of the unknown state.
    fn restart_replicas(&mut self) -> Vec<String> {
        wait_until("a miss", || self.read_outputs().pop().is_some_and(|output| output.0 == "missed"));
        let (output_count, mut modes) = (self.read_outputs().len(), Vec::new());
        REPLICA_NAMES.iter().for_each(|name| self.start_node(name));
        wait_until("25 applications", || {
            let applications =
                self.read_outputs().into_iter().skip(output_count).filter(|output| output.0 == "applied");
            let applications = applications.skip_while(|output| output.2 == UNKNOWN_STATE_OUTPUT);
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
    assert!(status.contains("Degraded") && status.contains("mode=run"), "{status}");
    let sample = r#"site="site0",condition="tripped",cause="battery alarm",severity="critical"} 1"#;
    wait_until("the metric", || site.scrape_metrics(1).contains(sample));
    site.impose_reading(BATTERY_ALARMS, 0.0);

    site.roll_back_replicas(&files);
    NODE_NAMES[..2].iter().for_each(|name| site.stop_node(name, Signal::KILL));
    site.start_devices();
    assert_eq!(site.restart_replicas(), ["4"; 25]);
    assert!(site.read_outputs().iter().all(|output| output.2.starts_with("0 0 4")), "a device call has ended the trip");
    site.wait_for_status(LOST_STATE_TRIP);
}

#[test]
fn an_undervoltage_after_lost_state_trips_at_once() {
    let mut site = Site::start_at_power();
    let files = site.read_checkpoint_files();
    site.roll_back_replicas(&files);
    site.impose_reading(PHASE_VOLTAGES.start, 320.0);
    assert_eq!(site.restart_replicas(), ["4"; 25]);
    site.wait_for_status("tripped: voltage below 0.88 pu for 21 s");
}

#[test]
fn the_power_returns_after_a_restart_of_the_device_nodes_and_one_of_the_replicas_and_a_deferred_stop_is_reported() {
    let mut site = Site::start_at_power();
    NODE_NAMES[..2].iter().for_each(|name| site.stop_node(name, Signal::KILL));
    site.start_devices();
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
fn a_restored_data_directory_of_the_actuator_node_rules_out_no_trip() {
    let mut site = Site::start_at_power();
    let (directory, snapshot) = (site.get_path("data/actuator0"), site.get_path("snapshot"));
    let files = site.read_checkpoint_files();
    site.stop_node("actuator0", Signal::TERM);
    // A rename keeps the inodes and the times, as a file system's snapshot does.
    fs::rename(&directory, &snapshot).unwrap();
    fs::write(snapshot.join("stopped_loops"), "quorumloop-stopped-loops-1\nsite0/0\n").unwrap();
    site.start_real_node("actuator0");
    site.trip_by_alarm();

    NODE_NAMES[..2].iter().for_each(|name| site.stop_node(name, Signal::TERM));
    site.roll_back_replicas(&files);
    fs::remove_dir_all(&directory).unwrap();
    fs::rename(snapshot, directory).unwrap();
    site.start_devices();
    assert_eq!(site.restart_replicas(), ["4"; 25]);
    site.wait_for_status(LOST_STATE_TRIP);
}

#[test]
fn a_trip_that_the_actuator_node_holds_outlasts_old_and_empty_replica_disks() {
    let mut site = Site::start_at_power();
    let files = site.read_checkpoint_files();
    site.trip_by_alarm();
    let output_count = site.read_outputs().len();
    site.roll_back_replicas(&files);
    assert_eq!(site.restart_replicas(), ["3"; 25]);
    REPLICA_NAMES.iter().for_each(|name| site.stop_node(name, Signal::KILL));
    REPLICA_NAMES.iter().for_each(|name| fs::remove_dir_all(site.get_path(&format!("data/{name}"))).unwrap());
    assert_eq!(site.restart_replicas(), ["3"; 25]);
    assert!(site.read_outputs()[output_count..].iter().all(|output| output.2.starts_with("0 0 3")));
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

fn create_breaker_site(definitions: &[&str]) -> Site {
    let site = Site::new(1);
    let lines = String::from_iter(definitions.iter().map(|name| format!("#define {name}\n")));
    site.compile_library("breaker", &(lines + include_str!("../data/breaker.c")));
    site.edit_configuration("\"inverter\"", "'breaker'\ncontroller_library = 'libbreaker.so'");
    site
}

#[test]
fn a_controller_whose_operator_trip_would_end_a_trip_or_end_in_a_miss_is_refused() {
    for (definition, expected) in
        [("DECLARES_TRIP_RANGE", "would end its trips"), ("DECLARES_TRIP_SETPOINTS", "a miss would end")]
    {
        let refusal = create_breaker_site(&[definition]).run_command("actuator actuator0", 2);
        assert!(refusal.contains(expected), "{refusal}");
    }
}

#[test]
fn a_latching_trip_of_a_library_outlasts_misses_a_new_epoch_and_another_trip() {
    let mut site = create_breaker_site(&["DECLARES_TRIP_RANGE", "DECLARES_TRIP_SETPOINTS"]);
    site.start_devices();
    site.start_replicas();
    site.wait_for_recovery();
    site.run_command("dispatch --all power=0 mode=2", 0);
    wait_until("the trip", || site.read_outputs().pop().is_some_and(|output| output.2 == "0 2"));
    let output_count = site.read_outputs().len();
    site.stop_replicas(Signal::KILL);
    site.start_replicas();
    let wait_for_applications = || {
        let first_index = site.read_outputs().len();
        wait_until("50 applications", || {
            site.read_outputs()[first_index..].iter().filter(|output| output.0 == "applied").count() >= 50
        });
    };
    wait_for_applications();
    site.run_command("trip --all", 0);
    wait_for_applications();
    assert_eq!(site.read_outputs()[output_count..].iter().find(|output| output.2 != "0 2"), None);
}
