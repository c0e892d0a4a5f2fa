//! The fault `stall`, which stops single workers at any point.

use crate::fixture::*;
use quorumloop_analysis::report::MissCause;

const QUIET_LIAR: &str = "kind = 'equivocate', node = 'replica3', withholds_commits = true";

#[test]
fn a_sole_worker_misses_about_its_stalled_share_beside_a_liar() {
    let faults = ["kind = 'stall', node = 'replica0', share = 0.1, duration_ms = 1000", QUIET_LIAR];
    let run =
        Run::simulate("duration_ms = 1100; worker_count = 1", &faults).expect_misses(MissCause::NodeStall, 0..503);
    // The late periods show that the share was injected. How few of them are missed is up to the replicas.
    assert!((40..70).contains(&run.report.late_count) && run.report.missed_count < 60, "{run}");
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

/// It cannot signal the periods of that stall. The checker requires the signals of all other stalls.
#[test]
fn an_actuator_node_that_is_killed_or_paused_in_a_stall_has_stopped_at_its_start() {
    let stall = "kind = 'stall', node = 'actuators', share = 0.5, longest_us = 30000";
    for stop in ["kind = 'restart'", "kind = 'pause', duration_ms = 3000"] {
        // With these seeds, the stop comes 4 and 10 periods after the start of a stall.
        for seed in [3, 4] {
            let keys = format!("duration_ms = 2000; loop_count = 1; worker_count = 1; seed = {seed}");
            let run = Run::simulate(&keys, &[stall, &format!("{stop}, node = 'actuators', at_ms = 140.1")]);
            assert!(run.report.violation_count == 0 && run.report.missed_count > 0, "{run}");
        }
    }
}

#[test]
fn a_stall_outlasts_neither_its_fault_nor_the_scenario() {
    for (fault_duration_ms, last_period) in [(2000, 1000), (9000, 1200)] {
        let keys = format!("share = 0.5, longest_us = 1000000, duration_ms = {fault_duration_ms}");
        let stall = format!("kind = 'stall', node = 'actuators', {keys}");
        let run = Run::simulate("duration_ms = 2400; worker_count = 1; seed = 2", &[stall]);
        assert_eq!(run.report.missed_periods.last().map(|missed| missed.period + 1), Some(last_period), "{run}");
    }
}

/// Every other replica is needed in every period.
#[test]
fn stalls_of_replica_workers_cost_nothing_beside_a_quiet_liar() {
    let stalls = (0..3).map(|replica| format!("kind = 'stall', node = 'replica{replica}', share = 0.02"));
    let faults: Vec<_> = stalls.chain([QUIET_LIAR.into()]).collect();
    let run = Run::simulate("duration_ms = 1500; loop_count = 200; worker_count = 4", &faults).expect_no_miss();
    assert!(run.report.repeat_count > 0, "{run}");
}

/// Most takeovers here are of a standby, which must hold the commands, the failed steps and the certificates too.
#[test]
fn frequent_stalls_leave_both_copies_of_the_state_identical() {
    let keys = "duration_ms = 700; loop_count = 16; worker_count = 3; command = [{ at_ms = 90, values = [900, 0, 1] }]";
    let faults = [
        "kind = 'stall', share = 0.2, longest_us = 2000, duration_ms = 400",
        "kind = 'divergent_sensor', loops = [1, 2, 3]",
        "kind = 'fail_step', failure = 'timeout', node = 'replica1', loops = [4], at_ms = 50, duration_ms = 20",
        "kind = 'pause', node = 'replica1', at_ms = 200, duration_ms = 80",
    ];
    let run = Run::simulate(keys, &faults);
    // The repeats and the late periods show that the stalls were injected. They need not cause a miss.
    assert!(run.report.repeat_count > 0 && run.report.late_count > 0, "{run}");
    let run = match run.report.missed_count {
        0 => run.expect_no_miss(),
        _ => run.expect_misses(MissCause::NodeStall, 0..205),
    };
    run.expect_rejoin(1, 101..140);
}

#[test]
fn a_stall_under_an_actuator_nodes_lock_does_not_stop_its_shard() {
    // A stall hits the lock with about every second seed.
    for seed in 2..20 {
        let keys = format!("duration_ms = 600; loop_count = 64; shard_count = 1; worker_count = 4; seed = {seed}");
        let run = Run::simulate(&keys, &["kind = 'stall', node = 'actuators', share = 0.1"]);
        assert!(run.report.missed_count < 64, "one stalled worker stopped a shard\n{run}");
    }
}

/// Some stalls outlast the substitution, and some end with a kill.
#[test]
fn substitutes_keep_the_promises_through_long_stalls_and_restarts() {
    for seed in 1..4 {
        let keys = format!("duration_ms = 600; loop_count = 24; shard_count = 1; worker_count = 3; seed = {seed}");
        let faults = [
            "kind = 'stall', node = 'actuators', share = 0.3, longest_us = 500",
            "kind = 'stall', node = 'actuators', share = 0.2, longest_us = 50000",
            "kind = 'restart', node = 'actuators', at_ms = 100.5, repeat_ms = 150",
            QUIET_LIAR,
        ];
        assert!(Run::simulate(&keys, &faults).report.applied_count > 24 * 150);
    }
}

/// The observations of every second period are slow, so they are suspended while other workers execute the alternatives.
#[track_caller]
fn check_stalled_alternative(cost_model: &str, (seed, worker_count, step_us, observation_us): (u64, u32, u32, u32)) {
    let faults = [
        "kind = 'divergent_sensor', sources = ['ac']",
        "kind = 'crash', node = 'replica3'",
        "kind = 'stall', node = 'replica0', share = 0.15, longest_us = 8000",
    ];
    let format_load = |ms| format!("{{ extra_step_us = {observation_us}, at_ms = {ms}, duration_ms = 0.15 }}");
    let loads = Vec::from_iter((10..300).step_by(4).map(format_load)).join(", ");
    let keys = format!(
        "seed = {seed}; duration_ms = 300; controller = 'inverter'; loop_count = 1; worker_count = {worker_count}; \
         cost_model = '{cost_model}'; load = [{{ extra_step_us = {step_us} }}, {loads}]"
    );
    Run::simulate(&keys, &faults).expect_no_miss();
}

const STALLED_ALTERNATIVES: [(u64, u32, u32, u32); 2] = [(3, 6, 200, 1000), (4, 3, 300, 1500)];

/// With these seeds and the optimistic costs, a stall begins in the step of the alternative that is then decided.
#[test]
fn a_stalled_step_is_repeated_beside_a_suspended_candidate_of_its_loop() {
    STALLED_ALTERNATIVES.into_iter().for_each(|case| check_stalled_alternative("optimistic", case));
    check_stalled_alternative("measured", STALLED_ALTERNATIVES[0]);
}

#[test]
#[should_panic(expected = "because a correct node was stalled")]
fn known_issue_stalls_of_three_workers_with_slow_candidates_cost_deadlines_beside_a_crash() {
    check_stalled_alternative("measured", STALLED_ALTERNATIVES[1]);
}
