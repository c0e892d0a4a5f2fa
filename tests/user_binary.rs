//! Daemons of a user's binary, whose Rust controller fails in every way on command. This file is both the test and,
//! with [`CLI_VARIABLE`] set, that binary.

use quorumloop::{Channel, CommandField, Controller, Description, Input, NoisePlant, Registry, Setpoint, Source, math};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use std::fs;
use std::hint::black_box;
use std::path::Path;
use std::process::{Child, Command, ExitCode, Stdio};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

const CLI_VARIABLE: &str = "QUORUMLOOP_TEST_RUNS_CLI";
const TEST_NAME: &str = "failing_rust_steps_leave_the_other_loops_and_the_nodes_running";
const NODE_NAMES: [&str; 6] = ["actuator0", "sensor0", "replica0", "replica1", "replica2", "replica3"];
/// The command `defect = 1001 + i` gives the cause `CAUSES[i]`. The warm-up never draws such a value.
const CAUSES: [&str; 5] = ["did not return", "did not return", "a call of exit", "SIGSEGV", "user_binary.rs:"];
const RARE_BRANCH: f32 = 1010.0;

/// Takes several timeouts.
fn compute_table() -> f32 {
    (0..2_500_000).map(|index| black_box(math::sin(f64::from(index)))).fold(1.0, |first, _| first)
}

fn recurse(depth: u64) -> u64 {
    let values = black_box(vec![1_u8; 200]);
    if black_box(depth) == u64::MAX { 0 } else { recurse(depth + 1) + u64::from(black_box(&values)[0]) }
}

struct DefectiveController;

impl Controller for DefectiveController {
    type State = u64;

    fn get_description(&self) -> Description {
        Description {
            name: "defective".into(),
            version: 1,
            channels: vec![Channel::new("reading", "")],
            sources: vec![Source::new("sensor", [0])],
            setpoints: vec![Setpoint::new("output", "", 0.0)],
            command_fields: vec![CommandField::new("defect", 0.0..=1e9)],
        }
    }

    fn get_initial_state(&self, _loop_id: u32) -> u64 {
        0
    }

    fn step(&self, state: &mut u64, input: &Input, setpoints: &mut [f32]) {
        static TABLE: LazyLock<f32> = LazyLock::new(compute_table);
        static RARE_TABLE: LazyLock<f32> = LazyLock::new(compute_table);
        // This is 1 in the deployment, so the warm-up must have its period.
        setpoints[0] = *TABLE * (input.period_ns / 10_000_000) as f32 + *state as f32;
        match input.command.map_or(0.0, |command| command[0]) {
            1001.0 => loop {
                tracing::warn!("the solver has not converged");
                (0..100_000).for_each(|index| _ = black_box(index));
            },
            1002.0 => std::thread::scope(|scope| {
                scope.spawn(|| (0..u64::MAX).for_each(|_| *black_box(&mut *state) = 777));
            }),
            1003.0 => std::process::exit(0),
            1004.0 => *state = recurse(0),
            1005.0 => panic!("planted"),
            RARE_BRANCH => setpoints[0] += *RARE_TABLE,
            _ => {}
        }
    }

    fn write_safe_setpoints(&self, declared: &[f32], held: &mut [f32]) {
        if held[0] == 1.0 {
            std::process::abort();
        }
        held.copy_from_slice(declared);
    }
}

fn create_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(arguments.split(' ')).current_dir(directory).env(CLI_VARIABLE, "1");
    command.env("QUORUMLOOP_CONFIG", "quorumloop.toml");
    command
}

fn read_output(directory: &Path, arguments: &str) -> String {
    String::from_utf8_lossy(&create_command(directory, arguments).output().unwrap().stdout).into_owned()
}

#[track_caller]
fn run_command(directory: &Path, arguments: &str) {
    let output = create_command(directory, arguments).output().unwrap();
    assert!(output.status.success(), "{arguments}: {output:?}");
}

#[track_caller]
fn wait_until(subject: &str, mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !is_done() {
        assert!(Instant::now() < deadline, "timeout: {subject}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

fn list_children(pid: Pid) -> Vec<Pid> {
    let tasks = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let text = String::from_iter(tasks.filter_map(|task| fs::read_to_string(task.path().join("children")).ok()));
    text.split_whitespace().filter_map(|id| Pid::from_raw(id.parse().ok()?)).collect()
}

fn is_alive(pid: &Pid) -> bool {
    fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|text| !text.contains(") Z "))
}

/// Inverts the first byte of the ELF note of type 3 from "GNU".
fn change_build_id(mut executable: Vec<u8>) -> Vec<u8> {
    let offset =
        executable.windows(8).position(|bytes| bytes == b"\x03\0\0\0GNU\0").expect("the linker adds a build id");
    executable[offset + 8] ^= 0xff;
    executable
}

struct Node(Child);

impl Drop for Node {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

fn run_test() {
    let temporary = tempfile::tempdir().unwrap();
    let (directory, [high, low]) = (temporary.path(), quorumloop_node::draw_random_bytes().unwrap());
    let [a, b, c, d, sensor, actuator] = [1, 2, 3, 4, 5, 6].map(|host| format!("127.{}.{low}.{host}", high | 1));
    let timing = "--period-us 10000 --delay-bound-us 1250";
    run_command(
        directory,
        &format!("init --replicas {a},{b},{c},{d} --site {sensor},{actuator} --loop-count 7 {timing}"),
    );
    let configuration = fs::read_to_string(directory.join("quorumloop.toml")).unwrap();
    let configuration = (configuration.replace("\naddress", "\npolling = 'sleep'\nworker_count = 1\naddress"))
        .replace("\nrecording_budget_mib", "\nflight_recorder = { continuous = true }\nrecording_budget_mib");
    fs::write(directory.join("quorumloop.toml"), configuration).unwrap();
    let mut nodes = NODE_NAMES.map(|name| {
        let mut command = create_command(directory, &format!("{} {name}", name.trim_end_matches(char::is_numeric)));
        Node(command.stderr(fs::File::create(directory.join(format!("{name}.log"))).unwrap()).spawn().unwrap())
    });
    let fetch_status = || serde_json::from_str::<Value>(&read_output(directory, "status --json")).unwrap();
    // The exit status of `status` also depends on missed deadlines.
    wait_until("all nodes are ready, and all loops are controlled without an alarm", || {
        let status = fetch_status();
        let is_ready = |node: &Value| {
            matches!(node["state"].as_str(), Some("running" | "voting")) && node["warnings"] == json!([])
        };
        let site = &status["sites"][0];
        status["nodes"].as_array().unwrap().iter().all(is_ready)
            && site["controlled_loop_count"] == 7
            && site["alarms"] == json!([])
    });
    let read_log = || fs::read_to_string(directory.join("replica0.log")).unwrap();
    assert!(!read_log().contains("step failed"), "{}", read_log());

    // A rebuilt executable may hold another control law under the same version.
    let rebuilt_path = directory.join("rebuilt");
    fs::write(&rebuilt_path, change_build_id(fs::read(std::env::current_exe().unwrap()).unwrap())).unwrap();
    fs::set_permissions(&rebuilt_path, std::os::unix::fs::PermissionsExt::from_mode(0o700)).unwrap();
    let mut rebuilt = Command::new(rebuilt_path);
    rebuilt
        .args(["replica", "replica3"])
        .current_dir(directory)
        .env(CLI_VARIABLE, "1")
        .env("QUORUMLOOP_CONFIG", "quorumloop.toml");
    for (mut command, is_refused) in [(rebuilt, true), (create_command(directory, "replica replica3"), false)] {
        _ = nodes[5].0.kill().and_then(|()| nodes[5].0.wait());
        nodes[5] = Node(command.stderr(Stdio::null()).spawn().unwrap());
        wait_until("only the same executable votes", || match is_refused {
            true => read_log().contains("its controller differs"),
            false => {
                fetch_status()["nodes"].as_array().unwrap().iter().filter(|node| node["state"] == "voting").count() == 4
            }
        });
    }

    // Killing the processes that execute a replica's steps fails no step.
    list_children(Pid::from_child(&nodes[2].0)).into_iter().for_each(|pid| kill_process(pid, Signal::KILL).unwrap());

    // An aborted step stores no command, so its client gets no confirmation, and is not awaited.
    let has_failed = |loop_id: usize, cause: &str| {
        // A line lists all loops with one cause.
        let names_loop = |line: &str| {
            let loops = line.split_once("WARN step failed on loop").and_then(|(_, rest)| rest.split(':').next());
            loops.is_some_and(|loops| loops.contains(&loop_id.to_string()))
        };
        read_log().lines().any(|line| names_loop(line) && line.contains(cause))
    };
    let dispatch = |loop_id, defect| format!("dispatch --loop {loop_id} defect={defect}");
    let start_client = |loop_id| {
        let mut command = create_command(directory, &dispatch(loop_id, 1000.0 + loop_id as f32));
        Node(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap())
    };
    // Its process must be the first that times out, since only one is kept running.
    wait_until("the rare table is complete", || {
        create_command(directory, &dispatch(6, RARE_BRANCH)).output().unwrap().status.success()
    });
    // The table lasts only as long as its process, which the failures below end.
    run_command(directory, &dispatch(6, 0.0));
    let mut clients = Vec::new();
    for (loop_id, cause) in (1..).zip(CAUSES) {
        clients.push(start_client(loop_id));
        wait_until(cause, || has_failed(loop_id, cause));
    }
    assert!(read_log().contains("the solver has not converged"));
    wait_until("all loops but the one that panics are controlled", || {
        fetch_status()["sites"][0]["controlled_loop_count"] == 6
    });
    assert!(!has_failed(0, ""), "{}", read_log());

    let zygotes = Vec::from_iter(nodes.iter().flat_map(|node| list_children(Pid::from_child(&node.0))));
    let step_processes = Vec::from_iter(zygotes.iter().copied().flat_map(list_children));
    assert!(zygotes.len() == nodes.len() && step_processes.len() >= 4, "{zygotes:?} {step_processes:?}");
    for (index, node) in nodes.iter_mut().enumerate() {
        let signal = if index == NODE_NAMES.len() - 1 { Signal::KILL } else { Signal::TERM };
        kill_process(Pid::from_child(&node.0), signal).unwrap();
        assert_eq!(node.0.wait().unwrap().success(), signal == Signal::TERM, "{}", NODE_NAMES[index]);
    }
    wait_until("no process outlives its node", || !zygotes.iter().chain(&step_processes).any(is_alive));

    let export = read_output(directory, "export data --loops 0");
    let records = export.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    let applied = Vec::from_iter(records.filter(|record| record["type"] == "applied"));
    let is_unaffected = |record: &Value| record["setpoints"][0] == 1.0 && record["epoch"] == applied[0]["epoch"];
    assert!(!applied.is_empty() && applied.iter().all(is_unaffected), "{export}");
}

fn main() -> ExitCode {
    if std::env::var_os(CLI_VARIABLE).is_some() {
        let mut registry = Registry::default();
        registry.register(DefectiveController, NoisePlant::new, &[]).unwrap();
        return quorumloop::run_cli(&registry);
    }
    // As much of the usual harness as name filters need.
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let mut filters = arguments.iter().filter(|text| !text.starts_with('-') && text.parse::<u32>().is_err()).peekable();
    let is_selected = filters.peek().is_none() || filters.any(|filter| TEST_NAME.contains(filter));
    if is_selected && !arguments.iter().any(|argument| argument == "--ignored" || argument == "--list") {
        run_test();
        println!("test {TEST_NAME} ... ok");
    }
    ExitCode::SUCCESS
}
