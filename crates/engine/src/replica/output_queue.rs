//! The loops of a shard whose outputs wait to share one signature.

use crate::budget::Budget;
use quorumloop_protocol::LoopSet;
use quorumloop_wire::Time;

/// Times are monotonic.
pub struct OutputQueue {
    loops: LoopSet,
    /// When the oldest of the waiting outputs became ready.
    pub oldest_at: Time,
    /// In signed batches.
    root_budget: Budget,
}

impl OutputQueue {
    pub fn new(root_budget: Budget) -> Self {
        Self { loops: LoopSet::EMPTY, oldest_at: 0, root_budget }
    }

    #[inline]
    pub fn get_loops(&self) -> LoopSet {
        self.loops
    }

    #[inline]
    pub fn set_loops(&mut self, loops: LoopSet, now: Time) {
        if std::mem::replace(&mut self.loops, loops).is_empty() {
            self.oldest_at = now;
        }
    }

    /// `get_delay` returns how long the oldest output may wait for others.
    #[inline]
    pub fn get_flush_time(&self, get_delay: impl FnOnce() -> Time) -> Time {
        if self.loops.is_empty() {
            return Time::MAX;
        }
        (self.oldest_at + get_delay()).max(self.root_budget.get_ready_time())
    }

    /// Empties the queue and charges one batch.
    #[inline]
    pub fn take_loops(&mut self, now: Time) -> LoopSet {
        self.root_budget.spend_tokens(1, now);
        std::mem::take(&mut self.loops)
    }
}
