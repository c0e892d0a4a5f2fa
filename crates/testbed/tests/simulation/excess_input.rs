//! Input that is too old or too much.

use crate::fixture::{NO_FAULT, Run};
use quorumloop_analysis::report::Latency;
use quorumloop_scenario::{ACTUATOR_NODE, get_replica_node};

const COMMANDS: &str = "command = [{ values = [500, 0, 1] }, { at_ms = 2000, values = [-1000, 0, 1] }]";
const FEEDBACK_LINK: &str = "kind = 'link', from = ['actuators'], to = ['sensors']";

#[test]
fn feedback_that_is_delayed_by_8_s_has_the_effect_of_lost_feedback() {
    let simulate = |impairment: &str| {
        let fault = format!("{FEEDBACK_LINK}, {impairment}, at_ms = 1500, duration_ms = 2");
        Run::simulate(&format!("duration_ms = 9600; {COMMANDS}"), &[fault]).expect_no_miss()
    };
    let (delayed, lost) = (simulate("delay_us = 8e6"), simulate("loss = 1"));
    assert_eq!((delayed.count_drops("out_of_range"), lost.count_drops("out_of_range")), (1, 0), "{delayed}");
    let setpoints = delayed.get_setpoints(0);
    assert!(setpoints[&750][0] - setpoints[&4749][0] > 1000.0, "the delayed value must differ from the current one");
    assert!(setpoints == lost.get_setpoints(0));
}

/// The checker compares each frame's feedback with what the actuator applied.
#[test]
fn reordered_and_duplicated_feedback_is_never_used_when_it_is_stale() {
    for jitter_us in [3000, 12_000, 100_000] {
        let fault = format!("{FEEDBACK_LINK}, jitter_us = {jitter_us}, duplicate = 0.5, at_ms = 20");
        let run = Run::simulate("duration_ms = 300; command = [{ values = [1000, 0, 1] }]", &[fault]).expect_no_miss();
        assert_eq!(run.count_drops("out_of_range") > 0, jitter_us > 8000, "{run}");
    }
}

#[test]
fn a_flood_of_votes_takes_little_of_an_actuator_with_one_worker_for_4_shards() {
    let keys = "duration_ms = 100; loop_count = 200; worker_count = 1; shard_count = 4";
    let usual = Run::simulate(keys, NO_FAULT).expect_no_miss().report.latency_us;
    for is_signed in [false, true] {
        let fault = format!("kind = 'vote_flood', node = 'replica3', is_signed = {is_signed}");
        let run = Run::simulate_with_probe(keys, &[fault]).expect_no_miss();
        let flood = run.get_datagrams(get_replica_node(3)).filter(|(delivery, ..)| delivery.recipient == ACTUATOR_NODE);
        assert!(flood.count() > 4 * 50 * 50 && run.count_drops("over_budget") > 0, "{run}");
        assert_eq!(run.count_drops("invalid_signature") == 0, is_signed, "{run}");
        let Latency { p50, max, .. } = run.report.latency_us;
        assert!(p50 < usual.p50 + 100 && max < usual.max + 300, "usual={usual:?}\n{run}");
    }
}

#[test]
fn a_flood_costs_no_deadline_if_another_replica_crashes_after_its_end() {
    for flood in ["kind = 'flood'", "kind = 'flood', rate_per_s = 400e3", "kind = 'vote_flood', rate_per_s = 200e3"] {
        for gap_periods in [4, 15, 25] {
            let flood = format!("{flood}, node = 'replica0', duration_ms = 100");
            let crash = format!("kind = 'crash', node = 'replica1', at_ms = {}", 100 + 2 * gap_periods);
            let run = Run::simulate("duration_ms = 200", &[flood, crash]).expect_no_miss();
            assert!(run.report.dropped.values().sum::<u64>() > 1000, "{run}");
        }
    }
}

/// An actuator node reads a flood in all its idle time, but its ring of records has a fixed size.
#[test]
fn a_flood_of_votes_at_most_doubles_the_records_of_an_actuator() {
    let count_bytes = |faults: &[String]| -> usize {
        let run = Run::simulate("duration_ms = 200; loop_count = 50; shard_count = 1", faults).expect_no_miss();
        run.blocks.iter().filter(|(node, _)| *node == ACTUATOR_NODE).map(|(_, bytes)| bytes.len()).sum()
    };
    let usual_size = count_bytes(&[]);
    for is_signed in [false, true] {
        let size = count_bytes(&[format!("kind = 'vote_flood', node = 'replica3', is_signed = {is_signed}")]);
        assert!(size < 2 * usual_size, "is_signed={is_signed}, size={size}, usual_size={usual_size}");
    }
}
