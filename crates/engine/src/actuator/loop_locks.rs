//! Lets a *substitute* serve the loops of an actuator node's lane while a stalled worker, the *holder*, has the lane's lock.
//!
//! Each loop has a lock of its own, so the holder blocks only the one that it is at, and gets that loop's votes when it continues.
//! A substitute first interrupts the holder, which from then on locks no further loop and uses no further clock reading. So all
//! that the holder has done precedes all that substitutes do, and their blocks wait until the holder's are recorded.
//! `journal/device-stalls.md` has the alternatives.

use crate::constants::{LOCK_RETRY_DELAY, LOCK_TIMEOUT, SUBSTITUTION_PERIODS, WAITING_BLOCK_SIZE_MAX};
use crate::{Host, Work};
use quorumloop_protocol::Timing;
use quorumloop_wire::{LoopId, OutputStatement, Period, ShardId, Time};
use spin::mutex::{SpinMutex, SpinMutexGuard};
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicI64};

/// What the holder and the substitutes exchange. While its lock is held, no other worker substitutes.
pub struct Exchange<View> {
    /// What a substitute needs of the state under the lane's lock.
    pub view: View,
    block_sizes: Vec<usize>,
    /// Only a stall allocates.
    block_bytes: Vec<u8>,
    /// The statements for the loop that the holder has locked, by period, loop, replica and whether the vote is early.
    deferred_votes: BTreeMap<(Period, LoopId, usize, bool), Vec<u8>>,
}

impl<View> Exchange<View> {
    pub fn push_block(&mut self, block: &[u8]) {
        self.block_sizes.push(block.len());
        self.block_bytes.extend_from_slice(block);
    }

    /// Keeps `vote`, which is the parsed `statement`, for the holder. Returns false if it is repeated, or for neither `period` nor the next.
    #[cold]
    pub fn defer_vote(&mut self, replica: usize, (vote, statement): (&OutputStatement, &[u8]), period: Period) -> bool {
        let key = (vote.period, vote.loop_id, replica, vote.early_slot.is_some());
        let is_new = (period..=period + 1).contains(&vote.period) && !self.deferred_votes.contains_key(&key);
        self.deferred_votes.extend(is_new.then(|| (key, statement.to_vec())));
        is_new
    }

    /// Returns each replica index with its statement.
    pub fn take_deferred_votes(&mut self) -> impl Iterator<Item = (usize, Vec<u8>)> + use<View> {
        std::mem::take(&mut self.deferred_votes).into_iter().map(|((_, _, replica, _), statement)| (replica, statement))
    }
}

pub struct LoopLocks<Loop, View> {
    loops: Box<[SpinMutex<Loop>]>,
    exchange: SpinMutex<Exchange<View>>,
    /// A substitute has started since the holder last called [`Self::record_waiting_blocks`].
    is_interrupted: AtomicBool,
    /// The monotonic time from which the holder counts as stalled.
    overdue_at: AtomicI64,
    timing: Timing,
}

impl<Loop, View> LoopLocks<Loop, View> {
    pub fn new(loops: impl Iterator<Item = Loop>, view: View, timing: Timing) -> Self {
        Self {
            loops: loops.map(SpinMutex::new).collect(),
            exchange: Exchange {
                view,
                block_sizes: Vec::new(),
                block_bytes: Vec::new(),
                deferred_votes: BTreeMap::new(),
            }
            .into(),
            is_interrupted: false.into(),
            overdue_at: Time::MAX.into(),
            timing,
        }
    }

    pub fn get_loop_count(&self) -> usize {
        self.loops.len()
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

    /// For the holder, which can then lock every loop. Returns `None` if a substitute has stalled too.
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

    /// `has_exchange` tells that the caller has locked the exchange, as a substitute has. Returns `None` to a substitute if the
    /// holder is at that loop, and to the holder once it is interrupted.
    #[inline]
    pub fn lock_loop(&self, loop_index: usize, has_exchange: bool) -> Option<SpinMutexGuard<'_, Loop>> {
        self.loops[loop_index].try_lock().filter(|_| has_exchange || !self.is_interrupted())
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_substitute_gets_all_loops_but_the_holders_and_the_holder_no_further_one() {
        let timing = Timing::new(2_000_000, 200_000);
        let loops = LoopLocks::new(0..3, (), timing);
        let list_loops =
            |has_exchange| Vec::from_iter((0..3).filter_map(|index| Some(*loops.lock_loop(index, has_exchange)?)));
        loops.start_holding(0);
        let guard = loops.lock_loop(1, false).unwrap();
        let times = [199_999, 200_000, 200_000 + timing.get_tick(SUBSTITUTION_PERIODS)];
        assert_eq!(times.map(|now| loops.needs_substitute(now)), [false, true, false]);

        let (_exchange, is_first) = loops.start_substitution().unwrap();
        assert!(is_first && !loops.needs_substitute(200_000));
        assert_eq!(list_loops(true), [0, 2]);
        drop(guard);
        assert_eq!((list_loops(false), list_loops(true)), (vec![], vec![0, 1, 2]));
    }
}
