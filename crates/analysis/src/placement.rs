//! The shards of a scenario, and what its changes do to them.

use anyhow::{Result, ensure};
use quorumloop_engine::{Shard, place_devices};
use quorumloop_scenario::{MemberChange, NodeReplacement, ReplacementStep, Revision, Scenario, get_replica_node};
use quorumloop_wire::{REPLICA_COUNT, ShardId};

/// Returns the shards of all generations, each with its first members, and the revisions. The shards of added loops continue the
/// round robin over the replica nodes.
pub fn place_scenario_shards(
    scenario: &Scenario,
    shard_size: usize,
    shard_count_min: usize,
) -> Result<(Vec<Shard>, Vec<Revision>)> {
    let mut replica_nodes = Vec::from_iter((0..scenario.initial_replica_node_count).map(get_replica_node));
    let mut shards = place_devices(&scenario.list_devices(), shard_size, shard_count_min, &replica_nodes);
    let (mut present_shards, mut revisions) = (shards.clone(), Vec::<Revision>::new());
    for change in &scenario.changes {
        let mut revision = change.revision.clone();
        for loop_id in &revision.removed_loops {
            let index = shards.partition_point(|shard| shard.loops.end <= *loop_id);
            present_shards[index].masked_loops.insert(*loop_id);
        }
        if !revision.added_loops.is_empty() {
            let device = scenario.create_device(change.device_index, change.get_added_loops());
            let mut nodes = replica_nodes.clone();
            nodes.rotate_left(shards.len() * REPLICA_COUNT % replica_nodes.len());
            for shard in place_devices(&[device], shard_size, 1, &nodes) {
                ensure!(shards.len() < ShardId::MAX.into(), "the changes need over {} shards", ShardId::MAX);
                shards.push(Shard { id: shards.len() as ShardId, generation: revision.generation, ..shard });
                present_shards.extend(shards.last().cloned());
            }
        }
        match change.replacement {
            Some(NodeReplacement { outgoing, incoming, step: step @ ReplacementStep::Start, .. }) => {
                for shard in present_shards.iter_mut().filter(|shard| shard.get_active_loops().next().is_some()) {
                    let index = shard.replicas.iter().position(|&node| node == outgoing);
                    if let Some(index) = index.filter(|_| !shard.replicas.contains(&incoming)) {
                        shard.replicas[index] = incoming;
                        revision.member_changes.push(MemberChange { shard: shard.id, index, node: incoming, step });
                    }
                }
                if !replica_nodes.contains(&incoming) {
                    replica_nodes.iter_mut().filter(|node| **node == outgoing).for_each(|node| *node = incoming);
                }
            }
            Some(NodeReplacement { step, .. }) => {
                let previous = revisions.last().into_iter().flat_map(|revision| &revision.member_changes);
                revision.member_changes = previous.map(|&change| MemberChange { step, ..change }).collect();
            }
            None => {}
        }
        revisions.push(revision);
    }
    Ok((shards, revisions))
}
