//! A site with two sensor nodes and two actuator nodes, as separate daemons.

use crate::real_devices::READINGS_FILE;
use crate::trips::UNKNOWN_STATE_OUTPUT;
use crate::virtual_hosts::HostFault;
use crate::{NODE_NAMES, Site, wait_until};
use quorumloop_configuration::management::{Request, send_request};
use quorumloop_inverter::site::channel::BATTERY_ALARMS;
use quorumloop_wire::TripHistory;
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::fs;
use std::time::Duration;

const DEVICE_NAMES: [&str; 4] = ["actuator0", "actuator1", "sensor0", "sensor1"];

impl Site {
    fn create_with_pairs() -> Self {
        let site = Self::create_empty();
        let hosts = "--replicas N.1,N.2,N.3,N.4 --site N.5+N.7,N.6+N.8".replace('N', &site.subnet);
        site.run_command(&format!("init {hosts} --period-us 20000 --delay-bound-us 2500"), 0);
        site.edit_configuration("\naddress", "\npolling = 'sleep'\nworker_count = 1\naddress");
        site.record_continuously();
        site
    }

    fn start_with_pairs() -> Self {
        let mut site = Self::create_with_pairs();
        DEVICE_NAMES.iter().for_each(|name| site.start_real_node(name));
        site.start_replicas();
        site.wait_for_recovery();
        site.dispatch_power("--delay-ms 250", 0);
        site.wait_for_power();
        site
    }

    /// Returns the setpoints of each period that either node has applied. Requires that they agree.
    fn read_equipment_setpoints(&self) -> BTreeMap<i64, String> {
        let mut applications = BTreeMap::new();
        for (_, period, setpoints) in self.read_outputs().into_iter().filter(|output| output.0 == "applied") {
            assert_eq!(*applications.entry(period).or_insert(setpoints.clone()), setpoints, "period {period}");
        }
        applications
    }

    /// Returns the setpoints of the next 25 periods with an application other than that of the unknown state.
    fn wait_for_applications(&self) -> Vec<String> {
        let (last_period, mut setpoints) = (*self.read_equipment_setpoints().keys().last().unwrap(), Vec::new());
        wait_until("25 applications", || {
            setpoints = self.read_equipment_setpoints().split_off(&(last_period + 1)).into_values().collect();
            setpoints.retain(|values| values != UNKNOWN_STATE_OUTPUT);
            setpoints.len() >= 25
        });
        setpoints
    }

    fn count_equipment_misses(&self) -> i64 {
        let periods = Vec::from_iter(self.read_equipment_setpoints().into_keys());
        periods[periods.len() - 1] + 1 - periods[0] - periods.len() as i64
    }

    fn fetch_site_status(&self) -> Value {
        let status: Value =
            serde_json::from_slice(&self.create_command("status --json").output().unwrap().stdout).unwrap();
        status["sites"][0].clone()
    }

    fn scrape_active_power(&self, host: u8) -> Option<f64> {
        let metrics = self.scrape_metrics(host);
        let line =
            metrics.lines().find(|line| line.starts_with("quorumloop_setpoint") && line.contains("active_power"))?;
        Some(line.rsplit(' ').next().unwrap().parse().unwrap())
    }

    fn fetch_missed_count(&self) -> i64 {
        self.fetch_site_status()["missed_count"].as_i64().unwrap()
    }
}

#[test]
fn each_device_node_stops_in_turn_and_only_the_misses_of_the_equipment_count() {
    let mut site = Site::start_with_pairs();
    for (name, partner, signal) in [
        ("actuator0", "actuator1", Signal::TERM),
        ("actuator1", "actuator0", Signal::KILL),
        ("sensor0", "sensor1", Signal::KILL),
        ("sensor1", "sensor0", Signal::TERM),
    ] {
        site.run_command(&format!("status --safe-to-stop {name} --wait-s 60"), 0);
        site.stop_node(name, signal);
        let refusal = site.run_command(&format!("status --safe-to-stop {partner}"), 1);
        assert!(refusal.contains(&format!("{name} does not answer")), "{refusal}");
        wait_until("replica0 is voting", || site.fetch_node_status("replica0")["state"] == "voting");
        assert!(site.wait_for_applications().iter().all(|setpoints| setpoints.split(' ').nth(2) < Some("3")));
        site.start_real_node(name);
    }
    site.wait_for_recovery();
    site.signal_nodes(&["actuator0"], Signal::STOP);
    site.wait_for_applications();
    site.signal_nodes(&["actuator0"], Signal::CONT);
    site.wait_for_applications();
    // Each outage above lasted at least 25 periods.
    assert!(site.fetch_missed_count() < site.count_equipment_misses() + 25);

    let earlier_count = site.count_equipment_misses();
    site.signal_nodes(&DEVICE_NAMES[..2], Signal::STOP);
    std::thread::sleep(std::time::Duration::from_millis(700));
    site.signal_nodes(&DEVICE_NAMES[..2], Signal::CONT);
    site.wait_for_applications();
    assert!(site.count_equipment_misses() >= earlier_count + 30);
    for host in [6, 8] {
        wait_until("the metric has the misses", || {
            let metrics = site.scrape_metrics(host);
            let sample = metrics.lines().find(|line| line.starts_with("quorumloop_missed_periods_total")).unwrap();
            sample.rsplit(' ').next().unwrap().parse::<i64>().unwrap() >= 30
        });
    }
    assert!(site.fetch_missed_count() >= 30);

    site.stop_all_nodes(Signal::TERM);
    assert!(site.run_command("check data", 0).contains("violations 0"));
    assert!(site.run_command("replay data --loop 0", 0).contains("bit for bit, 0 differ"));
}

#[test]
fn misses_count_while_no_replica_runs_and_actuator_nodes_restart_or_stay_down() {
    let mut site = Site::create_with_pairs();
    ["sensor1", "actuator1"].into_iter().for_each(|name| site.start_node(name));
    site.start_nodes();
    site.stop_replicas(Signal::KILL);
    DEVICE_NAMES[..2].iter().for_each(|name| site.stop_node(name, Signal::KILL));
    DEVICE_NAMES[..2].iter().for_each(|name| site.start_node(name));
    wait_until("the new processes count misses", || site.fetch_site_status()["missed_count"].as_i64() >= Some(50));

    site.stop_node("actuator1", Signal::KILL);
    let earlier_count = site.fetch_missed_count();
    wait_until("actuator0 counts misses alone", || site.fetch_missed_count() >= earlier_count + 50);
}

fn assert_returning_node_counts_only_common_downtime(restarts_replicas: bool) {
    let mut site = Site::start_with_pairs();
    site.stop_node("actuator0", Signal::TERM);
    // The 70 misses of a new epoch count 2 s later, so the partner's periods must exceed those too.
    (0..if restarts_replicas { 8 } else { 4 }).for_each(|_| _ = site.wait_for_applications());
    site.stop_node("actuator1", Signal::KILL);
    std::thread::sleep(std::time::Duration::from_millis(500));
    if restarts_replicas {
        site.stop_replicas(Signal::KILL);
        site.start_replicas();
    }
    site.start_real_node("actuator0");
    wait_until("the common downtime counts", || site.fetch_site_status()["missed_count"].as_i64() >= Some(25));
    site.wait_for_applications();
    // The partner has applied at least 100 periods alone.
    let (count, equipment_count) = (site.fetch_missed_count(), site.count_equipment_misses());
    assert!(count < equipment_count + 50, "count={count}, equipment_count={equipment_count}");
}

#[test]
fn a_node_that_returns_after_its_partner_has_stopped_counts_no_period_that_the_partner_has_applied() {
    assert_returning_node_counts_only_common_downtime(false);
}

#[test]
fn restarted_replicas_still_know_when_the_stopped_partner_was_running() {
    assert_returning_node_counts_only_common_downtime(true);
}

#[test]
fn a_trip_that_only_a_dead_actuator_node_has_applied_outlasts_old_replica_disks() {
    let mut site = Site::start_with_pairs();
    let paths = NODE_NAMES[2..].iter().map(|name| site.get_path(&format!("data/{name}/checkpoints")));
    let files = Vec::from_iter(paths.map(|path| (fs::read(&path).unwrap(), path)));
    site.signal_nodes(&["actuator0"], Signal::STOP);
    fs::write(site.get_path("readings.new"), format!("{BATTERY_ALARMS} 1")).unwrap();
    fs::rename(site.get_path("readings.new"), site.get_path(READINGS_FILE)).unwrap();
    wait_until("the trip", || site.read_equipment_setpoints().values().any(|setpoints| setpoints.starts_with("0 0 3")));
    site.stop_replicas(Signal::KILL);
    DEVICE_NAMES[1..].iter().for_each(|name| site.stop_node(name, Signal::KILL));
    files.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    fs::remove_file(site.get_path(READINGS_FILE)).unwrap();

    site.signal_nodes(&["actuator0"], Signal::CONT);
    DEVICE_NAMES[2..].iter().for_each(|name| site.start_real_node(name));
    site.start_replicas();
    let setpoints = site.wait_for_applications();
    assert!(setpoints.iter().all(|setpoints| setpoints.starts_with("0 0 4")), "{setpoints:?}");
}

#[test]
fn an_actuator_node_that_was_down_during_a_trip_learns_it_from_its_partner() {
    let mut site = Site::start_with_pairs();
    let files = site.read_checkpoint_files();
    site.stop_node("actuator1", Signal::TERM);
    site.run_command("trip --all", 0);
    wait_until("the trip", || site.read_equipment_setpoints().values().any(|setpoints| setpoints.starts_with("0 0 3")));
    site.stop_replicas(Signal::KILL);
    files.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    site.start_real_node("actuator1");
    site.start_replicas();
    DEVICE_NAMES[..2].iter().for_each(|name| site.wait_for_alarm(name, "lacks an operator's trip", true));
}

#[test]
fn an_actuator_node_that_was_paused_during_two_trips_learns_the_last_from_its_running_partner() {
    let mut site = Site::start_with_pairs();
    let files = site.read_checkpoint_files();
    site.signal_nodes(&["actuator1"], Signal::STOP);
    ["trip --all", "reset --all", "trip --all"].iter().for_each(|command| _ = site.run_command(command, 0));
    wait_until("the trip", || site.read_equipment_setpoints().values().any(|setpoints| setpoints.starts_with("0 0 3")));
    site.stop_replicas(Signal::KILL);
    files.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    site.start_replicas();
    site.wait_for_alarm("actuator0", "lacks an operator's trip", true);
    site.signal_nodes(&["actuator1"], Signal::CONT);
    site.wait_for_alarm("actuator1", "lacks an operator's trip", true);
}

/// Has any fields, unlike the request that the nodes send.
#[derive(Serialize, Deserialize)]
struct UncheckedTripRequest(Value);

impl Request for UncheckedTripRequest {
    const NAME: &'static str = "trip_report";
    type Response = Value;
}

/// Returns what the actuator node `name` keeps of loop 0. The request has `histories`.
fn fetch_history(site: &Site, name: &str, histories: Value) -> TripHistory {
    let configuration = site.read_configuration();
    let request = UncheckedTripRequest(json!({ "has_news": true, "restore_id": 0, "histories": histories }));
    let node = configuration.get_node_by_name(name).unwrap();
    let mut report = None;
    wait_until("the trip report", || {
        report = send_request(&configuration, node, &request, Duration::from_secs(10)).ok();
        report.is_some()
    });
    TripHistory::from_bits(report.unwrap()["histories"]["0"].as_u64().unwrap_or(0))
}

#[test]
fn a_history_in_an_unsigned_request_does_not_end_a_kept_trip() {
    let mut site = Site::start_with_pairs();
    site.run_command("trip --all", 0);
    wait_until("the kept trip", || fetch_history(&site, "actuator0", json!({})).is_tripped());
    // A quorum or the partner would otherwise bring the trip back.
    site.stop_replicas(Signal::KILL);
    site.stop_node("actuator1", Signal::KILL);
    let tripped = fetch_history(&site, "actuator0", json!({}));
    let reset_bits = tripped.to_bits() & !TripHistory::new(0, true, [0, 0]).to_bits();
    let count_outputs = || site.read_outputs().len();
    fetch_history(&site, "actuator0", json!({ "0": reset_bits }));
    let output_count = count_outputs();
    wait_until("10 more periods", || count_outputs() >= output_count + 10);
    assert_eq!(fetch_history(&site, "actuator0", json!({})), tripped);
}

#[test]
fn a_node_that_returns_after_a_restore_and_a_later_change_stops_neither_node() {
    let mut site = Site::start_with_pairs();
    site.run_command("backup backup", 0);
    site.run_command("trip --all", 0);
    wait_until("the kept trip", || fetch_history(&site, "actuator1", json!({})).is_tripped());
    site.stop_node("actuator1", Signal::TERM);
    site.run_command("restore backup --allow-restart", 1);
    site.stop_replicas(Signal::TERM);
    for name in DEVICE_NAMES.into_iter().filter(|&name| name != "actuator1") {
        site.stop_node(name, Signal::TERM);
        site.start_real_node(name);
    }
    site.start_replicas();
    site.wait_for_applications();
    wait_until("the reset", || site.create_command("reset --all").output().unwrap().status.success());
    let has_start_state = |site: &Site| site.read_configuration().cluster.program.find_start_state(0).is_some();
    assert!(has_start_state(&site));
    site.edit_configuration("loop_count = 1", "loop_count = 1\nparameters = { droop_percent = 4 }");
    site.run_command("apply", 1);
    assert!(!has_start_state(&site));

    let mut expected = TripHistory::default();
    wait_until("the applied reset", || {
        expected = fetch_history(&site, "actuator0", json!({}));
        !expected.is_tripped()
    });
    site.start_real_node("actuator1");
    wait_until("the restored history", || fetch_history(&site, "actuator1", json!({})) == expected);
    assert_eq!(fetch_history(&site, "actuator0", json!({})), expected);
    site.stop_node("actuator0", Signal::TERM);
    site.wait_for_applications();
}

#[test]
fn the_sensor_nodes_follow_a_pair_that_accepts_repeated_period_numbers() {
    let mut site = Site::create_with_pairs();
    site.prepare_virtual_hosts();
    site.set_host_fault(HostFault::WallOffsetNs, 3_600_000_000_000_i64);
    let restarted_names = [&DEVICE_NAMES[..2], &NODE_NAMES[2..]].concat();
    restarted_names.iter().chain(&DEVICE_NAMES[2..]).for_each(|name| site.start_virtual_host(name));
    site.wait_for_recovery();

    restarted_names.iter().for_each(|name| site.stop_node(name, Signal::KILL));
    restarted_names.iter().for_each(|name| fs::remove_dir_all(site.get_path(&format!("data/{name}"))).unwrap());
    site.set_host_fault(HostFault::WallOffsetNs, 0);
    restarted_names.iter().for_each(|name| site.start_virtual_host(name));
    site.wait_for_recovery();
    site.dispatch_power("--delay-ms 250", 0);
    // The inverter's ramp starts from its feedback.
    wait_until("actuator1 applies the power", || site.scrape_active_power(8) > Some(400.0));
}

#[test]
fn a_pair_follows_a_change_of_the_loops_while_it_runs() {
    let mut site = Site::create_with_pairs();
    site.edit_configuration("loop_count = 1", "loops = ['0', '1']");
    ["sensor1", "actuator1"].into_iter().for_each(|name| site.start_node(name));
    site.start_nodes();
    site.edit_configuration("['0', '1']", "['0', '2']");
    site.run_command("apply --allow-removal", 0);
    site.run_command("status --safe-to-stop actuator0 --wait-s 60", 0);
    site.stop_node("actuator0", Signal::TERM);
    wait_until("actuator1 controls both loops", || site.fetch_site_status()["controlled_loop_count"] == 2);
    site.stop_all_nodes(Signal::TERM);
    assert!(site.run_command("check data", 0).contains("violations 0"));
}

#[test]
fn apply_adds_a_second_sensor_and_actuator_node() {
    let mut site = Site::new(1);
    site.start_nodes();
    // Another deployment supplies the keys.
    let hosts = "--site N.5+N.7,N.6+N.8".replace('N', &site.subnet);
    site.run_command(&format!("init other {hosts}"), 0);
    let other_text = fs::read_to_string(site.get_path("other/quorumloop.toml")).unwrap();
    site.edit_configuration("[site.actuator]", "[[site.actuator]]");
    let mut text = fs::read_to_string(site.get_path("quorumloop.toml")).unwrap();
    for name in ["sensor1", "actuator1"] {
        let table = other_text.split("\n\n").find(|table| table.contains(&format!("name = \"{name}\""))).unwrap();
        text += &format!("\n{table}\npolling = 'sleep'\nworker_count = 1\n");
        fs::rename(site.get_path(&format!("other/keys/{name}.key")), site.get_path(&format!("keys/{name}.key")))
            .unwrap();
    }
    fs::write(site.get_path("quorumloop.toml"), text).unwrap();
    let plan = String::from_utf8(site.create_command("apply --defer").output().unwrap().stdout).unwrap();
    assert!(plan.contains("Generation 1") && plan.contains("sensor1") && plan.contains("actuator1"), "{plan}");

    site.stop_all_nodes(Signal::TERM);
    ["sensor1", "actuator1"].into_iter().for_each(|name| site.start_node(name));
    site.start_nodes();
    for name in &NODE_NAMES[..2] {
        site.run_command(&format!("status --safe-to-stop {name} --wait-s 60"), 0);
        site.stop_node(name, Signal::TERM);
    }
    site.dispatch_power("--delay-ms 250", 0);
    wait_until("actuator1 applies power", || site.scrape_active_power(8) > Some(10.0));
}
