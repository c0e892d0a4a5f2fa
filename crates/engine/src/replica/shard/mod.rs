//! The replicas of one shard, and which of them have which work. A visit uses this only while it holds the lock.

mod failed_steps;
mod input;
mod tasks;
mod timeline;

use super::admission::Admission;
use super::backlog::Backlog;
use super::effects::VisitEffects;
use super::fairness::MessageCounts;
use super::loop_set::LoopSet;
use super::loss_detection::FetchFilter;
use super::output_queue::OutputQueue;
use super::step_timeouts::StepTimeouts;
use super::steps::StepEstimate;
use crate::budget::Budget;
use crate::commands::CommandOffers;
use crate::lane::{Lane, get_datagram_rate};
use crate::vote_verifier::{EARLY_ROOT_BURST, EARLY_ROOT_RATE, ROOT_BURST, ROOT_RATE};
use crate::{Host, Node, Role, Shard};
use quorumloop_protocol::{Clock, FenceGuard, FollowerKind, Priority, Replica, TimelineFollower, Timing};
use quorumloop_wire::{LoopId, Period, REPLICA_COUNT, Time};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// A smaller shard stays in the cache, and a sleeping worker would wake for nothing.
const PREFETCH_SHARD_SIZE_MIN: usize = 16;

/// Which loops have which work, so that a visit touches only those.
#[derive(Default)]
struct Pending {
    input: LoopSet,
    decided_steps: LoopSet,
    likely_steps: LoopSet,
    alternative_steps: LoopSet,
    unsigned_checkpoints: LoopSet,
    /// By peer.
    certificates: [LoopSet; REPLICA_COUNT],
    requests: [LoopSet; REPLICA_COUNT],
}

pub struct ReplicaShard {
    pub replicas: Vec<Replica>,
    replica_index: usize,
    first_loop_id: LoopId,
    timing: Timing,
    timeline: TimelineFollower,
    /// Of the last visit.
    clock_offset: Time,
    fence_guard: FenceGuard,
    pending: Pending,
    estimates: Vec<StepEstimate>,
    slow_step_loops: LoopSet,
    timeouts: Arc<StepTimeouts>,
    /// Their last step timed out, so the next waits until the node allows a retry.
    held_loops: LoopSet,
    /// The loop after the last one that was released.
    retry_cursor: usize,
    /// They execute only decided values.
    unspeculated_loops: LoopSet,
    contested_loops: LoopSet,
    admission: Admission,
    message_counts: MessageCounts,
    /// What `pending` holds of each loop's waiting step.
    step_priorities: Vec<Option<Priority>>,
    /// The period of each loop's last decided slot.
    decided_periods: Vec<Period>,
    /// Each loop's next timer, and the earliest of them. These and the other times here are monotonic.
    wake_times: Vec<Time>,
    wake_at: Time,
    checkpoints_due_at: Time,
    /// When to prefetch the next period's buffers; [`Time::MAX`] once that is done.
    prefetch_at: Time,
    outputs: OutputQueue,
    early_outputs: OutputQueue,
    /// By peer, in datagrams.
    reply_budgets: [Budget; REPLICA_COUNT],
    /// By peer: the loop after the last one answered.
    reply_cursors: [usize; REPLICA_COUNT],
    /// Visits in a row that found a backlog. While it is above 0, a visit stores input and applies no rule.
    deferral_count: u32,
    commands: CommandOffers,
    /// [`Node::is_stopping`], until the replicas have stopped voting.
    stop_request: Option<Arc<AtomicBool>>,
}

impl ReplicaShard {
    /// `initial_states` is in loop order.
    pub fn new(
        node: &Node,
        shard: &Shard,
        initial_states: &[Vec<u8>],
        timeouts: Arc<StepTimeouts>,
        clock: Clock,
    ) -> Self {
        let settings = &node.cluster.settings;
        let index = shard.replicas.iter().position(|&id| id == node.get_id()).expect("the node is a replica");
        let write_state =
            |loop_id, state: &mut [u8]| state.copy_from_slice(&initial_states[(loop_id - shard.loops.start) as usize]);
        let mut replicas =
            Replica::create_for_loops(settings, shard.loops.clone(), index, shard.id.into(), write_state, clock);
        replicas.iter_mut().for_each(|replica| replica.set_short_votes(node.cluster.short_votes));
        let reply_rate = get_datagram_rate(node, shard) / 3;
        Self {
            replicas,
            replica_index: index,
            first_loop_id: shard.loops.start,
            timing: settings.timing,
            timeline: TimelineFollower::new(settings.timing, FollowerKind::Replica(shard.devices.len())),
            clock_offset: clock.get_offset(),
            fence_guard: FenceGuard::new(settings, clock),
            pending: Pending::default(),
            estimates: vec![StepEstimate::default(); shard.loops.len()],
            slow_step_loops: LoopSet::EMPTY,
            timeouts,
            held_loops: LoopSet::EMPTY,
            retry_cursor: 0,
            unspeculated_loops: LoopSet::EMPTY,
            contested_loops: LoopSet::EMPTY,
            admission: Admission::new(node),
            message_counts: MessageCounts::new(shard.loops.len()),
            step_priorities: vec![None; shard.loops.len()],
            decided_periods: vec![0; shard.loops.len()],
            wake_times: vec![clock.monotonic; shard.loops.len()],
            wake_at: clock.monotonic,
            checkpoints_due_at: 0,
            prefetch_at: Time::MAX,
            outputs: OutputQueue::new(Budget::new(ROOT_RATE, settings.timing.period_ns, ROOT_BURST)),
            early_outputs: OutputQueue::new(Budget::new(EARLY_ROOT_RATE, settings.timing.period_ns, EARLY_ROOT_BURST)),
            reply_budgets: std::array::from_fn(|_| Budget::new(reply_rate, settings.timing.period_ns, 8 * reply_rate)),
            reply_cursors: [0; _],
            deferral_count: 0,
            commands: CommandOffers::new(node, shard),
            stop_request: Some(node.is_stopping.clone()),
        }
    }

    /// When this visit should have happened, on the shared clock: earlier than now if a timer is overdue.
    pub fn get_cause_time(&self, clock: Clock) -> Time {
        self.wake_at.min(clock.monotonic) + clock.get_offset()
    }

    /// Applies the rules of every loop that has input or an expired timer.
    pub fn advance_loops(&mut self, is_repeat: bool, clock: Clock, effects: &mut VisitEffects, host: &mut dyn Host) {
        if self.stop_request.as_ref().is_some_and(|is_stopping| is_stopping.load(Relaxed)) {
            self.stop_voting(clock, effects);
        }
        if self.commands.is_active() {
            self.pending.input |= self.commands.offer_commands(&mut self.replicas, clock, effects);
        }
        for index in 0..if is_repeat || clock.monotonic >= self.wake_at { self.replicas.len() } else { 0 } {
            if is_repeat {
                self.store_input(index, clock, effects, Replica::repeat_steps);
                effects.outputs.set_member(index, self.replicas[index].find_output().is_some());
            }
            if is_repeat || clock.monotonic >= self.wake_times[index] {
                self.pending.input.add_member(index);
            }
        }
        self.outputs.start_visit(clock.monotonic);
        self.early_outputs.start_visit(clock.monotonic);
        let period = self.timing.get_period(clock.now);
        let may_retry = self.admission.create_retry_filter(period);
        let fetch_filter = FetchFilter::new(&self.decided_periods, self.contested_loops, period);
        let had_checkpoints = !self.pending.unsigned_checkpoints.is_empty();
        for index in if self.deferral_count == 0 { std::mem::take(&mut self.pending.input) } else { LoopSet::EMPTY } {
            let replica = &mut self.replicas[index];
            replica.set_clock(clock, effects);
            replica.set_retries_allowed(may_retry(self.first_loop_id + index as LoopId));
            replica.set_early_fetch_allowed(fetch_filter.allows_fetch(index));
            replica.apply_rules(effects);
            self.wake_times[index] = replica.get_wake_time() - clock.get_offset();
            self.decided_periods[index] = replica.get_head().1;
            self.admission.slow_path_loops.set_member(index, !replica.is_in_fast_path());
            self.contested_loops.set_member(index, replica.is_contested());
            self.early_outputs.loops.set_member(index, replica.has_early_output());
            if replica.take_background_notice() {
                replica.save_certificate(|bytes| {
                    effects.record_certificate(self.first_loop_id + index as LoopId, bytes);
                    self.commands.save_certificate(index, bytes, host)
                });
                self.update_pending_background_work(index);
            }
            self.update_pending_step(index);
        }
        if !self.held_loops.is_empty() {
            self.release_held_loop(clock);
        }
        // These have not set their `FETCH` timer.
        for index in fetch_filter.find_released_loops(&self.decided_periods, period) {
            self.wake_times[index] = clock.monotonic;
        }
        self.wake_at = self.wake_times.iter().copied().min().expect("a shard has a loop");
        self.message_counts.add_fetches(effects.fetch_count);
        self.outputs.loops |= effects.outputs;
        if !effects.outputs.is_empty() && self.replicas.len() >= PREFETCH_SHARD_SIZE_MIN {
            self.prefetch_at = self.timing.get_hop_time(self.timing.get_period(clock.now) + 1, -1) - clock.get_offset();
        }
        if !had_checkpoints {
            // Late in the period, when neither signing nor the peers' verification delays an output.
            self.checkpoints_due_at = clock.monotonic + self.timing.period_ns / 2;
        }
    }

    #[cold]
    fn stop_voting(&mut self, clock: Clock, effects: &mut VisitEffects) {
        self.stop_request = None;
        (0..self.replicas.len()).for_each(|index| self.store_input(index, clock, effects, Replica::stop_voting));
    }

    fn update_pending_background_work(&mut self, index: usize) {
        let (replica, pending) = (&self.replicas[index], &mut self.pending);
        pending.unsigned_checkpoints.set_member(index, replica.has_unsigned_checkpoint());
        for peer in 0..REPLICA_COUNT {
            pending.certificates[peer].set_member(index, replica.has_unverified_certificate(peer));
            pending.requests[peer].set_member(index, replica.has_request(peer));
        }
    }

    #[inline(always)]
    fn update_pending_step(&mut self, index: usize) {
        let (priority, pending) = (self.find_allowed_priority(index), &mut self.pending);
        if std::mem::replace(&mut self.step_priorities[index], priority) == priority {
            return;
        }
        pending.decided_steps.set_member(index, priority == Some(Priority::Decided));
        pending.likely_steps.set_member(
            index,
            priority.is_some_and(|priority| (Priority::Observed..Priority::Decided).contains(&priority)),
        );
        pending.alternative_steps.set_member(index, priority == Some(Priority::Alternative));
    }

    /// While the shard `is_busy` with the current period, a peer that is far ahead of the others waits for them.
    fn pause_excessive_link(&self, lane: &Lane<Self>, is_busy: bool, clock: Clock) {
        let next_tick = self.timing.get_tick(self.timing.get_period(clock.now) + 1) - clock.get_offset();
        for link in &lane.links {
            let is_excessive = matches!(link.role, Role::Replica(peer) if self.message_counts.is_excessive(peer));
            link.paused_until.store(if is_busy && is_excessive { next_tick } else { Time::MIN }, Relaxed);
        }
    }

    /// Tells the other workers when this lane has which work, and which of its links to read.
    pub fn publish_status(&self, lane: &Lane<Self>, backlog: &Backlog, clock: Clock) {
        let has_urgent_work = self.deferral_count > 0 || self.has_waiting_step(false, Priority::Observed);
        let flush_at = self.get_flush_time().min(self.get_early_flush_time()).min(self.timeline.get_request_time());
        lane.wake_at.store(if has_urgent_work { Time::MIN } else { self.wake_at.min(flush_at) }, Relaxed);

        let pending = &self.pending;
        let slow_step_at = backlog.slow_step_at.load(Relaxed).min(clock.monotonic + self.timing.delay_bound_ns / 2);
        backlog
            .slow_step_at
            .store(if self.has_waiting_step(true, Priority::Decided) { slow_step_at } else { Time::MAX }, Relaxed);
        backlog.has_slow_candidate.store(self.has_waiting_step(true, Priority::Alternative), Relaxed);
        let quick_periods =
            self.decided_periods.iter().enumerate().filter(|(index, _)| !self.slow_step_loops.contains(*index));
        let decided_period = quick_periods.map(|(_, &period)| period).min().unwrap_or(Period::MAX - 1);
        let busy_from = self.timing.get_tick(decided_period + 1) - clock.get_offset();
        backlog.busy_from.store(busy_from, Relaxed);
        self.pause_excessive_link(lane, has_urgent_work || clock.monotonic >= busy_from, clock);
        let is_ready = self.has_waiting_step(false, Priority::Alternative)
            || pending.certificates.iter().any(|loops| !loops.is_empty());
        let sign_at = if pending.unsigned_checkpoints.is_empty() { Time::MAX } else { self.checkpoints_due_at };
        let background_at =
            (0..REPLICA_COUNT).map(|peer| self.get_reply_time(peer)).fold(sign_at.min(self.prefetch_at), Time::min);
        backlog.background_at.store(if is_ready { Time::MIN } else { background_at }, Relaxed);
    }
}
