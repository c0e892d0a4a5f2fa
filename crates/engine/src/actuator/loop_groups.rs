//! Lets a *substitute* serve the loops of an actuator node's lane while a stalled worker, the *holder*, has the lane's lock.
//!
//! A few loops share a lock of their own, so the holder blocks only those that it is at. A substitute first interrupts the holder,
//! which from then on locks no further group and uses no further clock reading. So all that the holder has done precedes all that
//! substitutes do, and their blocks wait until the holder's are recorded. `journal/device-stalls.md` has the alternatives.

use crate::constants::{LOCK_RETRY_DELAY, LOCK_TIMEOUT, LOOP_GROUP_SIZE, SUBSTITUTION_PERIODS, WAITING_BLOCK_SIZE_MAX};
use crate::{Host, Work};
use quorumloop_protocol::Timing;
use quorumloop_wire::{ShardId, Time};
use spin::mutex::{SpinMutex, SpinMutexGuard};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicI64};

/// What the holder and the substitutes exchange. While its lock is held, no other worker substitutes.
pub struct Exchange<View> {
    /// What a substitute needs of the state under the lane's lock.
    pub view: View,
    block_sizes: Vec<usize>,
    /// Only a stall allocates.
    block_bytes: Vec<u8>,
}

impl<View> Exchange<View> {
    pub fn push_block(&mut self, block: &[u8]) {
        self.block_sizes.push(block.len());
        self.block_bytes.extend_from_slice(block);
    }
}

pub struct LoopGroups<Loop, View> {
    groups: Box<[SpinMutex<Vec<Loop>>]>,
    exchange: SpinMutex<Exchange<View>>,
    /// A substitute has started since the holder last called [`Self::record_waiting_blocks`].
    is_interrupted: AtomicBool,
    /// The monotonic time from which the holder counts as stalled.
    overdue_at: AtomicI64,
    timing: Timing,
}

impl<Loop, View> LoopGroups<Loop, View> {
    pub fn new(mut loops: impl Iterator<Item = Loop>, view: View, timing: Timing) -> Self {
        let take_group = || Some(Vec::from_iter(loops.by_ref().take(LOOP_GROUP_SIZE))).filter(|it| !it.is_empty());
        Self {
            groups: std::iter::from_fn(take_group).map(SpinMutex::new).collect(),
            exchange: Exchange { view, block_sizes: Vec::new(), block_bytes: Vec::new() }.into(),
            is_interrupted: false.into(),
            overdue_at: Time::MAX.into(),
            timing,
        }
    }

    /// Call after taking the lane's lock, with the monotonic time.
    #[inline]
    pub fn start_holding(&self, now: Time) {
        self.overdue_at.store(now + self.timing.delay_bound_ns, Relaxed);
    }

    /// True if a worker may substitute at the monotonic time `now`, given that the lane is locked.
    #[inline]
    pub fn needs_substitute(&self, now: Time) -> bool {
        let overdue_duration = now.saturating_sub(self.overdue_at.load(Relaxed));
        (0..self.timing.get_tick(SUBSTITUTION_PERIODS)).contains(&overdue_duration) && !self.exchange.is_locked()
    }

    /// If this is false, all earlier clock readings of the caller precede those of any substitute whose blocks wait.
    #[inline]
    pub fn is_interrupted(&self) -> bool {
        self.is_interrupted.load(SeqCst)
    }

    /// Returns the exchange, and true if no other substitute has followed the holder. The caller must read the clock afterwards.
    #[cold]
    pub fn start_substitution(&self) -> Option<(SpinMutexGuard<'_, Exchange<View>>, bool)> {
        let exchange = self.exchange.try_lock().filter(|it| it.block_bytes.len() < WAITING_BLOCK_SIZE_MAX)?;
        Some((exchange, !self.is_interrupted.swap(true, SeqCst)))
    }

    /// For the holder, which can then lock every group. Returns `None` if a substitute has stalled too.
    #[cold]
    pub fn lock_exchange(&self, host: &mut dyn Host) -> Option<SpinMutexGuard<'_, Exchange<View>>> {
        self.exchange.try_lock().or_else(|| retry_until_timeout(LOCK_TIMEOUT, host, |_| self.exchange.try_lock()))
    }

    /// Ends the interruption. The holder must have recorded its own blocks.
    #[cold]
    pub fn record_waiting_blocks(&self, exchange: &mut Exchange<View>, shard: ShardId, host: &mut dyn Host) {
        let mut bytes = &exchange.block_bytes[..];
        for size in exchange.block_sizes.drain(..) {
            host.record_block(shard, bytes.split_off(..size).expect("the sizes add up"));
        }
        exchange.block_bytes.clear();
        self.is_interrupted.store(false, SeqCst);
    }

    /// `has_exchange` tells that the caller has locked the exchange, as a substitute has.
    #[inline]
    pub fn create_cursor(&self, has_exchange: bool) -> LoopCursor<'_, Loop> {
        let is_interrupted = (!has_exchange).then_some(&self.is_interrupted);
        LoopCursor { groups: &self.groups, is_interrupted, locked_group: None }
    }
}

/// Calls `attempt` with the monotonic time until it has a result, or for `timeout`.
#[cold]
pub fn retry_until_timeout<T>(timeout: Time, host: &mut dyn Host, attempt: impl Fn(Time) -> Option<T>) -> Option<T> {
    let deadline = host.read_clock().monotonic + timeout;
    loop {
        let now = host.read_clock().monotonic;
        match attempt(now) {
            None if now < deadline => host.note_work(Work::TimeSlice(LOCK_RETRY_DELAY)),
            result => return result,
        }
        std::hint::spin_loop();
    }
}

/// Has at most one group locked.
pub struct LoopCursor<'a, Loop> {
    groups: &'a [SpinMutex<Vec<Loop>>],
    is_interrupted: Option<&'a AtomicBool>,
    locked_group: Option<(usize, SpinMutexGuard<'a, Vec<Loop>>)>,
}

impl<Loop> LoopCursor<'_, Loop> {
    /// Returns `None` to a substitute if the holder is at the loop's group, and to the holder once it is interrupted.
    #[inline]
    pub fn lock_loop(&mut self, loop_index: usize) -> Option<&mut Loop> {
        let group_index = loop_index / LOOP_GROUP_SIZE;
        if self.locked_group.as_ref().is_none_or(|&(index, _)| index != group_index) {
            self.locked_group = None;
            let guard = self.groups[group_index].try_lock();
            let guard = guard.filter(|_| !self.is_interrupted.is_some_and(|flag| flag.load(SeqCst)));
            self.locked_group = guard.map(|guard| (group_index, guard));
        }
        Some(&mut self.locked_group.as_mut()?.1[loop_index % LOOP_GROUP_SIZE])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_substitute_gets_all_groups_but_the_holders_and_the_holder_no_further_one() {
        let timing = Timing::new(2_000_000, 200_000);
        let loops = LoopGroups::new(0..3 * LOOP_GROUP_SIZE, (), timing);
        let list_loops = |cursor: &mut LoopCursor<usize>, indexes: std::ops::Range<usize>| {
            Vec::from_iter(indexes.filter_map(|index| cursor.lock_loop(index).copied()))
        };
        let mut holder = loops.create_cursor(false);
        loops.start_holding(0);
        holder.lock_loop(LOOP_GROUP_SIZE).unwrap();
        let times = [199_999, 200_000, 200_000 + timing.get_tick(SUBSTITUTION_PERIODS)];
        assert_eq!(times.map(|now| loops.needs_substitute(now)), [false, true, false]);

        let (_exchange, is_first) = loops.start_substitution().unwrap();
        assert!(is_first && !loops.needs_substitute(200_000));
        let free_loops = Vec::from_iter((0..LOOP_GROUP_SIZE).chain(2 * LOOP_GROUP_SIZE..3 * LOOP_GROUP_SIZE));
        assert_eq!(list_loops(&mut loops.create_cursor(true), 0..3 * LOOP_GROUP_SIZE), free_loops);
        let held_loops = Vec::from_iter(LOOP_GROUP_SIZE..2 * LOOP_GROUP_SIZE);
        assert_eq!(list_loops(&mut holder, LOOP_GROUP_SIZE..3 * LOOP_GROUP_SIZE), held_loops);
    }
}
