//! The changes that a recording spans. [`Setup::cluster`] has every shard and loop of any generation, which is possible because
//! no id is reused.

use crate::manifest::{FILE_NAME, Setup};
use crate::members::Members;
use anyhow::{Result, ensure};
use quorumloop_engine::{Cluster, LoopName, Shard, assign_ports};
use quorumloop_scenario::{ReplacementStep, Revision};
use quorumloop_wire::{LoopId, NodeId, ShardId};
use std::collections::BTreeSet;
use std::sync::Arc;

impl Setup {
    /// Oldest first.
    pub fn get_revisions(&self) -> impl Iterator<Item = &Revision> + Clone {
        self.revisions.iter()
    }

    pub(crate) fn get_members(&self, shard_id: ShardId) -> &Members {
        &self.members[&shard_id]
    }

    /// True if `node` has a role in `shard` in any generation.
    #[inline]
    pub(crate) fn has_role(&self, shard: &Shard, node: NodeId) -> bool {
        shard.find_role(node).is_some() || !self.get_members(shard.id).list_indexes(node).is_empty()
    }

    /// Returns `None` if `shard` exists from the start of the recording.
    pub fn find_adding_generation(&self, shard: &Shard) -> Option<u32> {
        let revision = self
            .get_revisions()
            .find(|revision| revision.added_loops.iter().any(|loop_id| shard.loops.contains(loop_id)))?;
        Some(revision.generation)
    }

    /// Returns the loops that have `name` in any generation, in ascending order.
    pub fn list_named_loops(&self, name: LoopName) -> Vec<LoopId> {
        let renames = self.get_revisions().flat_map(|revision| &revision.renamed_loops);
        let renamed =
            renames.filter(|&(&id, new)| new == name.name && self.cluster.get_loop_name(id).site_id == name.site_id);
        let first_named = self.cluster.get_sites().get_names().filter(|&(_, first)| first == name);
        let loop_ids = first_named.map(|(id, _)| id).chain(renamed.map(|(&id, _)| id));
        BTreeSet::from_iter(loop_ids).into_iter().collect()
    }

    /// Returns the cluster that the nodes of `generation` run. A shard stops with the removal of its last loop.
    pub fn create_cluster(&self, generation: u32) -> Result<Arc<Cluster>> {
        if self.get_revisions().next().is_none() {
            return Ok(self.cluster.clone());
        }
        let mut shards = self.cluster.shards.clone();
        let find_index = |&loop_id: &LoopId| self.cluster.shards.partition_point(|shard| shard.loops.end <= loop_id);
        for revision in self.get_revisions() {
            let absent_loops =
                if revision.generation <= generation { &revision.removed_loops } else { &revision.added_loops };
            absent_loops.iter().for_each(|loop_id| _ = shards[find_index(loop_id)].masked_loops.insert(*loop_id));
            for (loop_id, name) in revision.renamed_loops.iter().filter(|_| revision.generation <= generation) {
                shards[find_index(loop_id)].renamed_loops.insert(*loop_id, name.clone());
            }
            for change in revision.member_changes.iter().filter(|_| revision.generation <= generation) {
                let shard = &mut shards[self.cluster.find_shard_index(change.shard).expect("the shard has members")];
                match change.step {
                    ReplacementStep::Start => shard.start_replacement(change.index, change.node, revision.generation),
                    ReplacementStep::Admit => shard.admit_incoming(),
                    ReplacementStep::End => shard.end_replacement(),
                }
            }
            if !revision.member_changes.is_empty() {
                assign_ports(&mut shards);
            }
        }
        shards.retain(|shard| shard.get_active_loops().next().is_some());
        let loop_ids = shards.iter().flat_map(|shard| shard.loops.clone());
        let sites = loop_ids.map(|loop_id| (loop_id, self.cluster.get_bound_name(loop_id))).collect();
        let cluster = self.manifest.create_cluster(&self.scenario, self.cluster.program.clone(), shards)?;
        Ok(cluster.with_sites(sites).with_generation(generation, Vec::new()).into())
    }

    pub(crate) fn check_revisions(&self) -> Result<()> {
        let is_ordered =
            self.get_revisions().map(|revision| revision.generation).is_sorted_by(|left, right| left < right);
        ensure!(is_ordered, "{FILE_NAME}: the generations of the revisions do not increase");
        for Revision { added_loops, removed_loops, renamed_loops, generation, .. } in self.get_revisions() {
            let mut loop_ids = added_loops.iter().chain(removed_loops).chain(renamed_loops.keys());
            let are_known = loop_ids.all(|&loop_id| self.cluster.find_shard(loop_id).is_some());
            ensure!(are_known, "{FILE_NAME}: generation {generation} names a loop that is in no shard");
        }
        Ok(())
    }
}
