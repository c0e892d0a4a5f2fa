//! Two copies of a shard's state, so that a worker which stalls with the lock of one stops nothing.
//!
//! A visit appends its input to a [`VisitLog`] before it changes the *leading* copy. An idle worker replays the log on the
//! *standby*. Once the leading copy has been locked for too long, the next visit replays the rest and continues on the standby.
//! A standby that lags too far is detached and costs nothing, until an idle worker overwrites it with the leading copy.
//! `journal/stalls.md` has the alternatives.

use super::backlog::{Backlog, Purpose};
use super::effects::VisitEffects;
use super::shard::ReplicaShard;
use super::steps::StepBatch;
use super::suspensions::Suspensions;
use super::visit::{Outcome, Visit};
use crate::commands::CommandOffers;
use crate::constants::{LOCK_RETRY_DELAY, LOCK_TIMEOUT, REPLAY_LAG_MAX, STANDBY_STEP_RATE_MAX};
use crate::lane::Lane;
use crate::link::{INBOX_SIZE, Inbox};
use crate::schedule::{WorkerContext, create_block_writer};
use crate::visit_log::{AppendError, Choices, LogCursor, VisitLog};
use crate::{BlockWriter, DropReason, Host, Node, Shard, Work};
use crossbeam_utils::CachePadded;
use quorumloop_protocol::{CHECKPOINT_PERIODS, Timing};
use quorumloop_wire::{ShardId, Time};
use spin::mutex::{SpinMutex, SpinMutexGuard};
use std::collections::VecDeque;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicI64, AtomicU64, fence};
use std::sync::{Arc, OnceLock};

struct StateCopy {
    state: ReplicaShard,
    cursor: LogCursor,
    /// The blocks of this copy's visits that wait for an earlier visit of the other: each visit's number and the size of its
    /// part of `unrecorded_bytes`.
    unrecorded_visits: VecDeque<(u64, usize)>,
    unrecorded_bytes: Vec<u8>,
}

impl StateCopy {
    fn create_mutex(copy_index: usize, state: ReplicaShard) -> CachePadded<SpinMutex<Self>> {
        // The blocks of about 100 periods. Only a stall touches these pages.
        let (unrecorded_visits, unrecorded_bytes) = (VecDeque::with_capacity(1 << 11), Vec::with_capacity(1 << 20));
        SpinMutex::new(Self { state, cursor: LogCursor::new(copy_index), unrecorded_visits, unrecorded_bytes }).into()
    }
}

/// All that a shard with one copy does not need.
struct Standby {
    second_copy: CachePadded<SpinMutex<StateCopy>>,
    log: VisitLog,
    /// Replays use it in place of the shard's lane, so that nothing is counted or published twice.
    replay_lane: Lane<()>,
    /// Only the holder of the copy that is behind locks it, so it is never contended.
    replayer: SpinMutex<Replayer>,
    /// The monotonic time from which a detached copy may be overwritten again.
    attach_at: AtomicI64,
}

/// The buffers for the visits of the log, which a worker replays while it holds the input of its own.
struct Replayer {
    visit: Visit,
    inbox: Inbox,
    block: BlockWriter,
}

pub struct ShardCopies {
    first_copy: CachePadded<SpinMutex<StateCopy>>,
    standby: OnceLock<Box<Standby>>,
    /// The monotonic time from which a worker that holds the leading copy counts as stalled.
    overdue_at: AtomicI64,
    /// The visits whose blocks are recorded. Only the next one may record and save, so no older state follows a newer one.
    recorded_count: AtomicU64,
    /// Only try-locked. While a stalled worker holds it, the other replicas offer the commands.
    commands: SpinMutex<CommandOffers>,
    /// Locked only while a step is suspended.
    suspensions: SpinMutex<Suspensions>,
}

/// Returns the fewest workers with which another can take over, and that have the time to do the locked part of each visit twice.
pub fn count_standby_workers(loop_count: usize, timing: Timing) -> usize {
    let step_rate = loop_count as f64 * 1e9 / timing.period_ns as f64;
    ((step_rate / STANDBY_STEP_RATE_MAX).ceil() as usize).max(2)
}

pub fn needs_standbys(node: &Node) -> bool {
    node.worker_count >= count_standby_workers(node.cluster.count_loops_of(node.get_id()), node.cluster.settings.timing)
}

impl ShardCopies {
    pub fn new(node: &Node, shard: &Shard, state: ReplicaShard) -> Self {
        Self {
            first_copy: StateCopy::create_mutex(0, state),
            standby: OnceLock::new(),
            overdue_at: Time::MIN.into(),
            recorded_count: 0.into(),
            commands: CommandOffers::new(node, shard).into(),
            suspensions: SpinMutex::default(),
        }
    }

    /// Adds a detached standby. `state` only provides its memory.
    pub fn allocate_standby(&self, node: &Node, shard: &Shard, state: ReplicaShard) {
        let settings = &node.cluster.settings;
        // The largest visit, and the usual ones of a checkpoint interval.
        let loop_size = 256 + settings.frame_layout.get_total_size() + settings.state_size;
        let size = 2 * INBOX_SIZE + (CHECKPOINT_PERIODS as usize * shard.loops.len() + 64) * loop_size;
        let mut replay_lane = Lane::new(node, shard, ());
        replay_lane.timeline = Arc::default();
        let visit = Visit::new(node, StepBatch::new(settings));
        _ = self.standby.set(Box::new(Standby {
            second_copy: StateCopy::create_mutex(1, state),
            log: VisitLog::new(REPLAY_LAG_MAX, size),
            replay_lane,
            replayer: Replayer { visit, inbox: Inbox::new(node), block: create_block_writer(node) }.into(),
            attach_at: Time::MIN.into(),
        }));
    }

    #[inline]
    fn get_copy(&self, index: usize) -> &SpinMutex<StateCopy> {
        self.standby.get().filter(|_| index == 1).map_or(&self.first_copy, |standby| &standby.second_copy)
    }

    #[inline]
    fn get_leader_index(&self) -> usize {
        self.standby.get().map_or(0, |standby| standby.log.get_leader_index())
    }

    /// Returns the number of visits that the standby has not applied, or `None` unless one is attached.
    #[inline]
    fn find_standby_lag(&self) -> Option<u64> {
        self.standby.get()?.log.find_lag()
    }

    /// Returns the index of the copy that a visit at `now` can lock.
    #[inline]
    pub fn find_free_copy(&self, now: Time) -> Option<usize> {
        let (index, is_free) = (self.get_leader_index(), |index: usize| !self.get_copy(index).is_locked());
        let is_standby_free = || self.find_standby_lag().is_some() && is_free(1 - index);
        match is_free(index) {
            true => Some(index),
            false => (now >= self.overdue_at.load(Relaxed) && is_standby_free()).then_some(1 - index),
        }
    }

    /// Replays one visit if a visit at `now` would have to replay several. A worker that holds no input meanwhile cannot
    /// delay a leading copy that was merely slow.
    #[inline]
    pub fn prepare_takeover(&self, node: &Node, now: Time, host: &mut dyn Host) -> bool {
        self.find_free_copy(now) == Some(1 - self.get_leader_index()) && self.replay_visit(node, 1, host)
    }

    /// Replays one visit that its worker has finished. A takeover must find any other in the log, to send its messages and to
    /// repeat its task.
    pub fn replay_finished_visit(&self, node: &Node, host: &mut dyn Host) -> bool {
        let lag = self.find_standby_lag();
        (lag > Some(1) || lag == Some(1) && !self.get_copy(self.get_leader_index()).is_locked())
            && self.replay_visit(node, 0, host)
    }

    /// Applies one visit to the standby, unless that is locked, detached or at most `lag_max` visits behind.
    fn replay_visit(&self, node: &Node, lag_max: u64, host: &mut dyn Host) -> bool {
        self.find_standby_lag() > Some(lag_max)
            && (self.get_copy(1 - self.get_leader_index()).try_lock())
                .is_some_and(|mut copy| self.replay_entry(node, &mut copy, host).is_some())
    }

    /// Overwrites a detached standby with the leading copy, which stops the shard for about as long as a period's visits. So
    /// it happens at most once per checkpoint interval. Returns true if it has.
    pub fn attach_standby(&self, node: &Node, now: Time, host: &mut dyn Host) -> bool {
        let Some(Standby { log, attach_at, .. }) = self.standby.get().map(Box::as_ref) else { return false };
        if log.find_lag().is_some() || now < attach_at.load(Relaxed) {
            return false;
        }
        let index = log.get_leader_index();
        let Some(mut copy) = self.get_copy(1 - index).try_lock() else { return false };
        let Some(mut leader) = self.get_copy(index).try_lock().filter(|_| log.get_leader_index() == index) else {
            return false;
        };
        attach_at.store(now + CHECKPOINT_PERIODS * node.cluster.settings.timing.period_ns, Relaxed);
        copy.state.clone_from(&leader.state);
        host.note_work(Work::PreemptionPoint);
        log.attach_copy(&mut copy.cursor, &mut leader.cursor);
        true
    }

    /// Leaves the visit's messages in the replayer, and returns their cause time.
    fn replay_entry(&self, node: &Node, copy: &mut StateCopy, host: &mut dyn Host) -> Option<Time> {
        let Standby { log, replay_lane, replayer, .. } = &**self.standby.get()?;
        let (mut choices, mut reader) = log.find_entry(&copy.cursor)?;
        let Replayer { visit, inbox, block } = &mut *replayer.lock();
        visit.clear_output();
        visit.read_entry(inbox, &mut reader);
        let outcome = visit.advance_state(&mut copy.state, (node, replay_lane), (inbox, block), &mut choices, host);
        self.finish_visit(&mut copy.cursor, visit, choices, host).then_some(outcome.caused_at)
    }

    /// Returns false if the other copy has derived another output from the same visit, which takes corrupt memory or a bug.
    /// The other may have sent that, and this one has not, so this one is detached.
    #[inline]
    fn finish_visit(
        &self,
        cursor: &mut LogCursor,
        visit: &mut Visit,
        mut choices: Choices,
        host: &mut dyn Host,
    ) -> bool {
        match self.standby.get().filter(|_| choices.are_shared()) {
            None => cursor.applied_count += 1,
            Some(standby) if visit.compare_output(&mut choices) => standby.log.finish_entry(cursor),
            Some(standby) => {
                standby.log.detach_copy(cursor);
                visit.clear_output();
                host.report_divergence();
                return false;
            }
        }
        true
    }

    /// Returns `None` after [`LOCK_TIMEOUT`].
    #[inline]
    fn lock_copy(&self, host: &mut dyn Host) -> Option<SpinMutexGuard<'_, StateCopy>> {
        let (mut now, mut deadline) = (Time::MIN, None);
        loop {
            if let Some(copy) = self.find_free_copy(now).and_then(|index| self.get_copy(index).try_lock()) {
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
        visit: &mut Visit,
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
        let standby = self.standby.get();
        let mut choices = loop {
            let last_caused_at = std::iter::from_fn(|| self.replay_entry(node, copy, host)).last();
            if let Some((caused_at, standby)) = last_caused_at.zip(standby) {
                // The author of the last entry has stalled, perhaps before it has sent anything or announced its task.
                standby.replayer.lock().visit.outbox.send_messages(node, lane, sender, caused_at, host);
                visit.is_repeat = true;
            }
            self.complete_input((node, lane), &copy.state, visit, host);
            let Some(Standby { log, .. }) = standby.map(Box::as_ref) else { break Choices::default() };
            match log
                .append_entry(&mut copy.cursor, Visit::count_choices(inbox), |writer| visit.write_entry(inbox, writer))
            {
                Ok(choices) => break choices,
                Err(AppendError::Outdated) => {}
                Err(AppendError::Detached) => return drop_input(),
            }
        };
        // If the process was stopped since the poll began, the next poll must still see that gap.
        lane.visited_at.store(inbox.polled_at, Relaxed);
        let outcome = visit.advance_state(&mut copy.state, (node, lane), (inbox, block), &mut choices, host);
        let number = copy.cursor.applied_count;
        if !self.finish_visit(&mut copy.cursor, visit, choices, host) {
            self.skip_blocks(number + 1, lane.shard.id, host);
            return drop_input();
        }
        self.record_visit((node, lane), (copy, number), visit, block, host);
        if copy.state.has_suspended_steps() {
            self.suspensions.lock().publish_priorities(&copy.state.replica);
        }
        copy.state.publish_status(lane, backlog, outcome.clock);
        fence(SeqCst);
        if self.get_leader_index() != copy.cursor.copy_index {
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
        visit.suspended_loops = Default::default();
        visit.resumable_ids.clear();
        if state.needs_suspensions(&mut visit.steps) {
            let mut suspensions = self.suspensions.lock();
            visit.suspended_loops = suspensions.update_suspensions(&mut visit.steps, visit.wall.monotonic);
            if visit.is_repeat {
                visit.resumable_ids.extend(suspensions.list_resumable_ids(visit.wall.monotonic));
            }
        }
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
        if self.recorded_count.load(Acquire) < number {
            let bytes = block.find_block().unwrap_or_default();
            return self.queue_block((copy, number), lane.shard.id, bytes, host);
        }
        // False if this worker has stalled for so long that the other copy has skipped the visit.
        let is_next = || self.recorded_count.load(Acquire) == number;
        if let Some(mut commands) = self.commands.try_lock().filter(|_| is_next()) {
            let effects = &mut VisitEffects::new(&mut visit.outbox, block, &lane.shard, node);
            commands.record_saved_commands(effects);
            copy.state.replica.save_certificates(|index, bytes| {
                effects.record_certificate(lane.shard.loops.start + index as u32, bytes);
                commands.save_certificate(index, bytes, host)
            });
        }
        if is_next() {
            lane.record_block(block, host);
            self.recorded_count.fetch_max(number + 1, Release);
        }
    }

    /// Keeps the block of visit `number` until the other copy's are recorded. If the queue is full, those are lost.
    #[cold]
    fn queue_block(&self, (copy, number): (&mut StateCopy, u64), shard: ShardId, bytes: &[u8], host: &mut dyn Host) {
        if let Some(mut other) = self.get_copy(1 - copy.cursor.copy_index).try_lock() {
            self.record_waiting_blocks(&mut other, shard, host);
        }
        let StateCopy { unrecorded_visits: visits, unrecorded_bytes, .. } = copy;
        if visits.len() == visits.capacity() || unrecorded_bytes.len() + bytes.len() > unrecorded_bytes.capacity() {
            self.skip_blocks(visits.front().map_or(number, |&(number, _)| number), shard, host);
            self.record_waiting_blocks(copy, shard, host);
        }
        copy.unrecorded_visits.push_back((number, bytes.len()));
        copy.unrecorded_bytes.extend_from_slice(bytes);
        self.record_waiting_blocks(copy, shard, host);
    }

    /// Reports the unrecorded blocks before that of visit `number` as lost.
    #[cold]
    fn skip_blocks(&self, number: u64, shard: ShardId, host: &mut dyn Host) {
        if self.recorded_count.fetch_max(number, Release) < number {
            host.record_block(shard, &[]);
        }
    }

    #[inline]
    fn record_waiting_blocks(&self, copy: &mut StateCopy, shard: ShardId, host: &mut dyn Host) {
        let (mut offset, get_next_number) = (0, || self.recorded_count.load(Acquire));
        while let Some((number, size)) = copy.unrecorded_visits.pop_front_if(|visit| visit.0 <= get_next_number()) {
            if size > 0 && number == get_next_number() {
                host.record_block(shard, &copy.unrecorded_bytes[offset..][..size]);
            }
            offset += size;
            self.recorded_count.fetch_max(number + 1, Release);
        }
        copy.unrecorded_bytes.drain(..offset);
    }
}
