//! `replay` lists the conditions that the controller has reported.

use crate::fixture::{Trace, create_registry};
use quorumloop_analysis::replay::{Request, replay_directory};

#[test]
fn a_replay_shows_that_droop_has_deferred_a_command() {
    let trace = Trace::simulate_text(
        "loop_count = 1\nduration_ms = 5000\nperiod_us = 50000\ndelay_bound_us = 1000
        event = [{ at_ms = 100, kind = 'frequency_drop' }]
        command = [{ at_ms = 4000, values = [0, 0, 1] }]",
    );
    let request = Request { loop_id: 0, period: None, csv_path: None };
    let summary = replay_directory(trace.write_directory().path(), &create_registry(), request).unwrap().summary;
    assert_eq!(summary.conditions.len(), 1, "{summary}");
    let expected = "condition in 20 of periods 80 to 99: command deferred: droop holds the active power";
    assert!(summary.to_string().contains(expected), "{summary}");
}
