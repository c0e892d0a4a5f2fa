//! The periods in which the loops of a shard take their checkpoints.

use crate::{CHECKPOINT_INTERVAL_MAX, CHECKPOINT_PERIODS, Timing};
use quorumloop_wire::Period;

const _: () = assert!(CHECKPOINT_PERIODS.count_ones() == 1);

/// The most loops that take their checkpoints in the same period. Each group costs a signature and 3 verifications.
const GROUP_SIZE_MAX: usize = 64;

/// The fewest groups share the loops equally, so that the largest is as small as it can be without a further signature.
fn get_group_size(loop_count: usize) -> u16 {
    loop_count.div_ceil(loop_count.div_ceil(GROUP_SIZE_MAX)) as u16
}

/// A checkpoint costs a loop about two periods' work, so a large shard must neither take all at once nor in consecutive periods;
/// see `journal/checkpoint-peaks.md`. Reversing the bits of the group's number spreads any number of groups over the interval.
#[inline(always)]
fn get_group_offset(group: u16) -> Period {
    Period::from((group as u8).reverse_bits() >> (u8::BITS - CHECKPOINT_PERIODS.ilog2()))
}

/// Returns the periods by which the checkpoints of loop `index` precede those of the first of a shard's `loop_count` loops.
pub fn get_checkpoint_offset(index: usize, loop_count: usize) -> Period {
    get_group_offset(index as u16 / get_group_size(loop_count))
}

#[derive(Clone, Copy)]
pub(crate) struct CheckpointSchedule {
    /// A power of 2.
    interval: Period,
    phase: Period,
    group_size: u16,
}

impl CheckpointSchedule {
    pub fn new(timing: Timing, phase: Period, loop_count: usize) -> Self {
        let mut interval = CHECKPOINT_PERIODS;
        while interval > 1 && interval * timing.period_ns > CHECKPOINT_INTERVAL_MAX {
            interval /= 2;
        }
        Self { interval, phase, group_size: get_group_size(loop_count) }
    }

    /// Returns the last period up to `period` in which a checkpoint of loop `index` is due.
    #[inline(always)]
    pub fn get_checkpoint_period(self, index: usize, period: Period) -> Period {
        period - ((period + self.phase + get_group_offset(index as u16 / self.group_size)) & (self.interval - 1))
    }

    /// True if loop `index` may take or sign a checkpoint in `period` that a stall has made due in all loops at once. The groups take turns,
    /// within half an interval, so the log still reaches the last certificate.
    #[inline]
    pub fn has_turn(self, index: usize, period: Period) -> bool {
        (period + self.phase - Period::from(index as u16 / self.group_size)) & ((self.interval - 1) / 2) == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_period_without_checkpoints_follows_each_group() {
        let count_due_loops = |loop_count, period| {
            let schedule = CheckpointSchedule::new(Timing::new(2_000_000, 200_000), 3, loop_count);
            (0..loop_count).filter(|&index| schedule.get_checkpoint_period(index, period) == period).count()
        };
        let list_counts = |loop_count| Vec::from_iter((29..45).map(|period| count_due_loops(loop_count, period)));
        assert_eq!(list_counts(200), [50, 0, 0, 0].repeat(4));
        assert_eq!(list_counts(crate::SHARD_SIZE_MAX), [GROUP_SIZE_MAX, 0].repeat(8));
    }
}
