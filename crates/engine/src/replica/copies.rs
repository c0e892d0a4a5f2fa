//! Two copies of a shard's state, so that a worker which stalls with the lock of one stops nothing.
//!
//! A visit appends its input to a [`VisitLog`] before it changes the *leading* copy. An idle worker replays the log on the
//! *standby*. Once the leading copy has been locked for too long, the next visit replays the rest and continues on the standby.
//! `journal/stalls.md` has the alternatives.

use super::backlog::{Backlog, Purpose};
use super::effects::VisitEffects;
use super::shard::{ReplicaShard, Suspensions};
use super::steps::StepBatch;
use super::visit::{Outcome, Visit};
use crate::commands::CommandOffers;
use crate::constants::{LOCK_RETRY_DELAY, LOCK_TIMEOUT, STANDBY_STEP_RATE_MAX};
use crate::lane::Lane;
use crate::link::{INBOX_SIZE, Inbox};
use crate::schedule::{WorkerContext, create_block_writer};
use crate::visit_log::{AppendError, Choices, LogCursor, VisitLog};
use crate::{BlockWriter, DropReason, Host, Node, Shard, Work};
use crossbeam_utils::CachePadded;
use quorumloop_protocol::{CHECKPOINT_PERIODS, allocate_vector};
use quorumloop_wire::{ShardId, Time};
use spin::mutex::{SpinMutex, SpinMutexGuard};
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, AtomicUsize, fence};

struct StateCopy {
    state: ReplicaShard,
    cursor: LogCursor,
    /// The blocks of this copy's visits that wait for an earlier visit of the other: each visit's number and the size of its
    /// part of `unrecorded_bytes`.
    unrecorded_visits: VecDeque<(u64, usize)>,
    unrecorded_bytes: Vec<u8>,
}

pub struct Standby {
    log: VisitLog,
    /// Replays use it in place of the shard's lane, so that nothing is counted or published twice.
    replay_lane: Lane<()>,
}

pub struct ShardCopies {
    copies: Vec<CachePadded<SpinMutex<StateCopy>>>,
    standby: Option<Standby>,
    /// Bit `i` is set once copy `i` has diverged. The other then goes on alone.
    diverged_mask: AtomicUsize,
    /// The last visit found the log full, and the standby locked.
    is_log_full: AtomicBool,
    /// The monotonic time from which a worker that holds the leading copy counts as stalled.
    overdue_at: AtomicI64,
    /// The visits whose blocks are recorded. Only the next one may record and save, so no older state follows a newer one.
    recorded_count: AtomicU64,
    /// Only try-locked. While a stalled worker holds it, the other replicas offer the commands.
    commands: SpinMutex<CommandOffers>,
    /// Locked only while a step is suspended.
    suspensions: SpinMutex<Suspensions>,
}

/// One worker's buffers for the visits of the log, which it replays while it holds the input of its own.
pub struct Replayer {
    visit: Visit,
    inbox: Inbox,
    block: BlockWriter,
}

impl Replayer {
    pub fn new(node: &Node) -> Self {
        let visit = Visit::new(node, StepBatch::new(&node.cluster.settings, Arc::default()));
        Self { visit, inbox: Inbox::new(node), block: create_block_writer(node) }
    }
}

/// Returns 2 if another worker can take over, and the workers have the time to do the locked part of each visit twice.
pub fn count_copies(node: &Node) -> usize {
    let step_rate =
        node.cluster.count_loops_of(node.get_id()) as f64 * 1e9 / node.cluster.settings.timing.period_ns as f64;
    1 + usize::from(node.worker_count > 1 && step_rate <= STANDBY_STEP_RATE_MAX * node.worker_count as f64)
}

impl Standby {
    pub fn new(node: &Node, shard: &Shard) -> Self {
        let settings = &node.cluster.settings;
        // The largest visit, and the usual ones of a checkpoint interval.
        let loop_size = 256 + settings.frame_layout.get_total_size() + settings.state_size;
        let size = 2 * INBOX_SIZE + (CHECKPOINT_PERIODS as usize * shard.loops.len() + 64) * loop_size;
        let mut replay_lane = Lane::new(node, shard, ());
        replay_lane.timeline = Arc::default();
        Self { log: VisitLog::new(CHECKPOINT_PERIODS as usize * 64, size), replay_lane }
    }
}

impl ShardCopies {
    /// `states` must be identical, and two if there is a `standby`.
    pub fn new(node: &Node, shard: &Shard, states: Vec<ReplicaShard>, standby: Option<Standby>) -> Self {
        let create_copy = |(index, state)| {
            let (unrecorded_visits, unrecorded_bytes) = (VecDeque::with_capacity(64), allocate_vector(1 << 16));
            SpinMutex::new(StateCopy { state, cursor: LogCursor::new(index), unrecorded_visits, unrecorded_bytes })
                .into()
        };
        Self {
            copies: states.into_iter().enumerate().map(create_copy).collect(),
            standby,
            diverged_mask: 0.into(),
            is_log_full: false.into(),
            overdue_at: Time::MIN.into(),
            recorded_count: 0.into(),
            commands: CommandOffers::new(node, shard).into(),
            suspensions: SpinMutex::default(),
        }
    }

    #[inline]
    fn find_standby(&self) -> Option<&Standby> {
        self.standby.as_ref().filter(|_| self.diverged_mask.load(Acquire) == 0)
    }

    #[inline]
    fn get_leader_index(&self) -> usize {
        self.find_standby()
            .map_or_else(|| self.diverged_mask.load(Relaxed) % 2, |standby| standby.log.get_leader_index())
    }

    /// Returns the index of the copy that a visit at `now` can lock.
    #[inline]
    pub fn find_free_copy(&self, now: Time) -> Option<usize> {
        let (index, is_free) = (self.get_leader_index(), |index: usize| !self.copies[index].is_locked());
        let is_standby_free = || self.find_standby().is_some() && is_free(1 - index);
        match is_free(index) {
            true => (!self.is_log_full.load(Relaxed) || is_free(1 - index)).then_some(index),
            false => (now >= self.overdue_at.load(Relaxed) && is_standby_free()).then_some(1 - index),
        }
    }

    #[inline]
    fn try_lock_copy(&self, index: usize) -> Option<SpinMutexGuard<'_, StateCopy>> {
        self.copies[index].try_lock().filter(|_| self.diverged_mask.load(Relaxed) >> index & 1 == 0)
    }

    /// Returns false if the other copy has derived another output from the same visit, which takes corrupt memory or a bug.
    /// The other may have sent that, and this one has not, so this one is never used again.
    #[inline]
    fn finish_entry(&self, log: &VisitLog, cursor: &mut LogCursor, is_same: bool, host: &mut dyn Host) -> bool {
        if is_same {
            log.finish_entry(cursor);
        } else {
            self.diverged_mask.store(1 << cursor.copy_index, Release);
            host.report_divergence();
        }
        is_same
    }

    /// Returns the number of visits that the standby has not applied.
    #[inline]
    pub fn get_standby_lag(&self) -> u64 {
        self.find_standby().map_or(0, |Standby { log, .. }| log.count_unapplied_entries(1 - log.get_leader_index()))
    }

    /// Applies one visit to the standby. Returns false if that is locked or has applied all.
    pub fn replay_visit(&self, node: &Node, replayer: &mut Replayer, host: &mut dyn Host) -> bool {
        let Some(mut copy) = self.try_lock_copy(1 - self.get_leader_index()) else { return false };
        self.replay_entry(node, &mut copy, replayer, host).is_some()
    }

    /// Leaves the visit's messages in `replayer`, and returns their cause time.
    fn replay_entry(
        &self,
        node: &Node,
        copy: &mut StateCopy,
        replayer: &mut Replayer,
        host: &mut dyn Host,
    ) -> Option<Time> {
        let (Standby { log, replay_lane }, Replayer { visit, inbox, block }) = (self.find_standby()?, replayer);
        let (mut choices, mut reader) = log.find_entry(&copy.cursor)?;
        visit.clear_output();
        visit.read_entry(inbox, &mut reader);
        let outcome = visit.advance_state(&mut copy.state, (node, replay_lane), (inbox, block), &mut choices, host);
        self.finish_entry(log, &mut copy.cursor, visit.compare_output(&mut choices), host).then_some(())?;
        self.record_waiting_blocks(copy, replay_lane.shard.id, host);
        Some(outcome.caused_at)
    }

    /// Returns `None` after [`LOCK_TIMEOUT`].
    #[inline]
    fn lock_copy(&self, host: &mut dyn Host) -> Option<SpinMutexGuard<'_, StateCopy>> {
        let (mut now, mut deadline) = (Time::MIN, None);
        loop {
            if let Some(copy) = self.find_free_copy(now).and_then(|index| self.try_lock_copy(index)) {
                return Some(copy);
            }
            now = host.read_clock().monotonic;
            if now > *deadline.get_or_insert(now + LOCK_TIMEOUT) {
                return None;
            }
            host.note_work(Work::TimeSlice(LOCK_RETRY_DELAY));
            std::hint::spin_loop();
        }
    }

    /// Does the locked part of a visit. Returns `None` if no copy can take it. The caller then drops its
    /// input: retransmission and repetition recover that, and the worker stays available for other lanes.
    pub fn advance_shard(
        &self,
        context: &mut WorkerContext<()>,
        (lane_index, purpose): (usize, Purpose),
        backlog: &Backlog,
        (visit, mut replayer): (&mut Visit, Option<&mut Replayer>),
        host: &mut dyn Host,
    ) -> Option<Outcome> {
        let WorkerContext { pool, inbox, block, sender, .. } = context;
        let (node, lane) = (&pool.node, &pool.lanes[lane_index]);
        let drop_input = || {
            lane.links.iter().for_each(|link| lane.count_drops(link, DropReason::ShardLocked, 1));
            lane.needs_repeat.store(true, Relaxed);
            None
        };
        let Some(mut copy) = self.lock_copy(host) else { return drop_input() };
        let copy = &mut *copy;
        (visit.purpose, visit.is_repeat) = (purpose, false);
        let (mut choices, log) = loop {
            let replay_entry = || self.replay_entry(node, copy, replayer.as_mut()?, host);
            let last_caused_at = std::iter::from_fn(replay_entry).last();
            if self.diverged_mask.load(Relaxed) >> copy.cursor.copy_index & 1 == 1 {
                return drop_input();
            }
            if let Some((caused_at, replayer)) = last_caused_at.zip(replayer.as_mut()) {
                // The author of the last entry has stalled, perhaps before it has sent anything or announced its task.
                replayer.visit.outbox.send_messages(node, lane, sender, caused_at, host);
                visit.is_repeat = true;
            }
            self.complete_input((node, lane), &copy.state, visit, host);
            let (Some(Standby { log, .. }), Some(replayer)) = (self.find_standby(), &mut replayer) else {
                break (Choices::default(), None);
            };
            match log
                .append_entry(&mut copy.cursor, Visit::count_choices(inbox), |writer| visit.write_entry(inbox, writer))
            {
                Ok(choices) => break (choices, Some(log)),
                Err(AppendError::Outdated) => {}
                // No worker has been idle.
                Err(AppendError::Full) if self.replay_visit(node, replayer, host) => {
                    while self.replay_visit(node, replayer, host) {}
                }
                Err(AppendError::Full) => {
                    self.is_log_full.store(true, Relaxed);
                    return drop_input();
                }
            }
        };
        self.is_log_full.store(false, Relaxed);
        // If the process was stopped since the poll began, the next poll must still see that gap.
        lane.visited_at.store(inbox.polled_at, Relaxed);
        let outcome = visit.advance_state(&mut copy.state, (node, lane), (inbox, block), &mut choices, host);
        let number = copy.cursor.applied_count;
        match log {
            Some(log) if !self.finish_entry(log, &mut copy.cursor, visit.compare_output(&mut choices), host) => {
                visit.clear_output();
                return drop_input();
            }
            Some(_) => {}
            None => copy.cursor.applied_count += 1,
        }
        self.record_visit((node, lane), (copy, number), visit, block, host);
        copy.state.publish_status(lane, backlog, outcome.clock);
        fence(SeqCst);
        if log.is_some_and(|log| log.find_entry(&copy.cursor).is_some()) {
            // This worker has stalled, and may just have replaced the status of a later visit.
            lane.wake_at.store(Time::MIN, Relaxed);
        }
        Some(outcome)
    }

    /// Adds to `visit` what the clock and the other threads contribute. It may be called again for the same visit.
    #[inline]
    fn complete_input(
        &self,
        (node, lane): (&Node, &Lane<()>),
        state: &ReplicaShard,
        visit: &mut Visit,
        host: &mut dyn Host,
    ) {
        visit.wall = host.read_clock();
        self.overdue_at.store(visit.wall.monotonic + node.cluster.settings.timing.delay_bound_ns, Relaxed);
        visit.is_repeat |= lane.needs_repeat.load(Relaxed) && lane.needs_repeat.swap(false, Relaxed);
        visit.is_stopping = node.is_stopping.load(Relaxed);
        visit.suspended_loops = match state.needs_suspensions(&mut visit.steps) {
            true => self.suspensions.lock().update_suspensions(&mut visit.steps),
            false => Default::default(),
        };
        if let Some(mut commands) = self.commands.try_lock().filter(|commands| commands.is_active()) {
            commands.offer_commands(&state.replica, state.convert_clock(visit.wall), &mut visit.command_frames);
        }
    }

    /// Saves the new certificates and records the block of visit `number`, or keeps that until the earlier visits are recorded.
    #[inline]
    fn record_visit(
        &self,
        (node, lane): (&Node, &Lane<()>),
        (copy, number): (&mut StateCopy, u64),
        visit: &mut Visit,
        block: &mut BlockWriter,
        host: &mut dyn Host,
    ) {
        self.record_waiting_blocks(copy, lane.shard.id, host);
        if !self.is_next_to_record(number) {
            let bytes = block.find_block().unwrap_or_default();
            copy.unrecorded_visits.push_back((number, bytes.len()));
            return copy.unrecorded_bytes.extend_from_slice(bytes);
        }
        if let Some(mut commands) = self.commands.try_lock() {
            let effects = &mut VisitEffects::new(&mut visit.outbox, block, &lane.shard, &node.cluster);
            commands.record_saved_commands(effects);
            copy.state.replica.save_certificates(|index, bytes| {
                effects.record_certificate(lane.shard.loops.start + index as u32, bytes);
                commands.save_certificate(index, bytes, host)
            });
        }
        lane.record_block(block, host);
        self.recorded_count.store(number + 1, Release);
    }

    #[inline]
    fn is_next_to_record(&self, number: u64) -> bool {
        self.recorded_count.load(Acquire) == number || self.find_standby().is_none()
    }

    #[inline]
    fn record_waiting_blocks(&self, copy: &mut StateCopy, shard: ShardId, host: &mut dyn Host) {
        let (mut offset, is_next) = (0, |(number, _): &mut (u64, usize)| self.is_next_to_record(*number));
        while let Some((number, size)) = copy.unrecorded_visits.pop_front_if(is_next) {
            if size > 0 {
                host.record_block(shard, &copy.unrecorded_bytes[offset..][..size]);
            }
            offset += size;
            self.recorded_count.store(number + 1, Release);
        }
        copy.unrecorded_bytes.drain(..offset);
    }
}
