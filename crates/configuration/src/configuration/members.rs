//! Chooses which member of which shard is replaced next.

use super::file::RootTable;
use super::plan::Plan;
use crate::ReplicaState;
use quorumloop_engine::{Shard, assign_ports};
use quorumloop_wire::{NodeId, QUORUM_SIZE, ShardId};
use std::collections::{BTreeMap, BTreeSet};

/// The member `index` of a shard is replaced with `incoming`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemberMove {
    pub shard_id: ShardId,
    pub index: usize,
    pub incoming: NodeId,
}

/// What the file says about the replicas of a plan.
pub struct Replicas {
    /// Those without a `state`, in the order of the file.
    pub staying_ids: Vec<NodeId>,
    pub lost_ids: BTreeSet<NodeId>,
}

impl Replicas {
    pub fn new(table: &RootTable, node_ids: &BTreeMap<String, NodeId>) -> Self {
        let list_ids = |state| {
            let tables = table.replica.iter().filter(move |replica| replica.state == state);
            tables.filter_map(|replica| node_ids.get(&replica.name).copied())
        };
        Self { staying_ids: list_ids(None).collect(), lost_ids: list_ids(Some(ReplicaState::Lost)).collect() }
    }

    /// Returns the number of shards of each staying replica.
    pub fn count_loads<'a>(&self, members: impl Iterator<Item = &'a NodeId>) -> BTreeMap<NodeId, usize> {
        let mut loads: BTreeMap<_, usize> = self.staying_ids.iter().map(|&id| (id, 0)).collect();
        members.for_each(|&id| _ = loads.entry(id).and_modify(|load| *load += 1));
        loads
    }

    pub fn sort_by_load(&self, loads: &BTreeMap<NodeId, usize>) -> Vec<NodeId> {
        let mut ids = self.staying_ids.clone();
        ids.sort_by_key(|id| loads[id]);
        ids
    }

    /// A replacement in progress goes on unless its incoming member leaves. A lost member is first, because the other 3 must vote.
    fn find_leaving_index(&self, shard: &Shard) -> Option<usize> {
        let indexes = (0..shard.replicas.len()).filter(|&index| shard.replacement.is_none_or(|it| it.index == index));
        let indexes = indexes.filter(|&index| !self.staying_ids.contains(&shard.replicas[index]));
        indexes.min_by_key(|&index| !self.lost_ids.contains(&shard.replicas[index]))
    }

    /// Returns at most one move for each shard. The shards are rebalanced only once no leaving replica has any.
    pub fn plan_moves(&self, plan: &Plan) -> Vec<MemberMove> {
        let shards = || plan.descriptors.iter().map(|descriptor| &descriptor.shard);
        let (mut loads, mut moves) = (self.count_loads(shards().flat_map(|shard| &shard.replicas)), Vec::new());
        let rebalances = plan.is_rebalancing && shards().flat_map(|it| &it.replicas).all(|id| loads.contains_key(id));
        for shard in shards() {
            let Some(incoming) = self.sort_by_load(&loads).into_iter().find(|id| !shard.replicas.contains(id)) else {
                continue;
            };
            let find_overloaded_index = || {
                let index = (0..shard.replicas.len()).max_by_key(|&index| loads[&shard.replicas[index]]);
                index.filter(|&index| loads[&shard.replicas[index]] > loads[&incoming] + 1)
            };
            let is_rebalanced = rebalances && shard.replacement.is_none();
            if let Some(index) = if is_rebalanced { find_overloaded_index() } else { self.find_leaving_index(shard) } {
                loads.entry(shard.replicas[index]).and_modify(|load| *load -= 1);
                loads.entry(incoming).and_modify(|load| *load += 1);
                moves.push(MemberMove { shard_id: shard.id, index, incoming });
            }
        }
        moves
    }

    /// Returns the moves that remain in `plan`, round by round, each round with the plan that it starts.
    pub fn list_rounds(&self, plan: &Plan) -> Vec<(Vec<MemberMove>, Plan)> {
        let (mut plan, mut rounds) = (plan.clone(), Vec::new());
        loop {
            let moves = self.plan_moves(&plan);
            if moves.is_empty() && !plan.has_replacement() {
                return rounds;
            }
            plan.start_replacements(&moves);
            rounds.extend((!moves.is_empty()).then(|| (moves, plan.clone())));
            for Shard { replacement, .. } in plan.descriptors.iter_mut().map(|descriptor| &mut descriptor.shard) {
                *replacement = None;
            }
        }
    }
}

impl Plan {
    pub fn has_replacement(&self) -> bool {
        self.descriptors.iter().any(|descriptor| descriptor.shard.replacement.is_some())
    }

    /// True if `node_id` is a member of a shard, or the outgoing one.
    pub fn needs_replica(&self, node_id: NodeId) -> bool {
        let has_node = |shard: &Shard| {
            shard.replicas.contains(&node_id) || shard.replacement.is_some_and(|it| it.outgoing == node_id)
        };
        self.descriptors.iter().any(|descriptor| has_node(&descriptor.shard))
    }

    /// True if `names` has 3 members of each shard.
    pub fn has_quorums_in<'a>(&self, names: impl Iterator<Item = &'a str>) -> bool {
        let node_ids = BTreeSet::from_iter(names.filter_map(|name| self.node_ids.get(name)));
        let mut members = self.descriptors.iter().map(|descriptor| &descriptor.shard.replicas);
        members.all(|ids| ids.iter().filter(|id| node_ids.contains(id)).count() >= QUORUM_SIZE)
    }

    /// `self` must have its new generation.
    pub fn start_replacements(&mut self, moves: &[MemberMove]) {
        let mut shards = Vec::from_iter(self.descriptors.iter().map(|descriptor| descriptor.shard.clone()));
        let moves = BTreeMap::from_iter(moves.iter().map(|it| (it.shard_id, it)));
        for shard in &mut shards {
            if let Some(MemberMove { index, incoming, .. }) = moves.get(&shard.id) {
                shard.start_replacement(*index, *incoming, self.generation);
            }
        }
        assign_ports(&mut shards);
        self.descriptors.iter_mut().zip(shards).for_each(|(descriptor, shard)| descriptor.shard = shard);
    }
}
