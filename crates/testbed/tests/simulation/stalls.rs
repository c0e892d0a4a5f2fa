//! The fault `stall`, which stops single workers at any point.

use crate::fixture::*;
use quorumloop_testbed::report::MissCause;

const QUIET_LIAR: &str = "kind = 'equivocate', node = 'replica3', withholds_commits = true";

#[test]
fn a_sole_worker_misses_about_its_stalled_share_beside_a_liar() {
    let faults = ["kind = 'stall', node = 'replica0', share = 0.1, duration_ms = 1000", QUIET_LIAR];
    let run =
        Run::simulate("duration_ms = 1100; worker_count = 1", &faults).expect_misses(MissCause::NodeStall, 0..503);
    assert!((15..60).contains(&run.report.missed_count), "{run}");
}

#[test]
fn a_process_can_be_killed_and_paused_while_a_worker_is_stalled() {
    let faults = [
        "kind = 'stall', node = 'replica0', share = 0.5",
        "kind = 'restart', node = 'replica0', at_ms = 10.1, repeat_ms = 100",
        "kind = 'pause', node = 'replica0', at_ms = 60.1, duration_ms = 7, repeat_ms = 100",
    ];
    Run::simulate("duration_ms = 600", &faults).expect_no_miss();
}
