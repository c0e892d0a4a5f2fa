//! With the measured costs on a slow host, the misses of 200 inverters beside a liar end soon after their cause.

use crate::fixture::*;
use quorumloop_wire::Period;

const QUIET_LIAR: &str = "kind = 'equivocate', node = 'replica3', withholds_commits = true, focus_loop_count = 8";
const DIVERGENT_PERIOD: &str = "kind = 'divergent_sensor', at_ms = 20, duration_ms = 2";
const LATE_FRAMES: &str =
    "kind = 'link', from = ['sensors'], to = ['replica1'], delay_us = 1000, at_ms = 20, duration_ms = 1";
/// A ballot in every loop takes this worker over a period.
const ONE_SHARD: &str = "worker_count = 1; shard_size = 200";

fn format_pause(period_count: Period) -> String {
    format!("kind = 'pause', node = 'replica0', at_ms = 20.4, duration_ms = {}", 2 * period_count)
}

/// `fault` lasts `period_count` periods. Requires at most `excess_count_max` further periods with a miss in any loop.
#[track_caller]
fn expect_recovery(keys: &str, fault: &str, period_count: Period, excess_count_max: Period) {
    let keys = format!(
        "cost_model = 'measured'; host_slowdown = 1.6; controller = 'inverter'; loop_count = 200; duration_ms = {}; {keys}",
        2 * (period_count + excess_count_max + 25)
    );
    // A miss of a contested period is a violation, because this host is too slow for the delay bound.
    let run = Run::simulate_unchecked(&create_registry(), format_scenario(&keys, &[fault, QUIET_LIAR]), false, |_| ());
    let missed_count = run.report.missed_periods.len() as Period;
    assert!(missed_count <= period_count + excess_count_max, "{missed_count} periods have misses\n{run}");
    assert!(run.report.violations.iter().all(|violation| violation.promise == 4), "{run}");
    assert_eq!((run.report.epoch_change_count, run.report.is_complete), (0, true), "{run}");
}

#[test]
fn two_or_four_workers_miss_at_most_4_further_periods() {
    for keys in ["worker_count = 2; shard_size = 100", "worker_count = 4"] {
        [DIVERGENT_PERIOD, LATE_FRAMES].into_iter().for_each(|fault| expect_recovery(keys, fault, 1, 4));
        [1, 3, 10].into_iter().for_each(|count| expect_recovery(keys, &format_pause(count), count, 4));
    }
}

/// If all late loops start a ballot in each period, only a long ballot ends the misses.
#[test]
fn a_contested_period_does_not_sustain_an_overload_of_one_worker() {
    expect_recovery(ONE_SHARD, DIVERGENT_PERIOD, 1, 8);
}

/// The checker allows 24 periods after a delay.
#[test]
fn late_frames_do_not_sustain_an_overload_of_one_worker() {
    expect_recovery(ONE_SHARD, LATE_FRAMES, 1, 24);
}

#[test]
#[should_panic(expected = "periods have misses")]
fn known_issue_one_slow_worker_misses_over_4_periods_after_a_stall() {
    expect_recovery(ONE_SHARD, &format_pause(10), 10, 4);
}

/// Nodes accept a shard of this size.
#[test]
#[should_panic(expected = "overload")]
fn known_issue_ballots_in_128_loops_of_one_shard_miss_deadlines() {
    let keys = "cost_model = 'measured'; duration_ms = 20; loop_count = 128; shard_size = 128; shard_count = 1";
    Run::simulate(keys, &["kind = 'divergent_sensor'", QUIET_LIAR]).expect_no_miss();
}
