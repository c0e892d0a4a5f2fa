//! What a replica node's ordinary threads require of, and know about, each loop's first start in this process.

use crate::Shard;
use quorumloop_wire::{Checkpoint, LoopId};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

#[derive(Default)]
struct StartCondition {
    needs_stored_state: AtomicBool,
    /// The last state that the replica would have proposed was the initial one, against `needs_stored_state`.
    is_blocked: AtomicBool,
    has_started: AtomicBool,
    is_settled: AtomicBool,
}

/// The first loop id of each of the node's shards in ascending order, and the conditions of its loops.
pub struct StartConditions(Vec<(LoopId, Arc<[StartCondition]>)>);

impl StartConditions {
    pub(crate) fn new<'a>(shards: impl Iterator<Item = &'a Shard>) -> Self {
        let create_entry =
            |shard: &Shard| (shard.loops.start, shard.loops.clone().map(|_| Default::default()).collect());
        Self(shards.map(create_entry).collect())
    }

    /// Returns the shards of `fresh`, with the conditions of those that `self` has.
    pub(crate) fn create_successor(&self, fresh: &Self) -> Self {
        let find_entry = |first_loop_id| self.0.binary_search_by_key(&first_loop_id, |entry| entry.0).ok();
        Self(fresh.0.iter().map(|entry| find_entry(entry.0).map_or(entry, |index| &self.0[index]).clone()).collect())
    }

    /// Panics unless the node has the loop.
    fn get_condition(&self, loop_id: LoopId) -> &StartCondition {
        let (first_loop_id, conditions) = &self.0[self.0.partition_point(|entry| entry.0 <= loop_id) - 1];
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

    /// True once the disk has a certificate that the loop has signed under the present layout since this process started.
    pub fn is_settled(&self, loop_id: LoopId) -> bool {
        self.get_condition(loop_id).is_settled.load(Relaxed)
    }

    /// From now on, only certificates of the present layout and keys are valid for `loop_id`.
    pub fn note_settled(&self, loop_id: LoopId) {
        self.get_condition(loop_id).is_settled.store(true, Relaxed);
    }

    pub(crate) fn note_start(&self, loop_id: LoopId) {
        self.get_condition(loop_id).has_started.store(true, Relaxed);
    }

    /// Returns true if the replica may propose an epoch that starts from `base`. The initial state has period 0.
    pub fn check_base(&self, base: &Checkpoint) -> bool {
        let condition = self.get_condition(base.loop_id);
        condition.is_blocked.store(base.period == 0 && condition.needs_stored_state.load(Relaxed), Relaxed);
        !self.is_blocked(base.loop_id)
    }
}
