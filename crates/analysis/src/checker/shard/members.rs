//! Follows the replacement of a shard's members. A replica index counts as stopped from when the first node disconnects its
//! outgoing member until all have a link to the incoming one, which then has the duties of a restarted replica.

use super::ShardChecker;
use super::generation_state::NodeGeneration;
use crate::checker::roles::{RoleIndex, find_role};
use crate::checker::statistics::Statistics;
use quorumloop_files::entry::ProcessChange;
use quorumloop_wire::{NodeId, REPLICA_COUNT, ReplicaSet, Time};
use std::cmp::Ordering;

impl ShardChecker {
    /// Returns the role of a block that `node` has recorded at `time`. A member that has been replaced has none: if it runs a
    /// former generation again, it reaches nobody, and any vote of it that an actuator node counts is a violation.
    #[inline]
    pub(super) fn find_recording_role(
        &mut self,
        node: NodeId,
        time: Time,
        statistics: &mut Statistics,
    ) -> Option<RoleIndex> {
        if let Some(replica) = self.members.note_block(node, time) {
            self.replace_member(replica, node, time, statistics);
            self.generations.nodes[replica].awaits_admission = true;
        }
        let role = find_role(&self.shard, node)?;
        let generation = self.generations.nodes[role].generation.filter(|_| self.members.has_replacements());
        let replica = generation.and_then(|(generation, _)| self.members.find_replica_index(node, generation));
        replica.is_none_or(|replica| replica == role).then_some(role)
    }

    /// From now on the records of `incoming` count for `replica`. It lacks the shard until its next entry is checked.
    #[cold]
    pub(super) fn replace_member(&mut self, replica: usize, incoming: NodeId, at: Time, statistics: &mut Statistics) {
        self.note_process_change(self.shard.replicas[replica], ProcessChange::Killed, at, statistics);
        self.check_pending_votes(replica, Time::MAX, true, statistics);
        self.shard.replicas[replica] = incoming;
        let state = &mut self.generations.nodes[replica];
        *state = NodeGeneration { generation: None, lacks_shard: true, ..*state };
        self.nodes[replica].earliest_creation = self.members.find_previous_entry_time(incoming, at);
        self.loops.iter_mut().for_each(|state| state.commands.forget_saved_command(replica));
    }

    /// Returns the replicas that have no link to some node, or the reverse, because of the generations that they run.
    fn list_disconnected_replicas(&self) -> ReplicaSet {
        let nodes = self.generations.nodes.iter().enumerate().filter(|(_, node)| !node.lacks_shard);
        let links = nodes.filter_map(|(role, node)| Some((role, node.generation?.0))).flat_map(|(role, generation)| {
            (0..self.shard.replicas.len())
                .filter(move |&replica| replica != role)
                .map(move |replica| (role, generation, replica))
        });
        let find_disconnected = |(role, generation, replica): (RoleIndex, u32, usize)| {
            let members = self.members.members.get_members(replica);
            let index = self.members.members.get_member_index(replica, generation);
            match index.cmp(&self.members.get_member_index(replica)) {
                _ if members[index].node == self.shard.replicas[replica] => None,
                Ordering::Less if role < REPLICA_COUNT => Some(role),
                _ => Some(replica),
            }
        };
        links.filter_map(find_disconnected).collect()
    }

    /// A node's generation has changed between `earliest_time` and `at`.
    pub(super) fn update_disconnections(&mut self, earliest_time: Time, at: Time) {
        if !self.members.has_replacements() {
            return;
        }
        let disconnected = self.list_disconnected_replicas();
        for replica in 0..self.shard.replicas.len() {
            if disconnected.contains(replica) {
                self.nodes[replica].disconnected_since.get_or_insert(earliest_time);
            } else if let Some(since) = self.nodes[replica].disconnected_since.take() {
                self.mark_stop(replica, self.timing.get_period(since)..=self.timing.get_period(at));
            }
        }
    }

    /// Returns the replicas that have the same members as `replica`. A client counts only their reports together.
    pub(super) fn list_matching_replicas(&self, replica: usize) -> ReplicaSet {
        let list_members = |replica: usize| {
            let generation = self.generations.nodes[replica].generation.map_or(u32::MAX, |(generation, _)| generation);
            (0..REPLICA_COUNT).map(move |index| self.members.members.get_member_index(index, generation))
        };
        ReplicaSet::from_predicate(|other| list_members(other).eq(list_members(replica)))
    }
}
