//! How a run shares its machine: signals, other runs, few cores and no privileges.

use crate::fixture::{BINARY, CORE_LOCK, RUN_COMMAND, Workspace, expect_status};
use crate::host_stalls::list_allowed_cores;
use rustix::process::{Pid, Signal, geteuid, kill_process};
use std::io::{BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::PoisonError;
use std::time::{Duration, Instant};

const TIMEOUT: Duration = Duration::from_secs(30);
const NOBODY: u32 = 65534;

/// Dropping it kills the launcher, so that a failed test leaves nothing behind.
struct Launcher(Child);

impl Drop for Launcher {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[track_caller]
fn wait_until(mut condition: impl FnMut() -> bool) {
    let started_at = Instant::now();
    while !condition() {
        assert!(started_at.elapsed() < TIMEOUT, "the condition is still false after {TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// The state and the parent of a process. A zombie has none: it has ended, though nothing may reap it in a container.
fn read_process_state(pid: u32) -> Option<(String, u32)> {
    let statistics = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let mut fields = statistics.rsplit(')').next()?.split_whitespace();
    Some((fields.next().filter(|&state| state != "Z")?.into(), fields.next()?.parse().ok()?))
}

pub fn find_children(parent: u32) -> Vec<u32> {
    let pids = std::fs::read_dir("/proc").unwrap().filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
    pids.filter(|&pid| read_process_state(pid).is_some_and(|state| state.1 == parent)).collect()
}

/// Sends `signal` to a launcher that has paused one node, and returns its exit status once every node has ended.
fn signal_launcher(workspace: &Workspace, signal: Signal) -> Option<i32> {
    let mut command = workspace.create_command(RUN_COMMAND);
    let mut launcher = Launcher(command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap());
    let mut progress = BufReader::new(launcher.0.stderr.take().unwrap()).lines();
    assert!(progress.any(|line| line.unwrap().contains("applied")), "the run ended without progress");
    let nodes = find_children(launcher.0.id());
    assert_eq!(nodes.len(), 6);
    wait_until(|| nodes.iter().any(|&pid| read_process_state(pid).is_some_and(|state| state.0 == "T")));

    kill_process(Pid::from_child(&launcher.0), signal).unwrap();
    wait_until(|| launcher.0.try_wait().unwrap().is_some());
    wait_until(|| nodes.iter().all(|&pid| read_process_state(pid).is_none()));
    launcher.0.wait().unwrap().code()
}

#[test]
fn an_interrupt_ends_every_process_and_reports_the_periods_so_far() {
    let workspace = Workspace::new(600_000, &["kind = 'pause', node = 'replica0'"]);
    let status = signal_launcher(&workspace, Signal::INT);
    let report = workspace.read_json("output/report.json");
    assert_eq!(status, Some(if report["inconclusive_count"] == 0 { 0 } else { 3 }), "{report:#}");
    assert!(report["is_complete"] == false && report["period_count"].as_i64() > Some(50), "{report:#}");
}

#[test]
fn killing_the_launcher_ends_every_process_and_leaves_no_report() {
    let workspace = Workspace::new(600_000, &["kind = 'pause', node = 'replica0'"]);
    assert_eq!(signal_launcher(&workspace, Signal::KILL), None);
    assert!(!workspace.get_path().join("output/report.json").exists());
}

#[test]
fn two_runs_share_a_machine() {
    let workspaces = [(); 2].map(|()| Workspace::new(2000, &[]));
    let outcomes = std::thread::scope(|scope| {
        workspaces
            .each_ref()
            .map(|workspace| scope.spawn(|| workspace.run_scenario()))
            .map(|thread| thread.join().unwrap())
    });
    for outcome in outcomes {
        outcome.expect_service_after(1000, 0..4);
        assert_eq!(outcome.get_count("/dropped/unauthenticated"), 0, "a datagram of the other run arrived");
    }
}

#[test]
fn the_default_run_works_unprivileged_on_two_cores_and_says_how() {
    let (workspace, _guard) = (Workspace::new(0, &[]), CORE_LOCK.read().unwrap_or_else(PoisonError::into_inner));
    // The build directory may be closed to other users. A child copies, so that no thread here holds the file open.
    assert!(Command::new("cp").arg(BINARY).arg(workspace.get_path()).status().unwrap().success());
    std::fs::set_permissions(workspace.get_path(), PermissionsExt::from_mode(0o777)).unwrap();
    let cores: Vec<_> = list_allowed_cores().iter().rev().take(2).map(|core| core.to_string()).collect();

    let mut command = Command::new("taskset");
    command.args(["-c", &cores.join(","), "./quorumloop", "run", "--output-directory", "output"]);
    if geteuid().is_root() {
        command.uid(NOBODY).gid(NOBODY);
    }
    let text = expect_status(command.current_dir(workspace.get_path()).output().unwrap(), 0);
    assert!(text.contains("loops instead of 200") && !text.contains("busy polling"), "{text}");
    assert!(!geteuid().is_root() || text.contains("normal priority"), "{text}");
    let outcome = workspace.read_outcome();
    // On cores that other processes use too, the recording can end early, but the report still covers the whole run.
    if outcome.report["is_recording_truncated"] == true {
        // The last 2 s have 1,000 periods, and an unfinished rejoin counts until the end.
        let get_missed_count = |time_ms| outcome.get_count(&format!("/miss_histogram_ms/{time_ms}"));
        let missed_count: u64 = (8000..10_000).step_by(100).map(get_missed_count).sum();
        assert!(missed_count < 1000 * outcome.get_count("/loop_count"), "{:#}", outcome.report);
        assert!(outcome.get_count("/rejoin_periods_max") < 950, "{:#}", outcome.report);
    } else {
        outcome.expect_service_after(8000, 0..4);
    }
}

#[test]
#[ignore = "needs root, for real-time priority"]
fn a_run_at_real_time_priority_reports_that_policy() {
    let workspace = Workspace::new(1000, &[]);
    let mut command = Command::new("chrt");
    command.args(["--fifo", "1", BINARY]).args(RUN_COMMAND.split(' ')).current_dir(workspace.get_path());
    let text = expect_status(command.output().unwrap(), 0);
    assert!(text.contains("Scheduling: sleep polling, real-time priority"), "{text}");
    workspace.read_outcome().expect_service_after(500, 0..4);
}
