//! At a load that only just keeps its deadlines beside a liar, a stall of N periods costs at most N + 4.

use crate::fixture::*;
use quorumloop_wire::Period;

const LIES: [&str; 2] = [
    "kind = 'equivocate', node = 'replica3', withholds_commits = true, focus_loop_count = 8",
    "kind = 'false_output', node = 'replica3'",
];
const FURTHER_PERIODS_MAX: Period = 4;
const FIRST_PAUSE_PERIOD: f64 = 10.0;
/// The fraction moves the pauses through the phases of a period, and through those of the checkpoints.
const PAUSE_DISTANCE_PERIODS: f64 = 21.3;
const PAUSE_COUNT: usize = 4;

/// Pauses a correct replica [`PAUSE_COUNT`] times for `pause_periods`, with one worker per node.
#[track_caller]
fn expect_recovery(keys: &str, pause_periods: Period) {
    expect_recovery_beside(&LIES, keys, pause_periods);
}

#[track_caller]
fn expect_recovery_beside(lies: &[&str], keys: &str, pause_periods: Period) {
    let interval = pause_periods as f64 + PAUSE_DISTANCE_PERIODS;
    let get_pause_period = |index: usize| (FIRST_PAUSE_PERIOD + index as f64 * interval) as Period;
    let keys = format!(
        "controller = 'inverter'; delay_bound_us = 200; sensor_delay_us = 400; duration_ms = {}; worker_count = 1; \
         sensor_worker_count = 1; actuator_worker_count = 1; {keys}",
        2 * get_pause_period(PAUSE_COUNT)
    );
    let pause = format!(
        "kind = 'pause', node = 'replica1', at_ms = {}, duration_ms = {}, repeat_ms = {}",
        2.0 * FIRST_PAUSE_PERIOD,
        2 * pause_periods,
        2.0 * interval
    );
    // At this load a hop exceeds the delay bound, so the checker can report a miss as a violation of promise 4.
    let text = format_scenario(&keys, &[lies, &[&pause]].concat());
    let run = Run::simulate_unchecked(&create_registry(), text, false, |_| ());
    let count_further_periods = |index| {
        let periods = get_pause_period(index)..get_pause_period(index + 1);
        run.report.missed_periods.iter().filter(|missed| periods.contains(&missed.period)).count() as Period
            - pause_periods
    };
    let further_counts = Vec::from_iter((0..PAUSE_COUNT).map(count_further_periods));
    let expected = -1..=FURTHER_PERIODS_MAX;
    assert!(further_counts.iter().all(|count| expected.contains(count)), "further_counts={further_counts:?}\n{run}");
    assert!(run.report.violations.iter().all(|violation| violation.promise == 4), "{run}");
    assert_eq!((run.report.epoch_change_count, run.report.is_complete), (0, true), "{run}");
}

#[test]
fn one_large_shard_recovers_from_a_stall_within_4_periods() {
    [3, 8, 20].into_iter().for_each(|periods| expect_recovery("loop_count = 400; shard_size = 512", periods));
}

#[test]
fn several_shards_of_one_worker_recover_from_a_stall_within_4_periods() {
    [3, 20, 30].into_iter().for_each(|periods| expect_recovery("loop_count = 240; shard_size = 60", periods));
}

#[test]
#[should_panic(expected = "further_counts")]
fn known_issue_a_long_stall_beside_random_lies_costs_over_4_further_periods() {
    expect_recovery_beside(&["kind = 'random_lies', node = 'replica3'"], "loop_count = 200; shard_size = 512", 50);
}

/// The worker has time for about three of its four shards.
#[test]
#[should_panic(expected = "a shard starves")]
fn known_issue_the_last_shard_of_an_overloaded_worker_misses_over_50_periods_in_a_row() {
    let keys = "controller = 'inverter'; duration_ms = 160; loop_count = 400; shard_size = 100; host_slowdown = 1.8; \
                worker_count = 1";
    let run = Run::simulate_unchecked(&create_registry(), format_scenario(keys, &LIES), false, |_| ());
    assert!(run.report.consecutive_miss_max <= 50, "a shard starves\n{run}");
}
