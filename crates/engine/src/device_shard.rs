//! A shard in a sensor or actuator node. Each loop has its own lock, so a worker that stalls blocks at most one.
//!
//! Visits may overlap. One that reaches a loop after a later visit continues under a new number. So every loop sees the visits,
//! and their clock readings, in the order of their numbers.

use crate::constants::LOCK_RETRY_DELAY;
use crate::lane::Lane;
use crate::link::Inbox;
use crate::timeline::{ClockOutbox, LaneTimeline};
use crate::visit_order::{BlockPosition, VisitOrder, WaitingBlocks};
use crate::{BlockWriter, DropReason, Host, Node, Shard, Work};
use crossbeam_utils::atomic::AtomicCell;
use quorumloop_protocol::{Clock, Timing};
use quorumloop_wire::{Period, REPLICA_COUNT, ShardId, Time};
use spin::mutex::{SpinMutex, SpinMutexGuard};
use std::sync::atomic::Ordering::Relaxed;

/// What a visit needs of the timeline. It is written only when a node's timeline changes.
#[derive(Clone, Copy, PartialEq)]
struct TimelineView {
    offset: Time,
    /// By replica: the timeline id with which its votes count.
    voter_ids: [Option<u32>; REPLICA_COUNT],
}

pub struct VisitedLoop<Loop> {
    visit_number: u64,
    pub state: Loop,
}

pub struct DeviceShard<Loop> {
    id: ShardId,
    timing: Timing,
    loops: Box<[SpinMutex<VisitedLoop<Loop>>]>,
    order: VisitOrder,
    /// While a stalled worker holds it, clock messages are lost.
    timeline: SpinMutex<LaneTimeline>,
    view: AtomicCell<TimelineView>,
}

/// Returns `None` if `mutex` stays locked for [`LOCK_RETRY_DELAY`], so that its holder has stalled.
#[inline]
fn lock_unless_stalled<'a, T>(mutex: &'a SpinMutex<T>, host: &mut dyn Host) -> Option<SpinMutexGuard<'a, T>> {
    mutex.try_lock().or_else(|| wait_for_lock(mutex, host))
}

#[cold]
fn wait_for_lock<'a, T>(mutex: &'a SpinMutex<T>, host: &mut dyn Host) -> Option<SpinMutexGuard<'a, T>> {
    let deadline = host.read_clock().monotonic + LOCK_RETRY_DELAY;
    host.note_work(Work::TimeSlice(LOCK_RETRY_DELAY));
    loop {
        let (is_overdue, guard) = (host.read_clock().monotonic >= deadline, mutex.try_lock());
        if is_overdue || guard.is_some() {
            return guard;
        }
    }
}

impl<Loop> DeviceShard<Loop> {
    pub fn new(node: &Node, shard: &Shard, wall: Clock, loops: impl Iterator<Item = Loop>) -> Self {
        Self {
            id: shard.id,
            timing: node.cluster.settings.timing,
            loops: loops.map(|state| VisitedLoop { visit_number: 0, state }.into()).collect(),
            order: VisitOrder::default(),
            timeline: LaneTimeline::new(node, shard, wall).into(),
            view: TimelineView { offset: wall.get_offset(), voter_ids: [None; _] }.into(),
        }
    }

    /// Handles the clock messages of `inbox`, and queues those that are due. Returns the monotonic time of the next request.
    #[inline]
    pub fn update_timeline(&self, input: (&Lane<()>, &Inbox), outbox: &mut ClockOutbox, host: &mut dyn Host) -> Time {
        let Some(mut guard) = lock_unless_stalled(&self.timeline, host) else { return Time::MAX };
        let offset = guard.update_clock(input, host.read_clock(), outbox, Default::default).get_offset();
        let view = TimelineView { offset, voter_ids: std::array::from_fn(|index| guard.timeline.find_voter_id(index)) };
        if view != self.view.load() {
            self.view.store(view);
        }
        guard.timeline.get_request_time()
    }

    /// Lets a user's controller compute the safe setpoints of many loops in one exchange with its process. `find_argument`
    /// returns the setpoints of a loop that will need them, and `buffer` has room for all.
    #[inline]
    pub fn prepare_safe_setpoints(
        &self,
        node: &Node,
        buffer: &mut Vec<f32>,
        find_argument: impl Fn(&Loop) -> Option<&[f32]>,
    ) {
        if node.cluster.program.is_isolated() {
            buffer.clear();
            for guard in self.loops.iter().filter_map(SpinMutex::try_lock) {
                buffer.extend_from_slice(find_argument(&guard.state).unwrap_or_default());
            }
            node.cluster.program.prepare_safe_setpoints(buffer.chunks_exact(node.cluster.settings.setpoint_count));
        }
    }

    /// Returns true if no block of `waiting` is left.
    #[inline]
    pub fn flush_blocks(&self, waiting: &mut WaitingBlocks, host: &mut dyn Host) -> bool {
        waiting.flush_blocks(&self.order, |bytes| self.record_bytes(bytes, host))
    }

    #[inline]
    fn record_bytes(&self, bytes: &[u8], host: &mut dyn Host) {
        if !bytes.is_empty() {
            host.record_block(self.id, bytes);
        }
    }

    /// The caller must end the visit with [`DeviceVisit::finish_visit`]. `polled_at` is the monotonic time of its poll. With
    /// `waiting`, which all or none of a shard's visits must have, the blocks are recorded in the order of the visits.
    #[inline]
    pub fn start_visit<'a>(
        &'a self,
        lane: &'a Lane<()>,
        polled_at: Time,
        (block, waiting): (&'a mut BlockWriter, Option<&'a mut WaitingBlocks>),
        host: &mut dyn Host,
    ) -> DeviceVisit<'a, Loop> {
        // If the process was stopped since `polled_at`, the next poll must still see that gap.
        let is_newer = |visited_at| visited_at == Time::MAX || visited_at < polled_at;
        _ = lane.visited_at.fetch_update(Relaxed, Relaxed, |visited_at| is_newer(visited_at).then_some(polled_at));
        let start = self.take_number(block, host);
        DeviceVisit { shard: self, lane, block, waiting, start }
    }

    #[inline]
    fn take_number(&self, block: &mut BlockWriter, host: &mut dyn Host) -> VisitStart {
        let (number, (wall, view)) = self.order.start_visit(|| (host.read_clock(), self.view.load()));
        let clock = Clock { now: wall.monotonic + view.offset, ..wall };
        block.start_shifted_block(clock, clock.now - wall.now);
        VisitStart { number, view, period: self.timing.get_period(clock.now), clock, shift: clock.now - wall.now }
    }
}

struct VisitStart {
    number: u64,
    view: TimelineView,
    period: Period,
    /// These two are those of the current block.
    clock: Clock,
    shift: Time,
}

pub struct DeviceVisit<'a, Loop> {
    shard: &'a DeviceShard<Loop>,
    pub lane: &'a Lane<()>,
    pub block: &'a mut BlockWriter,
    waiting: Option<&'a mut WaitingBlocks>,
    start: VisitStart,
}

impl<'a, Loop> DeviceVisit<'a, Loop> {
    /// Returns the time of the current block, on the shard's timeline.
    #[inline]
    pub fn get_clock(&self) -> Clock {
        self.start.clock
    }

    /// Returns the period in which the visit took its number.
    #[inline]
    pub fn get_period(&self) -> Period {
        self.start.period
    }

    /// Returns `None` if a stalled worker holds the loop. It may advance the visit's clock and period.
    #[inline]
    pub fn lock_loop(
        &mut self,
        loop_index: usize,
        host: &mut dyn Host,
    ) -> Option<SpinMutexGuard<'a, VisitedLoop<Loop>>> {
        let Some(mut guard) = lock_unless_stalled(&self.shard.loops[loop_index], host) else {
            self.lane.count_drops(&self.lane.links[0], DropReason::ShardLocked, 1);
            return None;
        };
        if guard.visit_number > self.start.number {
            self.renew_number(host);
        }
        guard.visit_number = self.start.number;
        Some(guard)
    }

    #[cold]
    fn renew_number(&mut self, host: &mut dyn Host) {
        self.record_block(true, host);
        self.start = self.shard.take_number(self.block, host);
    }

    /// As [`Timeline::check_voter`](quorumloop_protocol::Timeline::check_voter).
    #[inline]
    pub fn check_voter(&self, replica: usize, timeline_id: u32) -> bool {
        let is_valid = self.start.view.voter_ids[replica] == Some(timeline_id);
        if !is_valid && let Some(mut guard) = self.shard.timeline.try_lock() {
            guard.timeline.check_voter(replica, timeline_id, self.start.clock.monotonic);
            self.lane.wake_at.fetch_min(guard.timeline.get_request_time(), Relaxed);
        }
        is_valid
    }

    /// Gives the following records the time `clock`.
    pub fn set_block_time(&mut self, clock: Clock, host: &mut dyn Host) {
        if std::mem::replace(&mut self.start.clock, clock) != clock {
            self.record_block(false, host);
            self.block.start_shifted_block(clock, self.start.shift);
        }
    }

    #[inline]
    pub fn finish_visit(mut self, host: &mut dyn Host) {
        self.record_block(true, host);
    }

    #[inline]
    fn record_block(&mut self, is_last: bool, host: &mut dyn Host) {
        self.lane.push_drops(self.block);
        let (position, bytes) = (BlockPosition { visit_number: self.start.number, is_last }, self.block.find_block());
        let mut record = |bytes: &[u8]| self.shard.record_bytes(bytes, host);
        match &mut self.waiting {
            Some(waiting) => waiting.push_block(&self.shard.order, position, bytes.unwrap_or_default(), record),
            None => record(bytes.unwrap_or_default()),
        }
    }
}
