//! What an actuator node holds under the latch, and after a crash or a boot.

use super::virtual_hosts::HostFault;
use super::{NODE_NAMES, Site, wait_until};
use rustix::io::Errno;
use rustix::process::Signal;
use std::time::{Duration, Instant};

const REPLICA_NAMES: &[&str] = NODE_NAMES.split_at(2).1;
const LATCH_KEYS: &str = "hold_until_miss = 1, ramp_until_miss = 2, latch_at_miss = 100";
const UNKNOWN_STATE_MODE: f64 = 1.5;
const PERIOD_NS: i64 = 20_000_000;

/// The site has the controller of `setpoint_follower.c`.
fn create_stopped_site(declares_trips: bool) -> Site {
    let site = Site::new(1);
    let definition = if declares_trips { "#define DECLARES_TRIPS\n" } else { "" };
    site.compile_library("follower", &[definition, include_str!("../data/setpoint_follower.c")].concat());
    site.edit_configuration("\"inverter\"", "'follower'\ncontroller_library = 'libfollower.so'");
    site.prepare_virtual_hosts();
    site
}

/// All nodes but the actuator node run.
fn create_site() -> Site {
    let mut site = create_stopped_site(true);
    NODE_NAMES[1..].iter().for_each(|name| site.start_node(name));
    site
}

impl Site {
    fn start_actuator(&mut self) {
        self.start_virtual_host("actuator0");
        self.wait_for_log("actuator0", "is running");
    }

    fn read_actuator_samples(&self, metric_name: &str) -> Vec<f64> {
        let (metrics, prefix) = (self.scrape_metrics(6), format!("quorumloop_{metric_name}{{"));
        let mut lines = Vec::from_iter(metrics.lines().filter(|line| line.starts_with(&prefix)));
        lines.sort_unstable();
        lines.iter().map(|line| line.rsplit(' ').next().unwrap().parse().unwrap()).collect()
    }

    /// Returns the power, the mode and the contactor, once the actuator node has output any.
    fn read_held_setpoints(&self) -> Vec<f64> {
        let mut setpoints = Vec::new();
        wait_until("an output", || {
            setpoints = self.read_actuator_samples("setpoint");
            !setpoints.is_empty()
        });
        setpoints.into_iter().rev().collect()
    }

    fn dispatch_setpoints(&self, [power, mode, contactor]: [f64; 3], expected: [f64; 3]) {
        self.run_command(&format!("dispatch --loop 0 power={power} mode={mode} contactor={contactor}"), 0);
        wait_until(&format!("the setpoints {expected:?}"), || self.read_held_setpoints() == expected);
    }

    fn start_with_trip(&mut self, prepare_disk: impl FnOnce(&mut Self)) {
        self.start_actuator();
        self.wait_for_recovery();
        prepare_disk(self);
        self.dispatch_setpoints([0.0, 2.0, 0.0], [0.0, 2.0, 0.0]);
    }

    /// Returns the mode that a new actuator node holds without any replica.
    fn read_mode_after_crash(&mut self, is_power_loss: bool) -> f64 {
        self.stop_all_nodes(Signal::KILL);
        if is_power_loss {
            self.change_boot_id();
        }
        self.set_host_fault(HostFault::SyncDelayMs, 0);
        self.start_actuator();
        self.read_held_setpoints()[1]
    }

    fn set_latch(&mut self) {
        wait_until("an application", || {
            self.read_actuator_samples("applied_periods_total").iter().any(|&count| count > 0.0)
        });
        self.signal_nodes(REPLICA_NAMES, Signal::STOP);
        self.wait_for_log("actuator0", "latched on loop 0");
        self.signal_nodes(REPLICA_NAMES, Signal::CONT);
        wait_until("the replicas vote", || {
            REPLICA_NAMES.iter().all(|name| self.fetch_node_status(name)["state"] == "voting")
        });
    }
}

fn delay_syncs(site: &mut Site) {
    site.set_host_fault(HostFault::SyncDelayMs, 600_000);
}

#[test]
fn a_trip_that_has_reached_no_disk_outlasts_a_crash_and_a_power_loss() {
    let mut site = create_site();
    site.start_with_trip(delay_syncs);
    assert_eq!([false, true].map(|is_power_loss| site.read_mode_after_crash(is_power_loss)), [UNKNOWN_STATE_MODE; 2]);
}

#[test]
fn a_trip_that_has_ended_beside_a_full_disk_does_not_return_after_a_boot() {
    let mut site = create_site();
    site.start_with_trip(|_| {});
    site.set_host_fault(HostFault::WriteErrno, Errno::NOSPC.raw_os_error());
    site.dispatch_setpoints([0.0, 3.0, 0.0], [0.0, 3.0, 0.0]);
    site.stop_node("actuator0", Signal::KILL);
    site.set_host_fault(HostFault::WriteErrno, 0);
    site.change_boot_id();
    site.start_actuator();
    wait_until("the safe mode", || {
        let mode = site.read_held_setpoints()[1];
        assert_ne!(mode, 2.0, "the ended trip has returned");
        mode == 3.0
    });
}

#[test]
fn the_periods_between_two_processes_count_as_misses() {
    let mut site = create_site();
    site.start_actuator();
    site.wait_for_recovery();
    for (signal, is_boot) in [(Signal::KILL, false), (Signal::TERM, false), (Signal::KILL, true)] {
        let stopped_at = Instant::now();
        site.stop_node("actuator0", signal);
        std::thread::sleep(Duration::from_secs(2));
        if is_boot {
            site.change_boot_id();
            site.set_host_fault(
                HostFault::BoottimeOffsetNs,
                500_000_000 - quorumloop_node::read_system_clock().monotonic,
            );
        }
        site.start_actuator();
        let missed_count = site.read_actuator_samples("missed_periods_total")[0];
        // The last update of the file can precede the stop.
        let period_count_max = (stopped_at.elapsed() + Duration::from_secs(1)).as_nanos() as i64 / PERIOD_NS;
        assert!((100.0..=period_count_max as f64).contains(&missed_count), "{signal:?}: missed_count={missed_count}");
    }
}

#[test]
fn a_controller_that_keeps_undeclared_values_is_refused() {
    let site = create_stopped_site(false);
    for (command, exit_status) in [("actuator actuator0", 2), ("check-controller libfollower.so", 1)] {
        let refusal = site.run_command(command, exit_status);
        assert!(
            refusal.contains(r#"keeps values of setpoint "mode""#) && refusal.contains("get_trip_range"),
            "{refusal}"
        );
    }
}

#[test]
fn the_latch_passes_a_higher_trip_but_no_contactor() {
    let mut site = create_stopped_site(true);
    let policy = format!("ride_through = {{ {LATCH_KEYS}, trip_setpoints = ['mode'] }}");
    site.edit_configuration("\noperator_public_key", &format!("\n{policy}\noperator_public_key"));
    NODE_NAMES[1..].iter().for_each(|name| site.start_node(name));
    site.start_actuator();
    site.set_latch();
    for mode in [1.0, 2.0] {
        site.dispatch_setpoints([500.0, mode, 1.0], [0.0, mode, 0.0]);
    }
}

/// The host loses power at the first application after an outage, so `periods` keeps its contents from just before that.
#[test]
#[should_panic(expected = "the node would apply periods again")]
fn stated_limit_an_actuator_node_forgets_the_first_periods_after_an_outage_at_a_power_loss() {
    // After a boot, a node refuses the periods up to 2 s after the saved one.
    const REFUSED_PERIOD_COUNT: i64 = 2_000_000_000 / PERIOD_NS;
    let mut site = create_site();
    site.start_actuator();
    site.wait_for_recovery();
    wait_until("the applied periods are saved", || site.get_path("data/actuator0/periods").exists());
    site.signal_nodes(REPLICA_NAMES, Signal::STOP);
    std::thread::sleep(Duration::from_secs(5));
    // A write that precedes the application then lasts for several polls.
    site.set_host_fault(HostFault::SyncDelayMs, 500);
    let read_applied_count = || site.read_actuator_samples("applied_periods_total")[0];
    let (applied_count, mut saved_period) = (read_applied_count(), super::disk_faults::read_saved_period(&site));
    let resume_period = quorumloop_node::read_system_clock().now / PERIOD_NS;
    site.signal_nodes(REPLICA_NAMES, Signal::CONT);
    wait_until("an application after the outage", || {
        let (period, has_applied) =
            (super::disk_faults::read_saved_period(&site), read_applied_count() > applied_count);
        saved_period = if has_applied { saved_period } else { period };
        has_applied
    });
    assert!(
        saved_period + REFUSED_PERIOD_COUNT >= resume_period,
        "the node would apply periods again: saved_period={saved_period}, resume_period={resume_period}"
    );
}

#[test]
fn an_actuator_node_that_keeps_crashing_degrades_its_site() {
    let mut site = create_site();
    for _ in 0..3 {
        site.start_actuator();
        assert_eq!(site.read_actuator_samples("restart_loop"), [0.0]);
        site.stop_node("actuator0", Signal::KILL);
    }
    // A stall of the host can outlast the 10 s of one report.
    wait_until("the status and the metrics show the restart loop", || {
        site.start_actuator();
        let output = site.create_command("status --json").output().unwrap();
        let status: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        let is_reported =
            status["sites"][0]["has_recurring_misses"] == true && site.read_actuator_samples("restart_loop") == [1.0];
        if !is_reported {
            site.stop_node("actuator0", Signal::KILL);
        }
        is_reported
    });
    wait_until("the report has ended", || site.read_actuator_samples("restart_loop") == [0.0]);
}

#[test]
fn restarts_that_are_an_hour_apart_are_no_restart_loop_after_the_wall_clock_was_set_back() {
    const HOUR_NS: i64 = 3_600_000_000_000;
    let mut site = create_stopped_site(true);
    for hour_index in 0..5 {
        site.set_host_fault(HostFault::BoottimeOffsetNs, hour_index * HOUR_NS);
        site.set_host_fault(HostFault::WallOffsetNs, if hour_index == 0 { 24 } else { hour_index } * HOUR_NS);
        site.start_actuator();
        assert_eq!(site.read_actuator_samples("restart_loop"), [0.0], "hour_index={hour_index}");
        site.stop_node("actuator0", Signal::TERM);
    }
}

#[test]
fn a_stop_saves_the_last_applied_period() {
    let mut site = create_site();
    for _ in 0..3 {
        site.start_actuator();
        wait_until("an application", || {
            site.read_actuator_samples("applied_periods_total").iter().any(|&count| count > 9.0)
        });
        // The node stops after some more applications, and well before its next periodic write.
        let (period, started_at) = (super::disk_faults::read_saved_period(&site), Instant::now());
        while super::disk_faults::read_saved_period(&site) == period && started_at.elapsed().as_secs() < 2 {
            std::thread::sleep(Duration::from_millis(2));
        }
        std::thread::sleep(Duration::from_millis(60));
        site.stop_node("actuator0", Signal::TERM);
        let applications = site.list_applications("data/actuator0 --controller-library libfollower.so");
        let applied_period = applications.last().unwrap()["absolute_period"].as_i64().unwrap();
        let saved_period = super::disk_faults::read_saved_period(&site);
        assert!(saved_period >= applied_period, "saved_period={saved_period}, applied_period={applied_period}");
    }
}

#[test]
fn a_failed_or_slow_disk_raises_the_disk_alarm_of_an_actuator_node() {
    let mut site = create_site();
    site.start_actuator();
    site.wait_for_recovery();
    for (fault, value, expected) in [
        (HostFault::WriteErrno, Errno::IO.raw_os_error(), "data/actuator0/periods: Input/output error"),
        (HostFault::SyncDelayMs, 600_000, "a write has not finished after 1s"),
    ] {
        site.set_host_fault(fault, value);
        site.wait_for_status(expected);
        assert!(site.read_actuator_samples("disk_alarm").contains(&1.0));
        site.set_host_fault(HostFault::WriteErrno, 0);
        site.set_host_fault(HostFault::SyncDelayMs, 0);
        site.wait_for_recovery();
    }
}
