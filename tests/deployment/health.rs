//! What the log, `status` and the metrics show of devices, clocks and reloads.

use crate::real_devices::{self, OUTPUTS_FILE, READINGS_FILE, RESET_FILE};
use crate::{NODE_NAMES, Site, wait_until};
use quorumloop_inverter::site::channel::{AMBIENT_TEMPERATURE, FREQUENCY, GRID_VOLTAGE};
use rustix::process::Signal;
use std::fs;
use std::net::UdpSocket;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

const SAFE_SETPOINTS: &str = "0 0 0 100";

impl Site {
    pub(crate) fn start_real_node(&mut self, name: &'static str) {
        self.processes.insert(name, real_devices::spawn_node(self.directory.path(), name));
    }

    pub(crate) fn signal_nodes(&self, names: &[&str], signal: Signal) {
        crate::send_signal(names.iter().map(|name| &self.processes[name]), signal);
    }

    pub(crate) fn fetch_status_text(&self) -> String {
        String::from_utf8(self.create_command("status").output().unwrap().stdout).unwrap()
    }

    /// Returns the first output that has `expected`.
    #[track_caller]
    pub(crate) fn wait_for_status(&self, expected: &str) -> String {
        let mut text = String::new();
        wait_until(expected, || {
            text = self.fetch_status_text();
            text.contains(expected)
        });
        text
    }

    /// The outcome, the period and the setpoints of each call to the real actuator's device.
    pub(crate) fn read_outputs(&self) -> Vec<(String, i64, String)> {
        let text = fs::read_to_string(self.get_path(OUTPUTS_FILE)).unwrap_or_default();
        let parse_line = |line: &str| {
            let words: Vec<_> = line.trim_end().splitn(3, ' ').collect();
            (words[0].into(), words[1].parse().unwrap(), words[2].into())
        };
        text.split_inclusive('\n').filter(|line| line.ends_with('\n')).map(parse_line).collect()
    }

    #[track_caller]
    pub(crate) fn wait_for_power(&self) {
        wait_until("the actuator applies power", || {
            self.read_outputs()
                .pop()
                .is_some_and(|(outcome, _, setpoints)| outcome == "applied" && !setpoints.starts_with("0 "))
        });
    }

    pub(crate) fn dispatch_power(&self, options: &str, expected_status: i32) -> String {
        let values = "active_power_kw=500 reactive_power_kvar=0 mode=1";
        self.run_command(&format!("dispatch --loop 0 {options} {values}"), expected_status)
    }
}

#[test]
fn real_devices_refuse_simulated_ones_report_their_faults_and_stop_safely() {
    let mut site = Site::new(1);
    let policy = "ride_through = { hold_until_miss = 5, ramp_until_miss = 10, latch_at_miss = 40 }";
    site.edit_configuration("\noperator_public_key", &format!("\n{policy}\noperator_public_key"));
    site.start_nodes();
    assert!(site.fetch_status_text().contains("All devices are simulated."));
    site.dispatch_power("--key-file keys/operator.key", 0);

    // The replicas have recent simulated readings when the real actuator starts.
    site.stop_node("actuator0", Signal::KILL);
    site.start_real_node("actuator0");
    site.wait_for_log("actuator0", "refusing sensor0: one of the two nodes is simulated");
    site.wait_for_log("sensor0", "refusing actuator0: one of the two nodes is simulated");
    let status = site.wait_for_status("it is real and refuses the simulated sensor0");
    assert!(status.contains("Degraded") && status.contains("Simulated: sensor0."), "{status}");
    assert!(site.scrape_metrics(5).contains("quorumloop_simulated{node=\"sensor0\",site=\"site0\"} 1\n"));
    wait_until("6 outputs", || site.read_outputs().len() > 5);
    let outputs = site.read_outputs();
    assert!(
        outputs.iter().all(|output| output.0 == "missed" && output.2 == crate::trips::UNKNOWN_STATE_OUTPUT),
        "{outputs:?}"
    );

    site.stop_node("sensor0", Signal::KILL);
    site.start_real_node("sensor0");
    site.wait_for_power();

    // The inverter does not use the ambient temperature, and 5 Hz is implausible.
    let readings = format!("{AMBIENT_TEMPERATURE} NaN\n{GRID_VOLTAGE} NaN\n{FREQUENCY} 5\n");
    quorumloop_node::write_atomically(&site.get_path(READINGS_FILE), readings.as_bytes()).unwrap();
    let alarm = "stale input on loop 0: no valid reading of frequency, grid_voltage\n";
    site.wait_for_log("replica2", alarm);
    assert!(site.wait_for_status(&format!("site0  {alarm}")).contains("Degraded"));
    assert!(site.scrape_metrics(1).contains("stale_loops{node=\"replica0\",site=\"site0\",channel=\"frequency\"} 1\n"));
    fs::remove_file(site.get_path(READINGS_FILE)).unwrap();
    site.wait_for_recovery();

    // Two replicas cannot decide, so the actuator latches.
    site.signal_nodes(&["replica0", "replica1"], Signal::STOP);
    site.wait_for_log("actuator0", "latched on loop 0");
    site.signal_nodes(&["replica0", "replica1"], Signal::CONT);
    let status = site.wait_for_status("Degraded: 4 of 4 replicas are voting");
    assert!(status.contains("latched on loop 0"), "{status}");
    assert!(site.scrape_metrics(6).contains("site=\"site0\",alarm=\"latched\",severity=\"critical\"} 1\n"));
    fs::write(site.get_path(RESET_FILE), "").unwrap();
    site.wait_for_power();
    site.wait_for_alarm("actuator0", "latched on loop 0", false);

    // The policy would hold the power through the first misses.
    site.stop_node("actuator0", Signal::TERM);
    let outputs = site.read_outputs();
    assert!(outputs.is_sorted_by(|earlier, later| earlier.1 < later.1));
    let (outcome, _, setpoints) = outputs.last().unwrap();
    assert_eq!((&**outcome, &**setpoints), ("missed", SAFE_SETPOINTS));
}

#[test]
fn a_reload_applies_a_new_operator_key_and_names_each_setting_that_needs_a_restart() {
    let (mut site, other_site) = (Site::new(1), Site::new(1));
    site.start_nodes();
    let read_key_line = |site: &Site| {
        let text = fs::read_to_string(site.get_path("quorumloop.toml")).unwrap();
        text.lines().find(|line| line.starts_with("operator_public_key")).unwrap().to_owned()
    };
    fs::copy(site.get_path("quorumloop.toml"), site.get_path("old.toml")).unwrap();
    let other_settings = "ride_through = {}\ncandidate_limit = 4\nearly_votes = false";
    site.edit_configuration(&read_key_line(&site), &format!("{}\n{other_settings}", read_key_line(&other_site)));
    site.edit_configuration("name = \"sensor0\"", "name = \"sensor0\"\ncores = [0]");
    let status = site.run_command("status", 1);
    assert!(
        status.contains("its operator_public_key is ") && status.contains("its candidate_limit is 8, expected 4"),
        "{status}"
    );

    site.reload_nodes();
    for name in &NODE_NAMES[2..] {
        site.wait_for_log(name, "a restart is needed for candidate_limit = 4 (running: 8)\n");
    }
    site.wait_for_log("sensor0", "a restart is needed for cores = [0] (running: unset)\n");
    site.wait_for_log("actuator0", "ride_through.latch_at_miss = 500 (running: unset)");
    assert!(!fs::read_to_string(site.get_path("actuator0.log")).unwrap().contains("reloaded"));
    assert!(site.scrape_metrics(6).contains("alarm=\"reload_incomplete\",severity=\"warning\"} 1\n"));
    let status = site.run_command("status", 1);
    assert!(
        !status.contains("operator_public_key")
            && status.contains("its ride_through.hold_until_miss is unset, expected 25"),
        "{status}"
    );

    assert!(site.dispatch_power("--config old.toml", 1).contains("the signature does not verify"));
    site.dispatch_power(&format!("--key-file {}", other_site.get_path("keys/operator.key").display()), 0);
    // The pending settings do not block the rolling restart that applies them.
    site.run_command("status --safe-to-stop replica0 --wait-s 60", 0);

    site.edit_configuration(other_settings, "");
    site.edit_configuration("\ncores = [0]", "");
    site.reload_nodes();
    site.wait_for_log("actuator0", "reloaded quorumloop.toml");
    site.wait_for_recovery();
}

/// Answers the probes to the first replica port of `host` with a clock that is `offset_ns` ahead.
fn start_clock_responder(host: String, offset_ns: Arc<AtomicI64>) {
    let socket = UdpSocket::bind((host, 7401)).unwrap();
    std::thread::spawn(move || {
        let mut probe = [0; 2048];
        while let Ok((size, sender)) = socket.recv_from(&mut probe) {
            let time = quorumloop_node::read_system_clock().now + offset_ns.load(Relaxed);
            probe[..8].copy_from_slice(b"QLPROBE!");
            probe[16..24].copy_from_slice(&time.to_le_bytes());
            _ = socket.send_to(&probe[..size], sender);
        }
    });
}

#[test]
fn a_clock_that_differs_from_two_replicas_raises_an_alarm() {
    let mut site = Site::new(1);
    // The responders keep their ports until the process ends, so no later test may get this subnet.
    std::mem::forget(site._subnet_reservation.try_clone().unwrap());
    let offsets = [1, 2, 3, 4].map(|host| {
        let offset_ns = Arc::new(AtomicI64::new(if host == 1 { 1_000_000_000 } else { 0 }));
        start_clock_responder(format!("{}.{host}", site.subnet), offset_ns.clone());
        offset_ns
    });
    site.start_node("sensor0");
    site.wait_for_log("sensor0", "is running");
    let format_alarm = |value| format!("alarm=\"clock_unsynchronized\",severity=\"critical\"}} {value}\n");
    wait_until("an offset is measured", || site.scrape_metrics(5).contains("quorumloop_clock_offset_seconds{"));
    assert!(site.scrape_metrics(5).contains(&format_alarm(0)));

    // That is within the delay bound of 2.5 ms, but leaves a hop too little of it.
    offsets.iter().for_each(|offset_ns| offset_ns.store(2_000_000, Relaxed));
    site.wait_for_alarm("sensor0", "clock is not synchronized", true);
    assert!(site.wait_for_status("clock is not synchronized: it is ").contains(" us behind replica"));
    assert!(site.scrape_metrics(5).contains(&format_alarm(1)));
    offsets.iter().for_each(|offset_ns| offset_ns.store(0, Relaxed));
    site.wait_for_alarm("sensor0", "clock is not synchronized", false);
}

#[test]
fn the_file_of_a_replacements_host_approves_its_stop_only_beside_three_members() {
    let mut site = Site::install_hosts(1);
    site.add_replica("replica4", 7);
    site.remove_replica("replica0");
    site.install_replica("replica4", "");
    fs::copy(site.get_path("quorumloop.toml"), site.get_path("installed.toml")).unwrap();
    site.run_command("apply", 0);
    let command = "status -c installed.toml --safe-to-stop replica4";
    site.run_command(&format!("{command} --wait-s 60"), 0);
    site.stop_node("replica1", Signal::KILL);
    assert!(site.run_command(command, 1).contains("not safe to stop replica4: replica1 "));
}

#[test]
fn a_hosts_earlier_file_hides_neither_a_deferred_change_nor_the_commands_of_an_added_loop() {
    let site = Site::install_hosts(1);
    fs::copy(site.get_path("quorumloop.toml"), site.get_path("earlier.toml")).unwrap();
    site.apply_live("loop_count = 1", "loop_count = 2", "");
    wait_until("a trip of the added loop", || site.create_command("trip --loop 1").output().unwrap().status.success());
    wait_until("its entry", || site.run_command("audit --json -c earlier.toml", 0).contains("site0/1"));

    site.edit_configuration("period_us = 20000", "period_us = 40000");
    site.run_command("apply --defer", 0);
    wait_until("the deferred generation is the hazard", || {
        site.run_command("status -c earlier.toml --safe-to-stop replica0", 1).contains("would start with generation 2")
    });
}
