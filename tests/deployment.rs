//! Deployed nodes as real processes on loopback. These tests assert safety and recovery, not deadlines.

#[cfg(target_arch = "x86_64")]
#[path = "deployment/actuator_restarts.rs"]
mod actuator_restarts;
#[path = "deployment/audit_faults.rs"]
mod audit_faults;
#[path = "deployment/backups.rs"]
mod backups;
#[path = "deployment/changes.rs"]
mod changes;
#[path = "deployment/commands.rs"]
mod commands;
#[path = "deployment/controllers.rs"]
mod controllers;
#[path = "deployment/damaged_files.rs"]
mod damaged_files;
#[path = "deployment/dashboard.rs"]
mod dashboard;
#[path = "deployment/deferred_changes.rs"]
mod deferred_changes;
#[path = "deployment/device_nodes.rs"]
mod device_nodes;
#[path = "deployment/device_pairs.rs"]
mod device_pairs;
#[cfg(target_arch = "x86_64")]
#[path = "deployment/disk_faults.rs"]
mod disk_faults;
#[path = "deployment/dispatch_faults.rs"]
mod dispatch_faults;
#[path = "deployment/dispatch_model.rs"]
mod dispatch_model;
#[path = "deployment/dispatch_proxy.rs"]
mod dispatch_proxy;
#[path = "deployment/dispatch_races.rs"]
mod dispatch_races;
#[path = "deployment/edited_keys.rs"]
mod edited_keys;
#[path = "deployment/failed_replicas.rs"]
mod failed_replicas;
#[path = "deployment/failing_steps.rs"]
mod failing_steps;
#[path = "deployment/fleet.rs"]
mod fleet;
#[path = "deployment/health.rs"]
mod health;
#[path = "deployment/hosts.rs"]
mod hosts;
#[path = "deployment/incidents.rs"]
mod incidents;
#[path = "deployment/json_output.rs"]
mod json_output;
#[path = "deployment/live_changes.rs"]
mod live_changes;
#[path = "deployment/logs.rs"]
mod logs;
#[cfg(target_arch = "x86_64")]
#[path = "deployment/loop_time.rs"]
mod loop_time;
#[path = "deployment/lying_replica.rs"]
mod lying_replica;
#[path = "deployment/member_replacement.rs"]
mod member_replacement;
#[path = "deployment/missing_records.rs"]
mod missing_records;
#[cfg(feature = "modules")]
#[path = "deployment/modules.rs"]
mod modules;
#[path = "deployment/native_limits.rs"]
mod native_limits;
#[path = "deployment/networks.rs"]
mod networks;
#[path = "deployment/operator_keys.rs"]
mod operator_keys;
#[path = "deployment/parameter_edits.rs"]
mod parameter_edits;
#[path = "deployment/parameter_model.rs"]
mod parameter_model;
#[cfg(target_arch = "x86_64")]
#[path = "deployment/parameters.rs"]
mod parameters;
#[path = "deployment/procedures.rs"]
mod procedures;
#[path = "deployment/programs.rs"]
mod programs;
#[path = "deployment/real_devices.rs"]
mod real_devices;
#[path = "deployment/recorded_changes.rs"]
mod recorded_changes;
#[path = "deployment/reloads.rs"]
mod reloads;
#[path = "deployment/removed_sites.rs"]
mod removed_sites;
#[path = "deployment/rival_changes.rs"]
mod rival_changes;
#[cfg(target_arch = "x86_64")]
#[path = "deployment/schedules.rs"]
mod schedules;
#[path = "deployment/shared_shard.rs"]
mod shared_shard;
#[path = "deployment/startable_files.rs"]
mod startable_files;
#[path = "deployment/state_claims.rs"]
mod state_claims;
#[path = "deployment/stopped_changes.rs"]
mod stopped_changes;
#[path = "deployment/stored_state.rs"]
mod stored_state;
#[path = "deployment/telemetry.rs"]
mod telemetry;
#[path = "deployment/throttled_replica.rs"]
mod throttled_replica;
#[path = "deployment/timeline.rs"]
mod timeline;
#[path = "deployment/trip_delivery.rs"]
mod trip_delivery;
#[path = "deployment/trips.rs"]
mod trips;
#[path = "deployment/undone_changes.rs"]
mod undone_changes;
#[path = "deployment/virtual_hosts.rs"]
mod virtual_hosts;
#[cfg(target_arch = "x86_64")]
#[path = "deployment/wall_clock.rs"]
mod wall_clock;

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::path::PathBuf;
use std::process::{Child, Command, Output, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant};

const COMMAND_TIMEOUT: Duration = Duration::from_secs(180);
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const NODE_NAMES: [&str; 6] = ["actuator0", "sensor0", "replica0", "replica1", "replica2", "replica3"];

struct Site {
    directory: tempfile::TempDir,
    /// Three bytes of a loopback address that no other test uses.
    subnet: String,
    _subnet_reservation: UdpSocket,
    processes: BTreeMap<&'static str, Child>,
}

#[track_caller]
fn wait_until(subject: &str, mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !is_done() {
        assert!(Instant::now() < deadline, "timeout: {subject}");
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// After `Signal::STOP`, returns only once every thread has stopped. The main thread takes the signal, and on a loaded host
/// real-time workers go on for periods until it runs.
fn send_signal<'a>(processes: impl IntoIterator<Item = &'a Child>, signal: Signal) {
    let process_ids = Vec::from_iter(processes.into_iter().map(Pid::from_child));
    process_ids.iter().for_each(|&process_id| kill_process(process_id, signal).unwrap());
    for process_id in process_ids.into_iter().filter(|_| signal == Signal::STOP) {
        let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        assert!(waitid(WaitId::Pid(process_id), options).unwrap().unwrap().stopped(), "{process_id} has exited");
    }
}

/// Kills a process that does not end, such as a node that should have refused to start.
fn run_with_timeout(command: &mut Command) -> Output {
    let process = command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let (process_id, (_exit_sender, exit)) = (Pid::from_child(&process), mpsc::channel::<()>());
    std::thread::spawn(move || {
        if exit.recv_timeout(COMMAND_TIMEOUT) == Err(mpsc::RecvTimeoutError::Timeout) {
            _ = kill_process(process_id, Signal::KILL);
        }
    });
    process.wait_with_output().unwrap()
}

impl Site {
    fn create_empty() -> Self {
        let reserve_subnet = |_| {
            let subnet = format!("127.{}.{}", fastrand::u8(1..), fastrand::u8(..));
            UdpSocket::bind(format!("{subnet}.254:7399")).ok().map(|socket| (subnet, socket))
        };
        let (subnet, _subnet_reservation) = (0..100).find_map(reserve_subnet).expect("a loopback subnet is free");
        Self { directory: tempfile::tempdir().unwrap(), subnet, _subnet_reservation, processes: BTreeMap::new() }
    }

    fn new(loop_count: usize) -> Self {
        Self::with_site_count(loop_count, 1)
    }

    /// The sensor and actuator nodes of site `i` are the hosts `5 + 2 * i` and `6 + 2 * i`.
    fn with_site_count(loop_count: usize, site_count: usize) -> Self {
        let site = Self::create_empty();
        let subnet = &site.subnet;
        let sites =
            (0..site_count).map(|index| format!(" --site {subnet}.{},{subnet}.{}", 5 + 2 * index, 6 + 2 * index));
        let hosts = format!("--replicas {subnet}.1,{subnet}.2,{subnet}.3,{subnet}.4{}", String::from_iter(sites));
        site.run_command(&format!("init {hosts} --loop-count {loop_count} --period-us 20000 --delay-bound-us 2500"), 0);
        site.edit_configuration("\naddress", "\npolling = 'sleep'\nworker_count = 1\naddress");
        site.record_continuously();
        site
    }

    /// The tests read what the nodes did from their recordings, also while they run and after they are killed.
    fn record_continuously(&self) {
        self.edit_configuration(
            "\nrecording_budget_mib",
            "\nflight_recorder = { continuous = true }\nrecording_budget_mib",
        );
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Replaces the file atomically, because a node may be reading it.
    fn edit_configuration(&self, old: &str, new: &str) {
        let [path, new_path] = ["quorumloop.toml", "quorumloop.toml.edited"].map(|name| self.get_path(name));
        fs::write(&new_path, fs::read_to_string(&path).unwrap().replace(old, new)).unwrap();
        fs::rename(new_path, path).unwrap();
    }

    /// The controller must be built in.
    fn read_configuration(&self) -> quorumloop::operations::Configuration {
        let mut registry = quorumloop::Registry::default();
        quorumloop_inverter::register_controllers(&mut registry);
        quorumloop::operations::Configuration::read_file(&self.get_path("quorumloop.toml"), &registry).unwrap()
    }

    /// Gives every site the table `parameters`, whose contents are `values`.
    fn set_parameters(&self, values: &str) {
        self.edit_configuration("[[site]]\n", &format!("[[site]]\nparameters = {{ {values} }}\n"));
    }

    /// Lets these loops of every site return at once, and not after 300 s, from the trip that a restart of all nodes causes.
    fn remove_enter_service_delay(&self, loop_names: &[&str]) {
        let format_line =
            |name| format!("loop_parameters.{name} = {{ enter_service_delay_s = 0, enter_service_ramp_s = 1 }}\n");
        self.edit_configuration(
            "[[site]]\n",
            &format!("[[site]]\n{}", String::from_iter(loop_names.iter().map(format_line))),
        );
    }

    /// Writes `NAME.c`, and compiles it to `libNAME.so`.
    fn compile_library(&self, name: &str, source: &str) {
        fs::write(self.get_path(&format!("{name}.c")), source).unwrap();
        let arguments = format!("-O2 -w -ffp-contract=off -shared -fPIC {name}.c -o lib{name}.so -lm -I");
        let mut compiler = Command::new("cc");
        compiler.args(arguments.split(' ')).arg(concat!(env!("CARGO_MANIFEST_DIR"), "/include"));
        assert!(compiler.current_dir(&self.directory).status().unwrap().success());
    }

    fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_quorumloop"));
        command.args(arguments.split(' ')).current_dir(&self.directory).env("QUORUMLOOP_CONFIG", "quorumloop.toml");
        command.env("CACHE_DIRECTORY", self.get_path("cache"));
        command
    }

    /// Returns the standard output, and that followed by the standard error.
    #[track_caller]
    fn run_to_end(&self, arguments: &str, expected_status: i32) -> (String, String) {
        let output = run_with_timeout(&mut self.create_command(arguments));
        let [stdout, stderr] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
        let text = format!("{stdout}{stderr}");
        // A loaded host makes `check` inconclusive. These tests assert safety and recovery, and no deadline.
        let is_inconclusive =
            expected_status == 0 && arguments.starts_with("check ") && stdout.contains("Inconclusive: ");
        assert_eq!(
            output.status.code(),
            Some(if is_inconclusive { 3 } else { expected_status }),
            "{arguments}: {text}"
        );
        (stdout.into_owned(), text)
    }

    /// Returns both output streams, for a search of messages. Notices on standard error come and go, so parse none of it.
    #[track_caller]
    fn run_command(&self, arguments: &str, expected_status: i32) -> String {
        self.run_to_end(arguments, expected_status).1
    }

    #[track_caller]
    fn read_json_output(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run_to_end(arguments, 0).0).unwrap()
    }

    /// Returns the lines of `export ARGUMENTS` whose type is `line_type`. Every line must be valid JSON.
    #[track_caller]
    fn export_lines_of_type(&self, arguments: &str, line_type: &str) -> Vec<Value> {
        let output = self.run_to_end(&format!("export {arguments}"), 0).0;
        let lines = output.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        lines.filter(|line| line["type"] == line_type).collect()
    }

    fn start_node(&mut self, name: &'static str) {
        let log = fs::File::options().create(true).append(true).open(self.get_path(&format!("{name}.log"))).unwrap();
        let arguments = format!("{} {name}", name.trim_end_matches(char::is_numeric));
        self.processes.insert(name, self.create_command(&arguments).stderr(log).spawn().unwrap());
    }

    fn start_nodes(&mut self) {
        NODE_NAMES.into_iter().for_each(|name| self.start_node(name));
        self.wait_for_recovery();
    }

    /// Waits until `status` has no finding but missed deadlines, which any stall of the host causes, and returns its JSON.
    #[track_caller]
    fn wait_for_recovery(&self) -> Value {
        let deadline = Instant::now() + WAIT_TIMEOUT;
        loop {
            let output = run_with_timeout(&mut self.create_command("status --json"));
            let status: Value = serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
            let [nodes, sites] = ["nodes", "sites"].map(|key| status[key].as_array().unwrap());
            let is_ready = |node: &Value| matches!(node["state"].as_str(), Some("running" | "voting"));
            let is_controlled = |site: &Value| site["controlled_loop_count"] == site["loop_count"];
            let has_recovered = nodes.iter().all(|node| is_ready(node) && node["warnings"] == json!([]))
                && sites.iter().all(|site| is_controlled(site) && site["alarms"] == json!([]));
            let is_healthy = has_recovered
                && status["tripped_loops"] == json!([])
                && sites.iter().all(|site| site["has_recurring_misses"] == false);
            assert_eq!(output.status.code(), Some(i32::from(!is_healthy)), "{status}");
            if has_recovered {
                return status;
            }
            assert!(Instant::now() < deadline, "timeout: recovery: {status}");
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    fn stop_node(&mut self, name: &str, signal: Signal) {
        let mut process = self.processes.remove(name).unwrap();
        kill_process(Pid::from_child(&process), signal).unwrap();
        assert_eq!(process.wait().unwrap().success(), signal == Signal::TERM);
    }

    fn reload_nodes(&self) {
        send_signal(self.processes.values(), Signal::HUP);
    }

    fn fetch_node_status(&self, name: &str) -> Value {
        let status: Value =
            serde_json::from_slice(&self.create_command("status --json").output().unwrap().stdout).unwrap();
        status["nodes"].as_array().unwrap().iter().find(|node| node["name"] == name).unwrap().clone()
    }

    /// A quorum can report a result while another node is still starting, and neither answers nor handles signals.
    #[track_caller]
    fn wait_for_answers(&self, names: &[&str]) {
        for name in names {
            wait_until(&format!("{name} answers"), || self.fetch_node_status(name)["version"].is_string());
        }
    }

    fn scrape_metrics(&self, host: u8) -> String {
        let (mut stream, mut response) =
            (TcpStream::connect(format!("{}.{host}:7401", self.subnet)).unwrap(), String::new());
        stream.write_all(b"GET /metrics HTTP/1.1\r\nHost: test\r\n\r\n").unwrap();
        stream.read_to_string(&mut response).unwrap();
        response
    }

    /// Waits until the last log line about `subject` shows that the alarm `is_raised`.
    #[track_caller]
    fn wait_for_alarm(&self, name: &str, subject: &str, is_raised: bool) {
        wait_until(subject, || {
            let log = fs::read_to_string(self.get_path(&format!("{name}.log"))).unwrap();
            log.lines().rfind(|line| line.contains(subject)).is_some_and(|line| !line.contains("cleared: "))
                == is_raised
        });
    }

    #[track_caller]
    fn wait_for_log(&self, name: &str, text: &str) {
        wait_until(text, || fs::read_to_string(self.get_path(&format!("{name}.log"))).unwrap().contains(text));
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        for (name, process) in &mut self.processes {
            if let (true, Ok(Some(status))) = (std::thread::panicking(), process.try_wait()) {
                println!("{name} has ended with {status}");
            }
            _ = process.kill().and_then(|()| process.wait());
        }
        let names = BTreeSet::from_iter(NODE_NAMES.iter().chain(self.processes.keys()));
        for name in names.into_iter().filter(|_| std::thread::panicking()) {
            // A test may have replaced the log by a pipe.
            let path = Some(self.get_path(&format!("{name}.log"))).filter(|path| path.is_file());
            let log = path.and_then(|path| fs::read_to_string(path).ok()).unwrap_or_default();
            log.lines().skip(log.lines().count().saturating_sub(4)).for_each(|line| println!("{name}: {line}"));
        }
    }
}

#[test]
fn a_site_survives_a_rolling_restart_and_a_host_replacement() {
    let mut site = Site::new(3);
    site.start_nodes();
    for name in &NODE_NAMES[2..] {
        site.run_command(&format!("status --safe-to-stop {name} --wait-s 60"), 0);
        site.stop_node(name, Signal::TERM);
        site.start_node(name);
    }
    site.wait_for_recovery();

    // The rolling restart may have raised the same alarm.
    site.wait_for_alarm("actuator0", "redundancy lost without replica2", false);
    site.stop_node("replica2", Signal::KILL);
    assert!(site.run_command("status --safe-to-stop replica1", 1).contains("It is not safe to stop replica1"));
    site.wait_for_alarm("actuator0", "redundancy lost without replica2", true);
    // The alarm starts with the first loop, and the metric counts a loop only at its next application.
    wait_until("replica2 is absent on 3 loops", || {
        site.scrape_metrics(6).contains("absent_loops{node=\"actuator0\",site=\"site0\",replica=\"replica2\"} 3\n")
    });
    site.run_command(&format!("replace replica2 --address {}.7", site.subnet), 0);
    site.reload_nodes();
    site.start_node("replica2");
    // Without replica0, the loops depend on the new host.
    site.run_command("status --safe-to-stop replica0 --wait-s 60", 0);
    site.stop_node("replica0", Signal::TERM);
    wait_until("replica0 is unreachable", || site.fetch_node_status("replica0")["state"] == "unreachable");
    wait_until("replica2 is voting", || site.fetch_node_status("replica2")["state"] == "voting");

    Vec::from_iter(site.processes.keys().copied()).into_iter().for_each(|name| site.stop_node(name, Signal::TERM));
    assert!(site.run_command("check data", 0).contains("violations 0"));
    let lines = site.export_lines_of_type("data --loops 1", "applied").into_iter();
    let votes = lines.filter_map(|mut line| line["votes"].take().as_array().cloned()).flatten();
    let keys: BTreeSet<_> = votes.map(|vote| vote["public_key"].as_str().unwrap().to_owned()).collect();
    let configuration = fs::read_to_string(site.get_path("quorumloop.toml")).unwrap();
    assert!(keys.iter().filter(|&key| configuration.contains(key)).count() >= 3, "{keys:?}");
}

#[test]
fn a_node_with_other_settings_is_refused_with_the_reason() {
    let mut site = Site::new(1);
    site.start_nodes();
    site.stop_node("replica3", Signal::TERM);
    site.edit_configuration("delay_bound_us = 2500", "delay_bound_us = 2400");
    site.reload_nodes();
    site.start_node("replica3");
    site.wait_for_log("replica0", "a restart is needed for delay_bound_us = 2400 (running: 2500)");
    site.wait_for_log("replica0", "refusing replica3: its period_us or delay_bound_us differs");
    site.edit_configuration("delay_bound_us = 2400", "delay_bound_us = 2500");
    wait_until("replica3 is disagreeing", || site.fetch_node_status("replica3")["state"] == "disagreeing");
    assert!(site.run_command("status", 1).contains("its delay_bound_us is 2400, expected 2500"));
}

#[test]
fn a_failing_disk_raises_an_alarm_and_the_replica_keeps_voting() {
    let mut site = Site::new(1);
    // Neither a temporary file nor a segment can be created where these are.
    fs::create_dir_all(site.get_path("data/replica0/checkpoints.new")).unwrap();
    fs::write(site.get_path("data/replica0/recording"), "").unwrap();
    NODE_NAMES.into_iter().for_each(|name| site.start_node(name));
    site.wait_for_log("replica0", "cannot save checkpoints");
    wait_until("replica0 is voting", || site.fetch_node_status("replica0")["state"] == "voting");
    assert!(site.run_command("status", 1).contains("cannot record: cannot write in data/replica0/recording"));
    assert!(site.scrape_metrics(1).contains("quorumloop_disk_alarm{node=\"replica0\",data=\"checkpoints\"} 1\n"));
    fs::remove_dir(site.get_path("data/replica0/checkpoints.new")).unwrap();
    fs::remove_file(site.get_path("data/replica0/recording")).unwrap();
    site.wait_for_recovery();
}

#[test]
fn a_rotated_recording_stays_within_its_budget_and_replays() {
    let mut site = Site::new(16);
    site.edit_configuration("recording_budget_mib = 1024", "recording_budget_mib = 1");
    site.start_nodes();
    let recording = site.get_path("data/sensor0/recording");
    wait_until("the first segments are deleted", || {
        !recording.join("00000001").exists() && recording.join("00000012").exists()
    });
    NODE_NAMES.into_iter().for_each(|name| site.stop_node(name, Signal::TERM));
    let files = recording.read_dir().unwrap().flat_map(|segment| segment.unwrap().path().read_dir().unwrap());
    let size: u64 = files.map(|file| file.unwrap().metadata().unwrap().len()).sum();
    assert!((3 << 18..=1 << 20).contains(&size), "{size}");

    site.run_command("merge data --output-directory merged", 0);
    assert!(site.run_command("check merged", 0).contains("violations 0"));
    let summary = site.run_command("replay merged --loop 2", 0);
    assert!(summary.contains("bit for bit, 0 differ") && !summary.contains(": 0 steps"), "{summary}");

    let paths = ["data/replica0", "data/copy"].map(|name| site.get_path(name));
    assert!(Command::new("cp").arg("-r").args(paths).status().unwrap().success());
    assert!(site.run_command("check data", 2).contains("are copies of one recording"));
}

#[test]
fn each_mistake_at_start_up_gets_one_line() {
    let site = Site::new(1);
    let subnet = &site.subnet;
    let _tcp =
        [format!("{subnet}.1:7400"), format!("{subnet}.2:7401")].map(|address| TcpListener::bind(address).unwrap());
    let _udp = UdpSocket::bind(format!("{subnet}.3:7400")).unwrap();
    for (arguments, expected) in [
        ("replica replica0", ".1:7400 for management: Address already in use"),
        ("replica replica1", ".2:7401 for metrics: Address already in use"),
        ("replica replica2", ".3:7400: Address already in use"),
        ("replica replica3 --key-file keys/replica0.key", "is not the key of replica3"),
        ("replica replica9", "has no node \"replica9\""),
        ("sensor replica3", "use the command `replica`"),
        ("status --config missing.toml", "cannot read missing.toml"),
        ("merge keys --output-directory merged", "holds no data directory with a recording"),
    ] {
        // A supervisor restarts a node only after 75.
        let message = site.run_command(arguments, if expected.ends_with("in use") { 75 } else { 2 });
        assert!(message.contains(expected) && message.lines().count() == 1, "{arguments}: {message}");
    }
}

#[test]
fn preflight_measures_the_peers_that_answer_and_fails_on_the_others() {
    let mut site = Site::new(1);
    site.start_node("replica1");
    site.wait_for_log("replica1", "is running");
    let table = site.run_command("preflight replica0 --wait-s 1 --duration-s 1", 1);
    let find_row = |subject| table.lines().find(|line| line.contains(subject)).unwrap();
    assert!(find_row("link to replica1").contains("round trip") && find_row("link to replica2").contains("no answer"));
}
