//! The nodes that hold each replica index of a shard, one after another. An incoming member continues its index as a new process.

use anyhow::{Context, Result};
use quorumloop_engine::{Block, Clock, Cluster, Shard, Timing};
use quorumloop_files::entry::Entry;
use quorumloop_scenario::{MemberChange, ReplacementStep, Revision};
use quorumloop_wire::{NodeId, Period, ReplicaSet, ShardId, Time};
use std::collections::{BTreeMap, BTreeSet};

/// One node's time at a replica index.
#[derive(Clone, Copy, Debug)]
pub struct Member {
    pub node: NodeId,
    /// From this generation on, the other nodes have a link to it instead of to its predecessor.
    first_generation: u32,
    /// From this generation on, it runs the shard.
    admission_generation: u32,
}

/// By replica index, oldest first. A position in such a list is a *member index*.
#[derive(Clone, Debug)]
pub struct Members(Vec<Vec<Member>>);

impl Members {
    /// `shard` is that of the oldest generation.
    fn new(shard: &Shard) -> Self {
        let create_member = |node| Member { node, first_generation: 0, admission_generation: 0 };
        let mut members = Vec::from_iter(shard.replicas.iter().map(|&node| vec![create_member(node)]));
        if let Some(replacement) = shard.replacement {
            let members = &mut members[replacement.index];
            members[0].admission_generation = if replacement.is_admitted { 0 } else { u32::MAX };
            members.insert(0, create_member(replacement.outgoing));
        }
        Self(members)
    }

    /// `change.index` must be a replica index of the shard.
    fn add_change(&mut self, generation: u32, change: &MemberChange) {
        let members = &mut self.0[change.index];
        match change.step {
            ReplacementStep::Start => {
                members.push(Member { node: change.node, first_generation: generation, admission_generation: u32::MAX })
            }
            ReplacementStep::Admit => {
                members.last_mut().into_iter().for_each(|it| it.admission_generation = generation)
            }
            ReplacementStep::End => {}
        }
    }

    pub fn get_members(&self, replica: usize) -> &[Member] {
        self.0.get(replica).map_or(&[], Vec::as_slice)
    }

    /// Each node once.
    pub fn list_nodes(&self) -> Vec<NodeId> {
        BTreeSet::from_iter(self.0.iter().flatten().map(|member| member.node)).into_iter().collect()
    }

    /// The replica indexes that `node` has in any generation.
    pub fn list_indexes(&self, node: NodeId) -> ReplicaSet {
        ReplicaSet::from_predicate(|replica| self.get_members(replica).iter().any(|member| member.node == node))
    }

    /// Returns the member index to which a node of `generation` has its link for `replica`.
    #[inline]
    pub fn get_member_index(&self, replica: usize, generation: u32) -> usize {
        self.get_members(replica).partition_point(|member| member.first_generation <= generation).saturating_sub(1)
    }

    /// Returns the replica index and the member index with which `node` runs the shard in `generation`.
    fn find_position(&self, node: NodeId, generation: u32) -> Option<(usize, usize)> {
        (0..self.0.len()).map(|replica| (replica, self.get_member_index(replica, generation))).find(
            |&(replica, index)| {
                self.0[replica][index].node == node && self.0[replica][index].admission_generation <= generation
            },
        )
    }
}

/// `cluster` has each shard as it is in its oldest generation.
pub fn list_members(cluster: &Cluster, revisions: &[Revision]) -> Result<BTreeMap<ShardId, Members>> {
    let mut shards = BTreeMap::from_iter(cluster.shards.iter().map(|shard| (shard.id, Members::new(shard))));
    for Revision { generation, member_changes, .. } in revisions {
        for change in member_changes {
            let is_known = usize::from(change.node) < cluster.public_keys.len();
            let members = shards.get_mut(&change.shard).filter(|members| is_known && change.index < members.0.len());
            members
                .with_context(|| {
                    format!("generation {generation} replaces a member that no shard has, or by an unknown node")
                })?
                .add_change(*generation, change);
        }
    }
    Ok(shards)
}

/// Follows a recording, and knows whose records count for each replica index.
pub struct MemberTracker {
    pub members: Members,
    /// By replica index: the true period from which each member index has counted, in order.
    admissions: Vec<Vec<(Period, usize)>>,
    /// Each node's generation, with the times of its last two entries.
    generations: BTreeMap<NodeId, (u32, [Time; 2])>,
    timing: Timing,
}

impl MemberTracker {
    pub fn new(members: &Members, timing: Timing) -> Self {
        let admissions = (0..members.0.len()).map(|replica| vec![(Period::MIN, members.get_member_index(replica, 0))]);
        Self { members: members.clone(), admissions: admissions.collect(), generations: BTreeMap::new(), timing }
    }

    pub fn has_replacements(&self) -> bool {
        self.members.0.iter().any(|members| members.len() > 1)
    }

    pub fn get_member_index(&self, replica: usize) -> usize {
        self.admissions[replica].last().expect("each index has had a member").1
    }

    /// Returns the node of each replica index in the true `period`.
    pub fn get_replicas(&self, period: Period) -> impl Iterator<Item = NodeId> + Clone {
        self.admissions.iter().zip(&self.members.0).map(move |(admissions, members)| {
            members[admissions[admissions.partition_point(|&(start, _)| start <= period) - 1].1].node
        })
    }

    /// Returns the replica index with which `node` runs the shard in `generation`.
    pub fn find_replica_index(&self, node: NodeId, generation: u32) -> Option<usize> {
        self.members.find_position(node, generation).map(|(replica, _)| replica)
    }

    /// Returns the time of the last `Generation` entry of `node` before `at`.
    pub fn find_previous_entry_time(&self, node: NodeId, at: Time) -> Option<Time> {
        self.generations.get(&node)?.1.into_iter().rfind(|&time| time < at)
    }

    /// Returns the replica index that `node` takes over with this entry.
    pub fn note_generation(&mut self, node: NodeId, generation: u32, at: Time) -> Option<usize> {
        let previous_time = self.generations.get(&node).map_or(at, |(_, times)| times[1]);
        self.generations.insert(node, (generation, [previous_time, at]));
        self.admit_member(self.members.find_position(node, generation)?, at)
    }

    /// Returns the replica index that `node` takes over with a block, which can precede the entry of its admission.
    #[inline]
    pub fn note_block(&mut self, node: NodeId, at: Time) -> Option<usize> {
        let &(generation, _) = self.has_replacements().then(|| self.generations.get(&node))??;
        if self.members.find_position(node, generation).is_some() {
            return None;
        }
        let positions = self.members.0.iter().enumerate().flat_map(|(replica, members)| {
            let members = members.iter().enumerate().filter(|(_, member)| member.node == node);
            members.map(move |(index, member)| (member.admission_generation, (replica, index)))
        });
        // An incoming member has stored the start of its replacement before it is admitted.
        let is_next = |&(admission_generation, (replica, index)): &(u32, (usize, usize))| {
            (self.members.0[replica][index].first_generation..admission_generation).contains(&generation)
        };
        let (_, position) = positions.filter(is_next).min()?;
        self.admit_member(position, at)
    }

    /// Does both for a reader that needs only [`Self::get_replicas`]. `get_true_time` converts a block's clock.
    pub fn note_entry(&mut self, entry: &Entry, get_true_time: impl FnOnce(Clock) -> Time) -> Result<()> {
        match *entry {
            Entry::Generation { node, generation, at } => _ = self.note_generation(node, generation, at),
            Entry::Block { node, bytes, .. } => _ = self.note_block(node, get_true_time(Block::parse(bytes)?.clock)),
            _ => {}
        }
        Ok(())
    }

    fn admit_member(&mut self, (replica, index): (usize, usize), at: Time) -> Option<usize> {
        let &(last_period, last_index) = self.admissions[replica].last()?;
        (index > last_index).then(|| {
            self.admissions[replica].push((self.timing.get_period(at).max(last_period), index));
            replica
        })
    }
}
