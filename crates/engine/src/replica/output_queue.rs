//! The loops of a shard whose outputs wait to share one signature.

use crate::Shard;
use crate::constants::IMMEDIATE_BATCH_COUNT;
use quorumloop_protocol::{Clock, LoopSet, Timing};
use quorumloop_wire::{BATCH_SIZE_MAX, Period, Time};

/// Times are monotonic.
#[derive(Clone)]
pub struct OutputQueue {
    timing: Timing,
    loops: LoopSet,
    /// The first loop of each device.
    device_starts: LoopSet,
    /// When the oldest of the waiting outputs became ready.
    pub oldest_at: Time,
    /// The loops that the last addition brought, and its time.
    newest: (LoopSet, Time),
    /// The period of the last batch, and the batches signed in it.
    batches: (Period, usize),
    next_batch_at: Time,
}

impl OutputQueue {
    pub fn new(timing: Timing, shard: &Shard) -> Self {
        let device_starts =
            shard.devices.iter().map(|device| (device.loops.start - shard.loops.start) as usize).collect();
        Self {
            timing,
            loops: LoopSet::EMPTY,
            device_starts,
            oldest_at: 0,
            newest: (LoopSet::EMPTY, 0),
            batches: (0, 0),
            next_batch_at: Time::MIN,
        }
    }

    #[inline]
    pub fn get_loops(&self) -> LoopSet {
        self.loops
    }

    #[inline]
    pub fn set_loops(&mut self, loops: LoopSet, now: Time) {
        let older_loops = std::mem::replace(&mut self.loops, loops);
        if older_loops.is_empty() {
            self.oldest_at = now;
        }
        if !(loops - older_loops).is_empty() {
            self.newest = (loops - older_loops, now);
        }
    }

    /// `get_delay` returns how long the oldest output may wait for others. A full batch gains nothing from waiting.
    #[inline]
    pub fn get_flush_time(&self, get_delay: impl FnOnce() -> Time) -> Time {
        match self.loops.count_members() {
            0 => Time::MAX,
            BATCH_SIZE_MAX.. => self.oldest_at,
            _ => (self.oldest_at + get_delay()).max(self.next_batch_at),
        }
    }

    /// Takes the loops of one signature, so that the actuator verifies it while the next is made. A device's outputs are not
    /// split if they fit into one.
    ///
    /// Within a device, the batch ends at a multiple of [`BATCH_SIZE_MAX`] unless that takes a further signature. A loop that is late on some replicas
    /// would otherwise move another into their next batch, which then costs the actuator a further verification.
    fn take_full_batch(&mut self) -> Option<LoopSet> {
        let (first, end) = (self.loops.into_iter().next()?, self.loops.into_iter().nth(BATCH_SIZE_MAX)?);
        let aligned_end = end / BATCH_SIZE_MAX * BATCH_SIZE_MAX;
        let count_batches_from =
            |start| self.loops.select_members(|index| index >= start).count_members().div_ceil(BATCH_SIZE_MAX);
        let default_end = if count_batches_from(aligned_end) == count_batches_from(end) { aligned_end } else { end };
        let end = self
            .device_starts
            .into_iter()
            .filter(|start| (first + 1..=end).contains(start))
            .last()
            .unwrap_or(default_end);
        let loops = self.loops.select_members(|index| index < end);
        self.loops -= loops;
        if (self.loops - self.newest.0).is_empty() {
            self.oldest_at = self.newest.1;
        }
        Some(loops)
    }

    /// Takes a full batch, or else empties the queue.
    ///
    /// A faulty replica can time the decision of each loop, and a signature for each would overload the actuator. So after
    /// [`IMMEDIATE_BATCH_COUNT`], the next batch waits for half of the time that is left until a vote must be sent to meet its
    /// deadline. No output is held past that time, and the number of batches is logarithmic in the period.
    #[inline]
    pub fn take_loops(&mut self, clock: Clock) -> LoopSet {
        if let Some(loops) = self.take_full_batch() {
            return loops;
        }
        let period = self.timing.get_period(clock.now);
        self.batches = (period, if self.batches.0 == period { self.batches.1 + 1 } else { 1 });
        let slack = self.timing.get_tick(period + 1) - self.timing.delay_bound_ns - clock.now;
        self.next_batch_at = clock.monotonic + if self.batches.1 < IMMEDIATE_BATCH_COUNT { 0 } else { slack / 2 };
        std::mem::take(&mut self.loops)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_remainder_of_a_full_batch_waits_from_the_time_of_its_oldest_output() {
        let shard = &crate::place_loops(200, 200, 1, &[0, 1, 2, 3], &[4], 5)[0];
        for (first_loops, expected_time) in [(0..100, 1_100), (50..150, 100)] {
            let mut queue = OutputQueue::new(Timing::new(2_000_000, 200_000), shard);
            queue.set_loops(first_loops.collect(), 0);
            queue.set_loops((0..150).collect(), 1_000);
            assert_eq!(queue.take_loops(Clock { now: 1_000, monotonic: 1_000 }).count_members(), BATCH_SIZE_MAX);
            assert_eq!(queue.get_flush_time(|| 100), expected_time);
        }
    }

    #[test]
    fn a_missing_loop_moves_no_other_loop_to_another_batch_unless_that_saves_a_signature() {
        let shard = &crate::place_loops(300, 300, 1, &[0, 1, 2, 3], &[4], 5)[0];
        for (loop_count, expected_start) in [(130, 128), (256, 128), (257, 129)] {
            let mut queue = OutputQueue::new(Timing::new(2_000_000, 200_000), shard);
            queue.set_loops((0..loop_count).filter(|&index| index != 70).collect(), 0);
            queue.take_loops(Clock { now: 0, monotonic: 0 });
            assert_eq!(queue.get_loops().into_iter().next(), Some(expected_start), "loop_count={loop_count}");
        }
    }
}
