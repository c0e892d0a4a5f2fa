//! Fair queueing: a peer that sends far more messages than the others cannot delay them.

use crate::fixture::*;
use quorumloop_engine::{DropReason, Record};
use quorumloop_faults::flood_size::compute_payload_cost;
use quorumloop_scenario::{FloodInput, get_replica_node};
use quorumloop_wire::{Body, NodeId};
use std::collections::BTreeSet;

/// Runs a ballot in every period on one shard. Returns the peers whose excess a correct replica discarded.
fn find_peers_over_budget(loop_count: usize, fault: &str) -> Vec<NodeId> {
    let keys = &format!(
        "duration_ms = 120; loop_count = {loop_count}; shard_size = 128; shard_count = 1; sensor_delay_us = 0"
    );
    let run =
        Run::simulate(keys, &["kind = 'divergent_sensor'", &format!("node = 'replica3', {fault}")]).expect_no_miss();
    let records = (0..3).flat_map(|replica| run.get_records(get_replica_node(replica)));
    let peers = records.filter_map(|(_, record)| match record {
        Record::Dropped { peer, reason: DropReason::OverBudget, .. } => Some(peer),
        _ => None,
    });
    Vec::from_iter(peers.collect::<BTreeSet<_>>())
}

#[test]
fn only_the_excess_of_a_liar_is_discarded() {
    let liar = "kind = 'equivocate', variant_count = 64, withholds_commits = true";
    assert_eq!(find_peers_over_budget(64, liar).first(), None, "idle time suffices for its input");
    assert_eq!(find_peers_over_budget(96, liar), [get_replica_node(3)]);
}

#[test]
#[should_panic(expected = "because correct nodes were overloaded")]
fn known_issue_a_flood_beside_ballots_in_128_loops_costs_deadlines() {
    assert_eq!(find_peers_over_budget(128, "kind = 'flood', rate_per_s = 400e3"), [get_replica_node(3)]);
}

#[test]
fn no_peer_exceeds_its_budget_while_one_is_down_or_rejoins() {
    for fault in ["kind = 'crash'", "kind = 'restart', at_ms = 5", "kind = 'pause', duration_ms = 20"] {
        assert_eq!(find_peers_over_budget(128, fault).first(), None, "{fault}");
    }
}

/// The second run saves the budget, and spends it just before the votes of a period.
#[test]
fn no_input_within_the_budget_delays_a_setpoint_by_more_than_a_delay_bound() {
    let keys = "duration_ms = 24; loop_count = 50; shard_count = 1; worker_count = 1";
    let usual_max = Run::simulate(keys, NO_FAULT).report.latency_us.max;
    for (input, interval_periods) in FloodInput::NAMES.into_iter().flat_map(|input| [(input, 1), (input, 4)]) {
        let fault = format!(
            "kind = 'budget_flood', node = 'replica3', input = '{input}', interval_periods = {interval_periods}"
        );
        let run = Run::simulate_with_probe(keys, &[fault]).expect_no_miss();
        assert!(run.report.latency_us.max <= usual_max + 200, "usual_max={usual_max}\n{run}");
        assert_eq!((run.count_drops("malformed"), run.report.stale_input_count), (0, 0), "{run}");
        let [flood_cost, usual_cost] = [3, 1].map(|sender| {
            let datagrams = run.get_datagrams(get_replica_node(sender));
            let datagrams = datagrams.filter(|(delivery, ..)| delivery.recipient == get_replica_node(0));
            datagrams.map(|(_, _, kind, payload)| compute_payload_cost(kind, payload)).sum::<usize>()
        });
        assert!(flood_cost > usual_cost, "flood_cost={flood_cost}, usual_cost={usual_cost}\n{run}");
    }
}

#[test]
fn a_round_that_waits_for_a_silent_replica_makes_no_other_repeat_a_vote_or_readings() {
    let faults = ["kind = 'divergent_sensor'", "kind = 'crash', node = 'replica3', at_ms = 10"];
    let run = Run::simulate_with_probe("duration_ms = 40; loop_count = 8; shard_count = 1", &faults).expect_no_miss();
    // The ballots wait for the timeouts of both rounds, by which a `FETCH` is due.
    assert!(run.report.latency_us.p50 > 5 * 200, "{run}");
    let (mut sent, mut status_count, mut fetch_count) = (BTreeSet::new(), 0, 0);
    for (delivery, message) in run.get_messages(0) {
        let (message_type, ballot) = (message.body.get_type(), message.body.get_ballot());
        status_count += usize::from(matches!(message.body, Body::Status(..) | Body::Relay(..)));
        match message.body {
            Body::Fetch(_) => fetch_count += 1,
            // A `FETCH` does not list it as stored, and it has no row.
            Body::Contested => {}
            _ => {
                let key = (delivery.recipient, message.loop_id, message.slot, ballot, message_type as u8);
                assert!(sent.insert(key), "repeated: {message:?}\n{run}");
            }
        }
    }
    assert!(status_count >= 20 * 8 * 2 * 2, "status_count={status_count}\n{run}");
    assert!(fetch_count >= 15 * 8 * 2, "fetch_count={fetch_count}\n{run}");
}
