//! What a replica node's ordinary threads require of, and know about, each loop's first start in this process.

use crate::Shard;
use quorumloop_wire::{Checkpoint, LoopId, Period, ReplicaSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU8, AtomicU64, Ordering::Relaxed, Ordering::SeqCst};

#[derive(Default)]
struct StartCondition {
    needs_stored_state: AtomicBool,
    /// The last state that the replica would have proposed was the initial one, against `needs_stored_state`.
    is_blocked: AtomicBool,
    /// The bits of [`StartConditions::get_conflicting_peers`].
    conflicting_peers: AtomicU8,
    has_started: AtomicBool,
    /// That of the checkpoint from which the replica last joined.
    start_period: AtomicI64,
    /// 1 plus the [`Shard::member_generation`] in which it was last settled, or 0.
    settled_mark: AtomicU64,
}

struct ShardConditions {
    first_loop_id: LoopId,
    /// What [`StartCondition::settled_mark`] is under the shard's present members.
    settled_mark: u64,
    conditions: Arc<[StartCondition]>,
}

/// The node's shards are in loop order.
pub struct StartConditions(Vec<ShardConditions>);

impl StartConditions {
    pub(crate) fn new<'a>(shards: impl Iterator<Item = &'a Shard>) -> Self {
        let create_entry = |shard: &Shard| ShardConditions {
            first_loop_id: shard.loops.start,
            settled_mark: 1 + u64::from(shard.member_generation),
            conditions: shard.loops.clone().map(|_| Default::default()).collect(),
        };
        Self(shards.map(create_entry).collect())
    }

    /// Returns the shards of `fresh`, with the conditions of those that `self` has.
    pub(crate) fn create_successor(&self, fresh: &Self) -> Self {
        let inherit_entry = |entry: &ShardConditions| {
            let index = self.0.binary_search_by_key(&entry.first_loop_id, |former| former.first_loop_id);
            ShardConditions { conditions: index.map_or(entry, |index| &self.0[index]).conditions.clone(), ..*entry }
        };
        Self(fresh.0.iter().map(inherit_entry).collect())
    }

    /// Panics unless the node has the loop.
    fn get_shard(&self, loop_id: LoopId) -> &ShardConditions {
        &self.0[self.0.partition_point(|entry| entry.first_loop_id <= loop_id) - 1]
    }

    fn get_condition(&self, loop_id: LoopId) -> &StartCondition {
        let ShardConditions { first_loop_id, conditions, .. } = self.get_shard(loop_id);
        &conditions[(loop_id - first_loop_id) as usize]
    }

    /// While `is_needed`, and until the loop has started, the replica proposes no epoch from the initial state.
    pub fn require_stored_state(&self, loop_id: LoopId, is_needed: bool) {
        self.get_condition(loop_id).needs_stored_state.store(is_needed, Relaxed);
    }

    /// True once the replica has joined the loop.
    pub fn has_started(&self, loop_id: LoopId) -> bool {
        self.get_condition(loop_id).has_started.load(Relaxed)
    }

    /// True if the loop has not started, and the replica has withheld its last proposal.
    pub fn is_blocked(&self, loop_id: LoopId) -> bool {
        !self.has_started(loop_id) && self.get_condition(loop_id).is_blocked.load(Relaxed)
    }

    /// Returns the peers whose states the replica refused at its last stall alarm, because they may lack its commands.
    pub fn get_conflicting_peers(&self, loop_id: LoopId) -> ReplicaSet {
        ReplicaSet::from_bits(self.get_condition(loop_id).conflicting_peers.load(Relaxed))
    }

    pub(crate) fn set_conflicting_peers(&self, loop_id: LoopId, peers: ReplicaSet) {
        self.get_condition(loop_id).conflicting_peers.store(peers.to_bits(), Relaxed);
    }

    /// True once the disk has a certificate that the loop has signed under the present layout and members since this process started.
    pub fn is_settled(&self, loop_id: LoopId) -> bool {
        self.get_condition(loop_id).settled_mark.load(Relaxed) == self.get_shard(loop_id).settled_mark
    }

    /// From now on, only certificates of the present layout and keys are valid for `loop_id`.
    pub fn note_settled(&self, loop_id: LoopId) {
        self.get_condition(loop_id).settled_mark.store(self.get_shard(loop_id).settled_mark, Relaxed);
    }

    pub(crate) fn note_start(&self, loop_id: LoopId, checkpoint_period: Period) {
        self.get_condition(loop_id).start_period.store(checkpoint_period, SeqCst);
        self.get_condition(loop_id).has_started.store(true, SeqCst);
    }

    /// True if the replica has joined the loop from a checkpoint before `period`.
    pub(crate) fn has_started_before(&self, loop_id: LoopId, period: Period) -> bool {
        let condition = self.get_condition(loop_id);
        condition.has_started.load(SeqCst) && condition.start_period.load(SeqCst) < period
    }

    /// Returns true if the replica may propose an epoch that starts from `base`. The initial state has period 0.
    pub fn check_base(&self, base: &Checkpoint) -> bool {
        let condition = self.get_condition(base.loop_id);
        condition.is_blocked.store(base.period == 0 && condition.needs_stored_state.load(Relaxed), Relaxed);
        !self.is_blocked(base.loop_id)
    }
}
