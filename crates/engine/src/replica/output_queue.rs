//! The loops of a shard whose outputs wait to share one signature.

use crate::constants::IMMEDIATE_BATCH_COUNT;
use quorumloop_protocol::{Clock, LoopSet, Timing};
use quorumloop_wire::{Period, Time};

/// Times are monotonic.
pub struct OutputQueue {
    timing: Timing,
    loops: LoopSet,
    /// When the oldest of the waiting outputs became ready.
    pub oldest_at: Time,
    /// The period of the last batch, and the batches signed in it.
    batches: (Period, usize),
    next_batch_at: Time,
}

impl OutputQueue {
    pub fn new(timing: Timing) -> Self {
        Self { timing, loops: LoopSet::EMPTY, oldest_at: 0, batches: (0, 0), next_batch_at: Time::MIN }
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
        (self.oldest_at + get_delay()).max(self.next_batch_at)
    }

    /// Empties the queue.
    ///
    /// A faulty replica can time the decision of each loop, and a signature for each would overload the actuator. So after
    /// [`IMMEDIATE_BATCH_COUNT`], the next batch waits for half of the time that is left until a vote must be sent to meet its
    /// deadline. No output is held past that time, and the number of batches is logarithmic in the period.
    #[inline]
    pub fn take_loops(&mut self, clock: Clock) -> LoopSet {
        let period = self.timing.get_period(clock.now);
        self.batches = (period, if self.batches.0 == period { self.batches.1 + 1 } else { 1 });
        let slack = self.timing.get_tick(period + 1) - self.timing.delay_bound_ns - clock.now;
        self.next_batch_at = clock.monotonic + if self.batches.1 < IMMEDIATE_BATCH_COUNT { 0 } else { slack / 2 };
        std::mem::take(&mut self.loops)
    }
}
