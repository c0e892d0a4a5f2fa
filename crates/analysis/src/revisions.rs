//! The changes that a recording spans. [`Setup::cluster`] has every shard and loop of any generation, which is possible because
//! no id is reused.

use crate::manifest::{FILE_NAME, Setup};
use anyhow::{Result, ensure};
use quorumloop_engine::{Shard, place_devices};
use quorumloop_scenario::{Revision, Scenario};
use quorumloop_wire::{NodeId, ShardId};

/// Appends the shards of the loops that the scenario's changes add. Each continues the round robin over `replica_nodes`.
pub(crate) fn append_added_shards(
    shards: &mut Vec<Shard>,
    scenario: &Scenario,
    shard_size: usize,
    replica_nodes: &[NodeId],
) -> Result<()> {
    for change in scenario.changes.iter().filter(|change| !change.get_added_loops().is_empty()) {
        let (device, mut nodes) =
            (scenario.create_device(change.device_index, change.get_added_loops()), replica_nodes.to_vec());
        nodes.rotate_left(shards.len() * quorumloop_wire::REPLICA_COUNT % replica_nodes.len());
        for shard in place_devices(&[device], shard_size, 1, &nodes) {
            ensure!(shards.len() < ShardId::MAX.into(), "the changes need over {} shards", ShardId::MAX);
            shards.push(Shard { id: shards.len() as ShardId, ..shard });
        }
    }
    Ok(())
}

impl Setup {
    /// Oldest first.
    pub fn get_revisions(&self) -> impl Iterator<Item = &Revision> + Clone {
        let recorded = self.manifest.deployment.iter().flat_map(|deployment| &deployment.revisions);
        recorded.chain(self.scenario.changes.iter().map(|change| &change.revision))
    }

    /// Returns `None` if `shard` exists from the start of the recording.
    pub fn find_adding_generation(&self, shard: &Shard) -> Option<u32> {
        let revision = self.get_revisions().find(|revision| revision.added_loops.contains(&shard.loops.start))?;
        Some(revision.generation)
    }

    pub(crate) fn check_revisions(&self) -> Result<()> {
        let is_ordered =
            self.get_revisions().map(|revision| revision.generation).is_sorted_by(|left, right| left < right);
        ensure!(is_ordered, "{FILE_NAME}: the generations of the revisions do not increase");
        for Revision { added_loops, removed_loops, renamed_loops, generation } in self.get_revisions() {
            let mut loop_ids = added_loops.iter().chain(removed_loops).chain(renamed_loops.keys());
            let are_known = loop_ids.all(|&loop_id| self.cluster.find_shard(loop_id).is_some());
            ensure!(are_known, "{FILE_NAME}: generation {generation} names a loop that is in no shard");
        }
        Ok(())
    }
}
