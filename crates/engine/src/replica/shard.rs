//! The replicas of one shard: everything that a visit does while it holds the lock.

use super::Backlog;
use super::admission::Admission;
use super::loop_set::LoopSet;
use super::outbox::VisitEffects;
use super::output_queue::OutputQueue;
use super::signatures::Verifier;
use super::steps::{StepBatch, StepEstimate};
use crate::actuator::{EARLY_ROOT_BURST, EARLY_ROOT_RATE, ROOT_BURST, ROOT_RATE};
use crate::budget::Budget;
use crate::commands::CommandOffers;
use crate::lane::{Lane, get_datagram_rate};
use crate::{Host, Node, Role, Shard};
use quorumloop_protocol::{Clock, Priority, Replica, Timing};
use quorumloop_wire::{BatchBuilder, LoopId, Period, REPLICA_COUNT, ReplicaSet, Time};
use std::sync::atomic::Ordering::Relaxed;

/// A smaller shard stays in the cache, and a sleeping worker would wake for nothing.
const WARMED_SHARD_SIZE_MIN: usize = 16;
/// The undecided steps of a shard run in this many batches, unless those would be smaller than the minimum.
const STEP_BATCH_COUNT: usize = 3;
const STEP_BATCH_SIZE_MIN: usize = 8;
/// Datagrams of replies per visit, so that a reply delays urgent work by only microseconds.
const REPLY_DATAGRAM_COUNT: usize = 12;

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
    first_loop_id: LoopId,
    pub(super) timing: Timing,
    pending: Pending,
    estimates: Vec<StepEstimate>,
    slow_loops: LoopSet,
    admission: Admission,
    /// What `pending` holds of each loop's waiting step.
    step_priorities: Vec<Option<Priority>>,
    /// The period of each loop's last decided slot.
    decided_periods: Vec<Period>,
    /// Each loop's next timer, and the earliest of them. These and the other times here are monotonic.
    wake_times: Vec<Time>,
    wake_at: Time,
    checkpoints_due_at: Time,
    /// When to load what the next period needs; [`Time::MAX`] once that is done.
    warm_at: Time,
    outputs: OutputQueue,
    early_outputs: OutputQueue,
    /// By peer, in datagrams.
    reply_budgets: [Budget; REPLICA_COUNT],
    /// By peer: the loop after the last one answered.
    reply_cursors: [usize; REPLICA_COUNT],
    /// See [`Self::store_datagrams`].
    pub(super) deferral_count: u32,
    commands: CommandOffers,
}

impl ReplicaShard {
    pub fn new(node: &Node, shard: &Shard, clock: Clock) -> Self {
        let (settings, program) = (&node.cluster.settings, &node.cluster.program);
        let index = shard.replicas.iter().position(|&id| id == node.get_id()).expect("the node is a replica");
        let write_state = |loop_id, state: &mut [u8]| program.write_initial_state(loop_id, state);
        let mut replicas =
            Replica::create_for_loops(settings, shard.loops.clone(), index, shard.id.into(), write_state, clock);
        replicas.iter_mut().for_each(|replica| replica.set_short_votes(node.cluster.short_votes));
        let reply_rate = get_datagram_rate(node, shard) / 3;
        Self {
            replicas,
            first_loop_id: shard.loops.start,
            timing: settings.timing,
            pending: Pending::default(),
            estimates: vec![StepEstimate::default(); shard.loops.len()],
            slow_loops: LoopSet::EMPTY,
            admission: Admission::new(node),
            step_priorities: vec![None; shard.loops.len()],
            decided_periods: vec![0; shard.loops.len()],
            wake_times: vec![clock.monotonic; shard.loops.len()],
            wake_at: clock.monotonic,
            checkpoints_due_at: 0,
            warm_at: Time::MAX,
            outputs: OutputQueue::new(Budget::new(ROOT_RATE, settings.timing.period_ns, ROOT_BURST)),
            early_outputs: OutputQueue::new(Budget::new(EARLY_ROOT_RATE, settings.timing.period_ns, EARLY_ROOT_BURST)),
            reply_budgets: std::array::from_fn(|_| Budget::new(reply_rate, settings.timing.period_ns, 8 * reply_rate)),
            reply_cursors: [0; _],
            deferral_count: 0,
            commands: CommandOffers::new(node, shard),
        }
    }

    /// When this visit should have happened, on the shared clock: earlier than now if a timer is overdue.
    pub fn get_cause_time(&self, clock: Clock) -> Time {
        self.wake_at.min(clock.monotonic) + clock.get_offset()
    }

    /// Has `store` give input to a loop's replica, and notes if that may have enabled a rule.
    #[inline(always)]
    pub(super) fn store_input<T>(
        &mut self,
        loop_index: usize,
        clock: Clock,
        effects: &mut VisitEffects,
        store: impl FnOnce(&mut Replica) -> T,
    ) -> T {
        let replica = &mut self.replicas[loop_index];
        replica.set_clock(clock, effects);
        let result = store(replica);
        if replica.needs_rules() {
            self.pending.input.add_member(loop_index);
        }
        result
    }

    /// Takes what the worker computed without the lock.
    pub fn store_results(
        &mut self,
        steps: &mut StepBatch,
        verifier: &mut Verifier,
        clock: Clock,
        effects: &mut VisitEffects,
    ) {
        for step in steps.get_steps() {
            self.estimates[step.loop_index].add_sample(step.duration);
            let estimate = self.estimates[step.loop_index];
            self.slow_loops.set_member(step.loop_index, estimate.is_slow());
            let is_wide = estimate.allows_wide_speculation(self.replicas.len());
            self.store_input(step.loop_index, clock, effects, |replica| {
                replica.set_speculation(is_wide);
                replica.complete_step(&mut step.job);
            });
        }
        // A rejected checkpoint is validly signed, but for a future period or another loop. It has no effect.
        for (signature, proof) in verifier.get_signatures() {
            _ = self.store_input(signature.loop_index, clock, effects, |replica| {
                replica.store_signature(signature.signer, signature.checkpoint, proof)
            });
        }
        for (loop_index, certificate) in verifier.get_certificates() {
            _ = self.store_input(loop_index, clock, effects, |replica| replica.store_certificate(certificate));
        }
        steps.clear();
        verifier.clear();
    }

    /// Applies the rules of every loop that has input or an expired timer.
    pub fn advance_loops(&mut self, is_repeat: bool, clock: Clock, effects: &mut VisitEffects, host: &mut dyn Host) {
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
        let may_retry = self.admission.create_filter(self.timing.get_period(clock.now));
        let had_checkpoints = !self.pending.unsigned_checkpoints.is_empty();
        for index in if self.deferral_count == 0 { std::mem::take(&mut self.pending.input) } else { LoopSet::EMPTY } {
            let replica = &mut self.replicas[index];
            replica.set_clock(clock, effects);
            replica.set_retries(may_retry(self.first_loop_id + index as LoopId));
            replica.apply_rules(effects);
            self.wake_times[index] = replica.get_wake_time() - clock.get_offset();
            self.decided_periods[index] = replica.get_head().1;
            self.admission.costly_loops.set_member(index, !replica.is_in_fast_path());
            self.early_outputs.loops.set_member(index, replica.has_early_output());
            if replica.take_background_notice() {
                replica.save_certificate(|bytes| {
                    effects.record_certificate(bytes);
                    host.save_certificate(self.first_loop_id + index as LoopId, bytes)
                });
                self.update_pending_background_work(index);
            }
            self.update_pending_step(index);
        }
        self.wake_at = self.wake_times.iter().copied().min().expect("a shard has a loop");
        self.outputs.loops |= effects.outputs;
        if !effects.outputs.is_empty() && self.replicas.len() >= WARMED_SHARD_SIZE_MIN {
            self.warm_at = self.timing.get_hop_time(self.timing.get_period(clock.now) + 1, -1) - clock.get_offset();
        }
        if !had_checkpoints {
            // Late in the period, when neither signing nor the peers' verification delays an output.
            self.checkpoints_due_at = clock.monotonic + self.timing.period_ns / 2;
        }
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
        let (priority, pending) = (self.replicas[index].get_step_priority(), &mut self.pending);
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

    /// The loops that have a step of at least `priority_min`, the most important first.
    fn get_waiting_loops(&self, is_slow: bool, priority_min: Priority) -> impl Iterator<Item = usize> + use<> {
        let classes = [
            (Priority::Decided, self.pending.decided_steps),
            (Priority::Observed, self.pending.likely_steps),
            (Priority::Alternative, self.pending.alternative_steps),
        ];
        let slow_loops = self.slow_loops;
        let classes = classes.into_iter().filter(move |(priority, _)| *priority >= priority_min);
        classes.flat_map(move |(_, loops)| loops.filter_by_membership(slow_loops, is_slow))
    }

    fn has_waiting_step(&self, is_slow: bool, priority_min: Priority) -> bool {
        self.get_waiting_loops(is_slow, priority_min).next().is_some()
    }

    fn take_step(&mut self, index: usize, steps: &mut StepBatch) {
        steps.add_step(index, self.estimates[index], |job| self.replicas[index].claim_step(job));
        self.update_pending_step(index);
    }

    pub fn take_quick_steps(&mut self, steps: &mut StepBatch, priority_min: Priority) -> bool {
        // A part of the steps fills the wait for each round, instead of all of them delaying the second.
        let count_max = self.replicas.len().div_ceil(STEP_BATCH_COUNT).max(STEP_BATCH_SIZE_MIN);
        for index in self.get_waiting_loops(false, priority_min) {
            if steps.is_full() || (steps.get_step_count() >= count_max && !self.pending.decided_steps.contains(index)) {
                break;
            }
            self.take_step(index, steps);
        }
        !steps.is_empty()
    }

    pub fn take_slow_step(&mut self, steps: &mut StepBatch, priority_min: Priority) -> bool {
        if let Some(index) = self.get_waiting_loops(true, priority_min).next() {
            self.take_step(index, steps);
        }
        !steps.is_empty()
    }

    /// Outputs wait for the quick steps that are already decided, to share their signature, but not for long.
    fn get_flush_time(&self) -> Time {
        self.outputs.get_flush_time(|| self.get_flush_delay(Priority::Decided))
    }

    /// Returns when the oldest of the outputs became ready, on the shared clock.
    pub fn take_outputs(&mut self, batch: &mut BatchBuilder, clock: Clock) -> Option<Time> {
        if clock.monotonic < self.get_flush_time() {
            return None;
        }
        for index in self.outputs.take_loops(clock.monotonic) {
            if let Some(output) = self.replicas[index].find_output() {
                batch.add_statement(|bytes| output.encode(self.first_loop_id + index as LoopId, bytes));
            }
        }
        (!batch.is_empty()).then_some(self.outputs.oldest_at + clock.get_offset())
    }

    /// Early outputs wait for the quick steps of all likely values in the same way.
    fn get_early_flush_time(&self) -> Time {
        self.early_outputs.get_flush_time(|| self.get_flush_delay(Priority::Observed))
    }

    fn get_flush_delay(&self, priority_min: Priority) -> Time {
        if self.has_waiting_step(false, priority_min) { self.timing.delay_bound_ns / 2 } else { 0 }
    }

    pub fn take_early_outputs(&mut self, batch: &mut BatchBuilder, clock: Clock) -> bool {
        if clock.monotonic < self.get_early_flush_time() {
            return false;
        }
        for index in self.early_outputs.take_loops(clock.monotonic) {
            if let Some(output) = self.replicas[index].take_early_output() {
                batch.add_statement(|bytes| output.encode(self.first_loop_id + index as LoopId, bytes));
            }
        }
        !batch.is_empty()
    }

    pub fn take_checkpoints(&mut self, batch: &mut BatchBuilder, clock: Clock) -> bool {
        if clock.monotonic >= self.checkpoints_due_at {
            for index in std::mem::take(&mut self.pending.unsigned_checkpoints) {
                if let Some(checkpoint) = self.replicas[index].take_unsigned_checkpoint() {
                    batch.add_statement(|bytes| checkpoint.encode(bytes));
                }
            }
        }
        !batch.is_empty()
    }

    /// Takes cache misses off the next period's critical path.
    pub fn warm_cache(&mut self, clock: Clock) {
        if clock.monotonic >= self.warm_at {
            self.warm_at = Time::MAX;
            self.replicas.iter().for_each(Replica::warm_cache);
        }
    }

    /// Moves certificates that one peer has sent into `verifier`, and returns the index of that peer's link.
    pub fn take_certificates(&mut self, lane: &Lane<Self>, verifier: &mut Verifier) -> Option<usize> {
        let peer = self.pending.certificates.iter().position(|loops| !loops.is_empty())?;
        while verifier.has_room_for_certificate()
            && let Some(index) = self.pending.certificates[peer].next()
        {
            if let Some(certificate) = self.replicas[index].take_unverified_certificate(peer) {
                verifier.push_certificate(index, certificate);
            }
        }
        lane.links.iter().position(|link| link.role == Role::Replica(peer))
    }

    /// Answers some of each peer's requests, within its budget. Returns true if it answered any.
    pub fn answer_requests(&mut self, clock: Clock, effects: &mut VisitEffects) -> bool {
        let is_ready = |peer: usize| clock.monotonic >= self.get_reply_time(peer);
        let peers = ReplicaSet::from_predicate(is_ready);
        for peer in peers.iter() {
            let (requests, cursor) = (self.pending.requests[peer], self.reply_cursors[peer]);
            for index in requests.filter(|&index| index >= cursor).chain(requests.filter(|&index| index < cursor)) {
                self.replicas[index].set_clock(clock, effects);
                self.replicas[index].answer_request(peer, effects);
                self.update_pending_background_work(index);
                self.reply_cursors[peer] = index + 1;
                if effects.outbox.get_datagram_count(peer) >= REPLY_DATAGRAM_COUNT {
                    break;
                }
            }
            self.reply_budgets[peer].spend_tokens(effects.outbox.get_datagram_count(peer), clock.monotonic);
        }
        !peers.is_empty()
    }

    fn get_reply_time(&self, peer: usize) -> Time {
        if self.pending.requests[peer].is_empty() { Time::MAX } else { self.reply_budgets[peer].get_ready_time() }
    }

    /// Tells the other workers when this lane has which work.
    pub fn publish_status(&self, lane: &Lane<Self>, backlog: &Backlog, clock: Clock) {
        let is_ready = self.deferral_count > 0 || self.has_waiting_step(false, Priority::Observed);
        let flush_at = self.get_flush_time().min(self.get_early_flush_time());
        lane.wake_at.store(if is_ready { Time::MIN } else { self.wake_at.min(flush_at) }, Relaxed);

        let pending = &self.pending;
        let slow_step_at = backlog.slow_step_at.load(Relaxed).min(clock.monotonic + self.timing.delay_bound_ns / 2);
        backlog
            .slow_step_at
            .store(if self.has_waiting_step(true, Priority::Decided) { slow_step_at } else { Time::MAX }, Relaxed);
        backlog.has_slow_candidate.store(self.has_waiting_step(true, Priority::Alternative), Relaxed);
        let quick_periods =
            self.decided_periods.iter().enumerate().filter(|(index, _)| !self.slow_loops.contains(*index));
        let decided_period = quick_periods.map(|(_, &period)| period).min().unwrap_or(Period::MAX - 1);
        backlog.busy_from.store(self.timing.get_tick(decided_period + 1) - clock.get_offset(), Relaxed);
        let is_ready = self.has_waiting_step(false, Priority::Alternative)
            || pending.certificates.iter().any(|loops| !loops.is_empty());
        let sign_at = if pending.unsigned_checkpoints.is_empty() { Time::MAX } else { self.checkpoints_due_at };
        let background_at =
            (0..REPLICA_COUNT).map(|peer| self.get_reply_time(peer)).fold(sign_at.min(self.warm_at), Time::min);
        backlog.background_at.store(if is_ready { Time::MIN } else { background_at }, Relaxed);
    }
}
