//! The fault `stall` on real threads, which a signal stops at any instruction.

use crate::fixture::{CORE_LOCK, RUN_COMMAND, Workspace};
use crate::lifecycle::find_children;
use rustix::process::{Pid, Signal, kill_process};
use std::time::Duration;

#[test]
fn stalled_workers_break_no_promise_and_service_resumes() {
    let keys = "loop_count = 16\nperiod_us = 10000\ndelay_bound_us = 1250\nworker_count = 3\npolling = 'sleep'";
    let faults = [
        "kind = 'stall', share = 0.3, longest_us = 40000, duration_ms = 1000",
        "kind = 'equivocate', node = 'replica3', withholds_commits = true",
    ];
    let (workspace, _guard) = (Workspace::with_keys(keys, 3000, &faults), CORE_LOCK.write().unwrap());
    workspace.run_binary(RUN_COMMAND, 0);
    let outcome = workspace.read_outcome();
    assert!(outcome.get_count("/missed_count") > 0, "the stalls had no effect: {:#}", outcome.report);
    outcome.expect_service_after(2800, 0..3);
}

/// The signal stops the launcher and all nodes, as a hypervisor does that deschedules the whole machine.
#[test]
#[ignore = "needs root, for real-time priority"]
fn a_run_with_sleeping_workers_says_how_long_its_host_stalled() {
    let (workspace, _guard) = (Workspace::new(6000, &[]), CORE_LOCK.write().unwrap());
    let mut process = workspace.create_command(RUN_COMMAND).spawn().unwrap();
    while process.try_wait().unwrap().is_none() {
        for (signal, duration_ms) in [(Signal::STOP, 300), (Signal::CONT, 1700)] {
            for id in find_children(process.id()).into_iter().chain([process.id()]) {
                _ = kill_process(Pid::from_raw(id as i32).unwrap(), signal);
            }
            std::thread::sleep(Duration::from_millis(duration_ms));
        }
    }
    let outcome = workspace.read_outcome();
    assert!(outcome.get_count("/missed_count") > 0 && outcome.get_count("/host_stalls/longest_us") > 250_000);
    assert_eq!(
        (outcome.get_count("/inconclusive_count"), process.wait().unwrap().code()),
        (0, Some(0)),
        "{:#}",
        outcome.report
    );
}
