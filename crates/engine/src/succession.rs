//! Lets a running node continue with another generation of the cluster.
//!
//! A [`Node`] and its workers never change. Their *successors* share the runtime of each shard that both have: its lane, its
//! state and its devices. Workers already share those with each other, so the old and the new ones can run side by side until
//! the driver has replaced each.

use crate::{Cluster, ClusterError, Node, Shard};
use quorumloop_wire::{NodeId, SecretKey, ShardId};
use std::sync::Arc;

impl Cluster {
    fn describe_shard(&self, shard: &Shard) -> String {
        format!("shard {} (of {})", shard.id, self.get_loop_name(shard.loops.start))
    }

    fn find_changed_setting(&self, next: &Self) -> Option<&'static str> {
        let [left, right] = [self, next].map(|cluster| &cluster.settings);
        let differences = [
            ("cluster_id", self.id != next.id),
            ("the controller", self.program.get_identity() != next.program.get_identity()),
            ("the controller's code", self.program.get_code_hash() != next.program.get_code_hash()),
            ("the timing", left.timing != right.timing),
        ];
        differences.into_iter().find_map(|(name, differs)| differs.then_some(name))
    }

    /// Says what differs in the runtime of `former`, which is `shard` in `next`.
    fn find_shard_change(&self, former: &Shard, next: &Self, shard: &Shard) -> Option<&'static str> {
        let has_same_bindings = shard.loops.clone().all(|id| self.get_loop_binding(id) == next.get_loop_binding(id));
        let differences = [
            ("members", former.replicas != shard.replicas && former.member_generation >= shard.member_generation),
            ("loops", former.loops != shard.loops || !former.masked_loops.is_subset(&shard.masked_loops)),
            ("sensor or actuator nodes", former.devices != shard.devices),
            ("descriptors", former.generation != shard.generation || !has_same_bindings),
        ];
        differences.into_iter().find_map(|(name, differs)| differs.then_some(name))
    }

    /// Says why the node `node_id` cannot go from this cluster to `next` while it runs. Keys and addresses may differ.
    pub fn find_restart_cause(&self, next: &Self, node_id: NodeId) -> Option<String> {
        if let Some(name) = self.find_changed_setting(next) {
            return Some(format!("{name} changes"));
        }
        for shard in next.get_shards_of(node_id) {
            let name = next.describe_shard(shard);
            if let Some(former) = self.get_shards_of(node_id).find(|former| former.id == shard.id) {
                let [former_role, role] = [former, shard].map(|it| (it.find_role(node_id), it.port_offsets[&node_id]));
                let member_change = (former_role != role).then_some("members");
                match self.find_shard_change(former, next, shard).or(member_change) {
                    Some(change) => return Some(format!("{name} gets other {change}")),
                    None => continue,
                }
            }
            let has_predecessor = next.predecessors.iter().any(|other| other.select_loops(&shard.loops).is_some());
            let has_run = has_predecessor || shard.loops.clone().any(|loop_id| self.find_shard(loop_id).is_some());
            if has_run && shard.find_incoming() != Some(node_id) {
                return Some(format!("{name} takes over loops that have run"));
            }
        }
        let is_moved = |shard: &&Shard| {
            next.get_shards_of(node_id).all(|other| other.id != shard.id)
                && !shard.replicas.contains(&node_id)
                && shard.loops.clone().any(|loop_id| next.find_shard(loop_id).is_some())
        };
        self.get_shards_of(node_id).find(is_moved).map(|shard| format!("{} moves", self.describe_shard(shard)))
    }
}

impl Node {
    /// Returns this node in `cluster`. `nonce_seed` must be freshly random.
    ///
    /// Create the successor's workers as at a start, while this node's still exist. That loads certificates and creates
    /// devices only for new shards. Then replace each worker once its [`try_retire`](crate::Worker::try_retire) succeeds.
    pub fn create_successor(
        &self,
        cluster: &Cluster,
        secret_key: &SecretKey,
        nonce_seed: u128,
    ) -> Result<Self, ClusterError> {
        let (node_id, mut cluster) = (self.get_id(), cluster.clone());
        if let Some(cause) = self.cluster.find_restart_cause(&cluster, node_id) {
            return Err(ClusterError::NeedsRestart(cause));
        }
        cluster.program = cluster.program.with_processes_of(&self.cluster.program);
        // A device node executes no step, and has nothing that would remove these programs again.
        if cluster.get_shards_of(node_id).all(|shard| shard.replicas.contains(&node_id)) {
            cluster.program.exchange_configured_programs(&self.cluster.program);
        }
        let fresh = Self::new(Arc::new(cluster), node_id, secret_key, self.worker_count, nonce_seed)?;
        let is_retained = |id: &ShardId| self.get_shards().any(|shard| shard.id == *id);
        let retained_ids = Vec::from_iter(fresh.get_shards().map(|shard| shard.id).filter(is_retained));
        let (mut timelines, mut challenges) = (fresh.timelines.to_vec(), fresh.challenges.to_vec());
        let mut applied_trips = fresh.applied_trips.to_vec();
        for index in retained_ids.iter().map(|&id| usize::from(id)) {
            applied_trips[index] = self.applied_trips[index].clone();
            (timelines[index], challenges[index]) = (self.timelines[index].clone(), self.challenges[index].clone());
        }
        let reply_pacers = fresh
            .reply_pacers
            .iter()
            .map(|(&peer, pacer)| (peer, self.reply_pacers.get(&peer).unwrap_or(pacer).clone()));
        Ok(Self {
            timelines: timelines.into(),
            challenges: challenges.into(),
            applied_trips: applied_trips.into(),
            reply_pacers: Arc::new(reply_pacers.collect()),
            command_mailbox: self.command_mailbox.create_successor(&fresh.cluster, node_id).into(),
            start_conditions: self.start_conditions.create_successor(&fresh.start_conditions).into(),
            runtimes: self.runtimes.create_successor(retained_ids).into(),
            keyring: fresh.keyring,
            cluster: fresh.cluster,
            nonce_seed,
            ..self.clone()
        })
    }

    /// Call it once no worker of the predecessor runs any more. The node then has no contact with a replaced member.
    pub fn finish_succession(&self) {
        self.command_mailbox.publish_member_generations();
        self.runtimes.note_retirement();
    }

    /// The threads that allocate the runtimes and the workers. A successor takes no cores from the running workers, and its memory
    /// is so in the one heap that the allocator can shrink.
    pub(crate) fn get_setup_thread_count(&self) -> usize {
        if self.runtimes.has_former_workers() { 1 } else { self.worker_count }
    }

    /// The shards whose runtimes this node does not share with a predecessor.
    pub fn get_new_shards(&self) -> impl Iterator<Item = &Shard> + Clone {
        self.get_shards().filter(|shard| !self.runtimes.is_inherited(shard.id))
    }

    /// Returns one part of each shard's runtime, in lane order. `new_parts` has those of [`Self::get_new_shards`], and the
    /// others are the predecessor's of the same type.
    pub fn share_parts<Part: Send + Sync + 'static>(
        &self,
        new_parts: impl IntoIterator<Item = Part>,
    ) -> Vec<Arc<Part>> {
        self.share_revised_parts(new_parts, |_, _| None)
    }

    /// As [`Self::share_parts`]. `revise_part` can return another part in place of the predecessor's.
    pub(crate) fn share_revised_parts<Part: Send + Sync + 'static>(
        &self,
        new_parts: impl IntoIterator<Item = Part>,
        revise_part: impl Fn(&Part, &Shard) -> Option<Part>,
    ) -> Vec<Arc<Part>> {
        let mut new_parts = new_parts.into_iter();
        let create_part = &mut || new_parts.next().expect("there is a part for each new shard");
        let share_part =
            |shard: &Shard| self.runtimes.share_part(shard.id, &mut *create_part, |it| revise_part(it, shard));
        self.get_shards().map(share_part).collect()
    }
}
