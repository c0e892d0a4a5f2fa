//! The fault `stall` on real threads, which a signal stops at any instruction.

use crate::fixture::{CORE_LOCK, RUN_COMMAND, Workspace};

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
