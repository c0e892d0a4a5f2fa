//! Operator commands on real processes: what exit status 0 promises, and how several commands combine.

use super::{NODE_NAMES, Site, send_signal, wait_until};
use quorumloop_node::CheckpointFile;
use quorumloop_wire::Certificate;
use rustix::process::Signal;
use serde_json::Value;
use std::fs;
use std::process::Stdio;

pub(crate) const RUN: u32 = 1;
pub(crate) const TRIP: u32 = 3;

pub(crate) fn format_dispatch(options: &str, power_kw: i32, mode: u32) -> String {
    format!("dispatch {options} active_power_kw={power_kw} reactive_power_kvar=0 mode={mode}")
}

/// Returns the number at the end of a successful `dispatch`'s output.
pub(crate) fn parse_effect_period(output: &str) -> i64 {
    output.trim_end().trim_end_matches('.').rsplit(' ').next().unwrap().parse().unwrap()
}

impl Site {
    /// Signals all replicas before it waits for any.
    pub(crate) fn stop_replicas(&mut self, signal: Signal) {
        let mut processes = NODE_NAMES[2..].iter().filter_map(|name| self.processes.remove(name)).collect::<Vec<_>>();
        send_signal(&processes, signal);
        processes.iter_mut().for_each(|process| _ = process.wait().unwrap());
    }

    pub(crate) fn start_replicas(&mut self) {
        NODE_NAMES[2..].iter().for_each(|name| self.start_node(name));
    }

    pub(crate) fn fetch_commands(&self) -> Value {
        let output = self.create_command("status --json").output().unwrap();
        serde_json::from_slice::<Value>(&output.stdout).unwrap()["commands"].take()
    }

    /// Returns the period of the certificate of loop 0 on a replica's disk.
    pub(crate) fn read_saved_period(&self, name: &str) -> i64 {
        let configuration = fs::read_to_string(self.get_path("quorumloop.toml")).unwrap();
        let digits = &configuration.split_once("cluster_id = \"").unwrap().1[..32];
        let cluster_id = u128::from_str_radix(digits, 16).unwrap().to_be_bytes();
        let bytes = fs::read(self.get_path(&format!("data/{name}/checkpoints"))).unwrap();
        let file = CheckpointFile::decode(&bytes, &cluster_id).unwrap();
        Certificate::parse(file.find_certificate(0).unwrap()).unwrap().checkpoint.period
    }

    /// Returns the applications of loop 0 in the actuator node's recording.
    fn read_applications(&self) -> Vec<Value> {
        self.export_lines_of_type("data/actuator0 --loops 0", "applied")
    }

    /// Waits for the first application in an epoch after `period`, and returns its mode.
    fn wait_for_new_epoch(&self, period: i64) -> f64 {
        let mut first = None;
        wait_until("an application in a new epoch", || {
            first = self.read_applications().into_iter().rfind(|line| line["epoch"].as_i64() > Some(period));
            first.is_some()
        });
        first.unwrap()["setpoints"][2].as_f64().unwrap()
    }
}

#[test]
fn a_confirmed_command_survives_the_loss_of_all_replicas_and_of_one_disk() {
    let mut site = Site::new(3);
    site.start_nodes();
    assert_eq!(site.fetch_commands()[0]["state"], "none");
    let output = site.run_command(&format_dispatch("--site site0", 300, RUN), 0);
    site.stop_replicas(Signal::KILL);
    assert!(output.contains("took effect on loops 0 to 2 in period"), "{output}");
    fs::remove_dir_all(site.get_path("data/replica1")).unwrap();
    site.start_replicas();

    // Without a command the inverter would stand by.
    let effect_period = parse_effect_period(&output);
    wait_until("run mode in a new epoch", || site.wait_for_new_epoch(effect_period) == f64::from(RUN));
    wait_until("the command is saved", || site.fetch_commands()[0]["is_saved"] == true);
    site.wait_for_recovery();
    let status = site.fetch_status_text();
    assert_eq!(status.matches("active_power_kw=300 reactive_power_kvar=0 mode=run").count(), 3, "{status}");
}

#[test]
fn a_command_that_is_in_force_but_not_saved_says_so() {
    let mut site = Site::new(1);
    site.start_nodes();
    // A directory in the way of the temporary file makes each write fail.
    let obstacles = ["replica0", "replica1"].map(|name| site.get_path(&format!("data/{name}/checkpoints.new")));
    obstacles.iter().for_each(|path| wait_until("no write is in progress", || fs::create_dir(path).is_ok()));
    let output = site.run_command(&format_dispatch("--loop 0", 300, RUN), 1);
    assert!(output.contains("is in force since period") && output.contains("but is not saved"), "{output}");
    assert!(output.contains("replica1 has not saved it") && !output.contains("replica2"), "{output}");
    let command = site.fetch_commands()[0].take();
    assert!(command["state"] == "in_force" && command["is_saved"] == false, "{command}");

    fs::remove_dir(&obstacles[0]).unwrap();
    wait_until("the command is saved", || site.fetch_commands()[0]["is_saved"] == true);
}

#[test]
fn a_pending_trip_outlasts_the_highest_sequence_number_a_later_command_and_a_restart() {
    let mut site = Site::new(1);
    site.start_nodes();
    site.run_command(&format_dispatch(&format!("--all --sequence {}", u64::MAX), 100, RUN), 0);
    let trip = site.create_command(&format_dispatch("--all --delay-ms 6000", 0, TRIP)).stdout(Stdio::piped()).spawn();
    wait_until("the trip is pending", || site.fetch_commands()[0]["pending"][0].is_object());
    let run_period = parse_effect_period(&site.run_command(&format_dispatch("--all", 200, RUN), 0));
    site.stop_replicas(Signal::KILL);
    site.start_replicas();

    let trip = trip.unwrap().wait_with_output().unwrap();
    assert!(trip.status.success());
    assert!(parse_effect_period(&String::from_utf8_lossy(&trip.stdout)) > run_period);
    assert_eq!(site.fetch_commands()[0]["values"][2][1], f64::from(TRIP));
    wait_until("the trip is applied", || site.read_applications().last().unwrap()["setpoints"][2] == f64::from(TRIP));
}

#[test]
fn a_loop_stands_by_before_its_first_command_and_after_its_expiry() {
    let mut site = Site::new(1);
    site.start_nodes();
    let has_recording = || site.create_command("export data/actuator0 --loops 0").output().unwrap().status.success();
    wait_until("the actuator node has recorded an application", has_recording);
    wait_until("5 applications", || site.read_applications().len() >= 5);
    let output = site.run_command(&format_dispatch("--all --duration-ms 2000", -300, RUN), 0);
    let get_period = |line: &Value| line["absolute_period"].as_i64().unwrap();
    let is_running = |line: &Value| line["setpoints"][2] == f64::from(RUN);
    wait_until("standby after run mode", || {
        site.read_applications().iter().skip_while(|line| !is_running(line)).filter(|line| !is_running(line)).count()
            >= 5
    });
    let (effect_period, mut running_count) = (parse_effect_period(&output), 0);
    for line in site.read_applications() {
        let power_kw = line["setpoints"][0].as_f64().unwrap();
        if is_running(&line) {
            // After a miss, the setpoint leads the inverter's lag by up to 20 kW.
            let power_min_kw = if get_period(&line) == effect_period + running_count { -310.0 } else { -320.0 };
            assert!(get_period(&line) >= effect_period && (power_min_kw..10.0).contains(&power_kw), "{line}");
            running_count += 1;
        } else {
            let is_starting = running_count == 0 && line["setpoints"] == serde_json::json!([0.0, 0.0, 4.0, 99.0]);
            assert!((is_starting || line["setpoints"][2] == 0.0) && power_kw == 0.0, "{line}");
        }
    }
    NODE_NAMES.iter().for_each(|name| site.stop_node(name, Signal::TERM));
    assert!(site.run_command("check data", 0).contains("violations 0"));
}

#[test]
fn sigterm_on_all_replicas_saves_the_last_applied_slot() {
    let mut site = Site::new(1);
    site.start_nodes();
    // `export` refuses a recording with only a few periods after the first application, and leaves those out.
    let is_exportable = || site.create_command("export data/actuator0").output().unwrap().status.success();
    wait_until("the export has 8 applications", || is_exportable() && site.read_applications().len() >= 8);
    site.stop_replicas(Signal::TERM);
    site.stop_node("actuator0", Signal::TERM);
    let last_period = site.read_applications().last().unwrap()["absolute_period"].as_i64().unwrap();
    let saved_periods = NODE_NAMES[2..].iter().map(|name| site.read_saved_period(name)).collect::<Vec<_>>();
    assert!(
        saved_periods.iter().filter(|&&period| period >= last_period).count() >= 2,
        "{saved_periods:?} {last_period}"
    );
}

#[test]
fn commands_in_parallel_all_succeed_with_one_replica_frozen() {
    let mut site = Site::new(24);
    site.start_nodes();
    site.signal_nodes(&["replica0"], Signal::STOP);
    let start_dispatch = |loop_id| {
        let arguments = format_dispatch(&format!("--loop site0/{loop_id} --delay-ms 0"), loop_id, RUN);
        site.create_command(&arguments).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap()
    };
    for process in (0..24).map(start_dispatch).collect::<Vec<_>>() {
        let output = process.wait_with_output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }
    let commands = site.fetch_commands();
    for loop_id in 0..24 {
        assert_eq!(commands[loop_id]["values"][0][1], loop_id as f64, "{commands}");
    }
}
