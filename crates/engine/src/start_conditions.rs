//! What a replica node's ordinary threads require of the state from which each loop first starts in this process.

use quorumloop_wire::{Checkpoint, LoopId, Period};
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};

#[derive(Default)]
struct StartCondition {
    required_period: AtomicI64,
    /// The last state that the replica would have proposed was older than `required_period`.
    is_blocked: AtomicBool,
    has_started: AtomicBool,
}

/// By loop.
pub struct StartConditions(Box<[StartCondition]>);

impl StartConditions {
    pub(crate) fn new(loop_count: LoopId) -> Self {
        Self((0..loop_count).map(|_| StartCondition::default()).collect())
    }

    /// Until the loop has started, the replica proposes no epoch from a checkpoint whose period is below `period`. The
    /// initial state has period 0.
    pub fn set_required_period(&self, loop_id: LoopId, period: Period) {
        self.0[loop_id as usize].required_period.store(period, Relaxed);
    }

    /// True once the replica has joined the loop.
    pub fn has_started(&self, loop_id: LoopId) -> bool {
        self.0[loop_id as usize].has_started.load(Relaxed)
    }

    /// True if the loop has not started, and the replica has withheld its last proposal.
    pub fn is_blocked(&self, loop_id: LoopId) -> bool {
        !self.has_started(loop_id) && self.0[loop_id as usize].is_blocked.load(Relaxed)
    }

    pub(crate) fn note_start(&self, loop_id: LoopId) {
        self.0[loop_id as usize].has_started.store(true, Relaxed);
    }

    /// Returns true if the replica may propose an epoch that starts from `base`.
    pub(crate) fn check_base(&self, base: &Checkpoint) -> bool {
        let condition = &self.0[base.loop_id as usize];
        let required_period = condition.required_period.load(Relaxed);
        condition.is_blocked.store(required_period > 0 && base.period < required_period, Relaxed);
        !self.is_blocked(base.loop_id)
    }
}
