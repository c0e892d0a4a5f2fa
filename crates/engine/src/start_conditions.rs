//! What a replica node's ordinary threads require of, and know about, each loop's first start in this process.

use quorumloop_wire::{Checkpoint, LoopId};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

#[derive(Default)]
struct StartCondition {
    needs_stored_state: AtomicBool,
    /// The last state that the replica would have proposed was the initial one, against `needs_stored_state`.
    is_blocked: AtomicBool,
    has_started: AtomicBool,
    is_settled: AtomicBool,
}

/// By loop id.
pub struct StartConditions(Box<[StartCondition]>);

impl StartConditions {
    pub(crate) fn new(loop_id_end: LoopId) -> Self {
        Self((0..loop_id_end).map(|_| StartCondition::default()).collect())
    }

    /// While `is_needed`, and until the loop has started, the replica proposes no epoch from the initial state.
    pub fn require_stored_state(&self, loop_id: LoopId, is_needed: bool) {
        self.0[loop_id as usize].needs_stored_state.store(is_needed, Relaxed);
    }

    /// True once the replica has joined the loop.
    pub fn has_started(&self, loop_id: LoopId) -> bool {
        self.0[loop_id as usize].has_started.load(Relaxed)
    }

    /// True if the loop has not started, and the replica has withheld its last proposal.
    pub fn is_blocked(&self, loop_id: LoopId) -> bool {
        !self.has_started(loop_id) && self.0[loop_id as usize].is_blocked.load(Relaxed)
    }

    /// True once the disk has a certificate that the loop has signed under the present layout since this process started.
    pub fn is_settled(&self, loop_id: LoopId) -> bool {
        self.0[loop_id as usize].is_settled.load(Relaxed)
    }

    /// From now on, only certificates of the present layout and keys are valid for `loop_id`.
    pub fn note_settled(&self, loop_id: LoopId) {
        self.0[loop_id as usize].is_settled.store(true, Relaxed);
    }

    pub(crate) fn note_start(&self, loop_id: LoopId) {
        self.0[loop_id as usize].has_started.store(true, Relaxed);
    }

    /// Returns true if the replica may propose an epoch that starts from `base`. The initial state has period 0.
    pub fn check_base(&self, base: &Checkpoint) -> bool {
        let condition = &self.0[base.loop_id as usize];
        condition.is_blocked.store(base.period == 0 && condition.needs_stored_state.load(Relaxed), Relaxed);
        !self.is_blocked(base.loop_id)
    }
}
