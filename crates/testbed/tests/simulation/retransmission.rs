//! Within the period, a shard recovers from votes that were late or lost.

use crate::fixture::*;
use quorumloop_wire::Body;
use std::collections::BTreeSet;

/// With one replica down, `link_keys` affect the votes that replica 1 sends in one period. Returns the loops for
/// which replica 0 sent a `FETCH`.
fn find_fetching_loops(link_keys: &str) -> Vec<u32> {
    let link = format!("kind = 'link', from = ['replica1'], to = ['replica0', 'replica2'], at_ms = 20, {link_keys}");
    let keys = "duration_ms = 40; loop_count = 40; shard_count = 1";
    let run = Run::simulate_with_probe(keys, &["kind = 'crash', node = 'replica3'", &link]).expect_no_miss();
    let fetches = run
        .get_messages(0)
        .filter(|(delivery, message)| delivery.arrived_at > 0 && matches!(message.body, Body::Fetch(_)));
    Vec::from_iter(fetches.map(|(_, message)| message.loop_id).collect::<BTreeSet<_>>())
}

#[test]
fn requests_for_votes_that_are_merely_late_cost_no_deadline() {
    assert_eq!(find_fetching_loops("duration_ms = 1, delay_us = 600"), Vec::from_iter(0..40));
}

#[test]
fn every_loop_recovers_a_lost_burst_within_its_period() {
    assert_eq!(find_fetching_loops("duration_ms = 0.3, loss = 1"), Vec::from_iter(0..40));
}

/// One datagram has the votes of a whole shard, and the third replica's votes are needed.
#[test]
fn a_lost_datagram_of_a_busy_worker_is_repaired_within_its_period() {
    let replicas = "['replica0', 'replica1', 'replica2']";
    for (shard_keys, loss, missed_percent_max) in [
        ("loop_count = 200; shard_size = 64", 0.01, 1),
        ("loop_count = 200; shard_size = 200", 0.01, 1),
        ("loop_count = 64", 0.05, 4),
    ] {
        let link = format!("kind = 'link', from = {replicas}, to = {replicas}, loss = {loss}");
        let keys = format!("duration_ms = 600; controller = 'inverter'; worker_count = 1; {shard_keys}");
        let run = Run::simulate(&keys, &[&link, "kind = 'crash', node = 'replica3'"]);
        let deadline_count = run.report.loop_count as u64 * run.report.period_count as u64;
        assert!(100 * run.report.missed_count <= missed_percent_max * deadline_count, "{run}");
    }
}
