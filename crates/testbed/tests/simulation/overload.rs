//! Past saturation the loops signal their misses, and they recover when the load drops.

use crate::fixture::*;
use quorumloop_engine::Record;
use quorumloop_scenario::ACTUATOR_NODE;

/// The periods that a loop may miss after a slow step or a late hop.
const ASYNCHRONY_PERIODS: i64 = 24;

#[test]
fn the_loops_recover_from_a_load_beyond_their_workers() {
    let liar = ["kind = 'equivocate', node = 'replica3'", "kind = 'false_output', node = 'replica3'"];
    // The 2 workers of a replica have 4,000 us per period, and the 16 steps need 1.2, 4 and 12 times that.
    for (step_us, faults) in [300, 1000, 3000].into_iter().flat_map(|step_us| [(step_us, NO_FAULT), (step_us, &liar)]) {
        let load = format!("load = [{{at_ms=40, duration_ms=200, extra_step_us={step_us}}}]");
        let run = Run::simulate(&format!("duration_ms = 400; loop_count = 16; {load}"), faults);
        let load = run.report.timed_load.unwrap();
        assert!(load.loop_period_count == 1600 && load.missed_count >= 1600 / 6, "{run}");
        assert_eq!(load.missed_count + load.later_missed_count, run.report.missed_count, "{run}");
        assert!(load.recovery_periods <= ASYNCHRONY_PERIODS, "{run}");
        let last_missed_period = run.report.missed_periods.last().unwrap().period;
        assert_eq!(load.recovery_periods, (last_missed_period - 119).max(0), "{run}");
        assert!(load.resumption_periods.is_some_and(|periods| periods <= load.recovery_periods), "{run}");
        let signals = run.get_records(ACTUATOR_NODE).filter_map(|(_, record)| match record {
            Record::Missed { first_period, period_count, .. } if first_period >= run.first_period => Some(period_count),
            _ => None,
        });
        assert_eq!(signals.sum::<i64>() as u64, run.report.missed_count, "{run}");
    }
}

#[test]
fn the_misses_of_an_overload_are_counted_beyond_the_listed_periods() {
    let load = "load = [{at_ms=100, duration_ms=4400, extra_step_us=2500}]";
    let run = Run::simulate(&format!("duration_ms = 4700; {load}"), NO_FAULT);
    let load = run.report.timed_load.unwrap();
    assert!(run.report.missed_periods.len() < 2200 && load.missed_count == 2200, "{run}");
    assert_eq!(load.resumption_periods, None, "{run}");
    assert_eq!(load.later_missed_count, run.report.missed_count - 2200, "{run}");
}

/// Each of the 16 steps starts under the load, and together they take 40 periods.
#[test]
fn steps_that_started_under_a_load_explain_misses_until_they_have_finished() {
    let keys = "duration_ms = 240; loop_count = 16; worker_count = 1; shard_count = 1; \
                load = [{ extra_step_us = 5000, at_ms = 20, duration_ms = 4 }]";
    let run = Run::simulate(keys, NO_FAULT).expect_misses(quorumloop_analysis::report::MissCause::SlowStep, 10..70);
    assert!(run.report.missed_periods.iter().any(|missed| missed.period > 45), "{run}");
}

/// One period is contested, while the correct replicas' hops are slow, as in an overloaded shard, but suffice for ballot 0.
#[track_caller]
fn check_slow_ballot(delay_us: u32, fault: &str, missed_count_max: u64) {
    let replicas = "['replica0', 'replica1', 'replica2']";
    let link = format!("kind = 'link', from = {replicas}, to = {replicas}, delay_us = {delay_us}, at_ms = 20");
    let faults = ["kind = 'divergent_sensor', at_ms = 20, duration_ms = 2", &link, fault];
    let keys = "duration_ms = 100";
    Run::simulate(keys, &faults[1..]).expect_no_miss();
    let run = Run::simulate(keys, &faults);
    assert!(run.report.missed_count <= missed_count_max, "the misses outlast their cause\n{run}");
}

const CRASH: &str = "kind = 'crash', node = 'replica3'";

/// With hops of 600 us, a recovery ballot takes 1.3 periods.
#[test]
fn a_ballot_that_takes_longer_than_a_period_does_not_prolong_an_overload() {
    check_slow_ballot(600, CRASH, 3);
    check_slow_ballot(800, CRASH, 8);
}

/// A ballot that has waited for its predecessor starts too late here.
#[test]
fn slow_ballots_do_not_wait_for_each_other_indefinitely() {
    check_slow_ballot(650, "kind = 'equivocate', node = 'replica3', withholds_commits = true", 5);
}

/// Three rounds then take longer than a period and 3 delay bounds.
#[test]
#[should_panic(expected = "the misses outlast their cause")]
fn known_issue_hops_of_almost_half_a_period_prolong_an_overload() {
    check_slow_ballot(830, CRASH, 8);
}

/// The quick steps of a period take each worker longer than the period. In the order of their loops, the last would wait 73 periods.
#[test]
fn a_backlog_of_quick_steps_starves_no_loop() {
    let keys =
        "duration_ms = 80; loop_count = 200; shard_size = 200; worker_count = 1; load = [{ extra_step_us = 10 }]";
    let run = Run::simulate(keys, NO_FAULT);
    let decisions = (0..4).flat_map(|replica| run.get_decisions(replica));
    let lag_max = decisions.map(|(period, decision)| period + run.first_period - decision.period).max().unwrap();
    assert!(lag_max <= 8, "lag_max={lag_max}\n{run}");
}
