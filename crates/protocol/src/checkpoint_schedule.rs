//! The periods in which the loops of a shard take their checkpoints.

use crate::{CHECKPOINT_INTERVAL_MAX, CHECKPOINT_PERIODS, Timing};
use quorumloop_wire::{BATCH_SIZE_MAX, Period};

const _: () = assert!(CHECKPOINT_PERIODS.count_ones() == 1);

#[derive(Clone, Copy)]
pub(crate) struct CheckpointSchedule {
    /// A power of 2.
    interval: Period,
    phase: Period,
}

impl CheckpointSchedule {
    pub fn new(timing: Timing, phase: Period) -> Self {
        let mut interval = CHECKPOINT_PERIODS;
        while interval > 1 && interval * timing.period_ns > CHECKPOINT_INTERVAL_MAX {
            interval /= 2;
        }
        Self { interval, phase }
    }

    /// Returns the last period up to `period` in which a checkpoint of loop `index` is due. Each batch of signatures has its own,
    /// so that a large shard does not take them all at once.
    #[inline(always)]
    pub fn get_checkpoint_period(self, index: usize, period: Period) -> Period {
        period - ((period + self.phase + (index / BATCH_SIZE_MAX) as Period) & (self.interval - 1))
    }
}
