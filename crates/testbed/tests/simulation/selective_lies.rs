//! Liars that treat each peer and each loop differently.

use crate::fixture::*;
use quorumloop_scenario::get_replica_node;
use quorumloop_wire::{Body, LoopId, NodeId, SlotId, ValueDigest};
use std::collections::{BTreeMap, BTreeSet};

const KEYS: &str = "loop_count = 4; shard_count = 1";

/// The first observation of `replica` that each peer received for each loop and slot.
fn collect_observations(run: &Run, replica: usize) -> BTreeMap<(NodeId, LoopId, SlotId), ValueDigest> {
    let mut observations = BTreeMap::new();
    for (delivery, message) in run.get_messages(replica) {
        if let Body::Observed(value) = message.body {
            observations.entry((delivery.recipient, message.loop_id, message.slot)).or_insert(value);
        }
    }
    observations
}

/// By slot, peer and loop: whether the observation of replica3 equals that of replica0; `None` if it did not arrive.
fn compare_observations(run: &Run) -> BTreeMap<(SlotId, usize, LoopId), Option<bool>> {
    let (claims, mut results) = (collect_observations(run, 3), BTreeMap::new());
    for ((_, loop_id, slot), value) in collect_observations(run, 0) {
        for peer in 0..3 {
            let claim = claims.get(&(get_replica_node(peer), loop_id, slot));
            results.insert((slot, peer, loop_id), claim.map(|claim| *claim == value));
        }
    }
    results
}

#[test]
fn a_lie_reaches_only_the_peers_and_loops_that_it_names() {
    let faults = [
        "kind = 'equivocate', node = 'replica3', to = ['replica0'], loops = [1, 2]",
        "kind = 'omit', node = 'replica3', to = ['replica1'], loops = [2, 3], messages = ['observation']",
    ];
    let run = Run::simulate_with_probe(&format!("{KEYS}; duration_ms = 40"), &faults).expect_no_miss();
    let results = compare_observations(&run);
    assert!(results.len() >= 20 * 3 * 4);
    for ((_, peer, loop_id), result) in results {
        let expected = match (peer, loop_id) {
            (0, 1 | 2) => Some(false),
            (1, 2 | 3) => None,
            _ => Some(true),
        };
        assert_eq!(result, expected, "peer={peer}, loop_id={loop_id}\n{run}");
    }
    let mut messages = run.get_messages(3).filter(|(delivery, _)| delivery.recipient == get_replica_node(1));
    assert!(messages.any(|(_, message)| message.loop_id == 3), "only observations are omitted\n{run}");
}

#[test]
fn random_lies_differ_by_peer_by_loop_and_by_period() {
    let fault = "kind = 'random_lies', node = 'replica3', loops = [0, 1, 2]";
    let run = Run::simulate_with_probe(&format!("{KEYS}; duration_ms = 200"), &[fault]).expect_no_miss();
    let results = compare_observations(&run);
    let outcomes: BTreeSet<_> = results.iter().map(|(&(_, peer, loop_id), &result)| (peer, loop_id, result)).collect();
    for peer in 0..3 {
        for loop_id in 0..3 {
            let has_outcome = |result| outcomes.contains(&(peer, loop_id, result));
            assert!([None, Some(false), Some(true)].into_iter().all(has_outcome), "peer={peer}, loop_id={loop_id}");
        }
        assert!(!outcomes.contains(&(peer, 3, Some(false))), "loop 3 has no fault");
    }
    let slots: BTreeSet<_> = results.keys().map(|key| key.0).collect();
    for other in [(1, 0), (0, 1)] {
        let differs = |slot: &&SlotId| results.get(&(**slot, 0, 0)) != results.get(&(**slot, other.0, other.1));
        assert!(slots.iter().filter(differs).count() > 10, "other={other:?}");
    }
}
