//! A peer that sends far more messages than the others cannot delay them.

use crate::fixture::*;
use quorumloop_engine::{DropReason, Record};
use quorumloop_testbed::scenario::get_replica_node;
use quorumloop_wire::NodeId;
use std::collections::BTreeSet;

/// Runs a ballot in every period on a full shard. Returns the peers whose excess a correct replica discarded.
fn find_excessive_peers(fault: &str) -> Vec<NodeId> {
    let keys = "duration_ms = 120; loop_count = 128; shard_size = 128; shard_count = 1; sensor_delay_us = 0";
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
    assert_eq!(find_excessive_peers(liar), [get_replica_node(3)]);
}

#[test]
fn no_peer_is_excessive_while_one_is_down_or_rejoins() {
    for fault in ["kind = 'crash'", "kind = 'restart', at_ms = 5", "kind = 'pause', duration_ms = 20"] {
        assert_eq!(find_excessive_peers(fault).first(), None, "{fault}");
    }
}
