//! Selects what a visit takes from the shard: steps to execute, statements to sign, certificates and requests.

use super::ReplicaShard;
use crate::Role;
use crate::lane::Lane;
use crate::replica::effects::VisitEffects;
use crate::replica::signatures::Verifier;
use crate::replica::steps::StepBatch;
use quorumloop_protocol::{Clock, Priority, Replica};
use quorumloop_wire::{BatchBuilder, LoopId, ReplicaSet, Time};

/// The undecided steps of a shard run in this many batches, unless those would be smaller than the minimum.
const STEP_BATCH_COUNT: usize = 3;
const STEP_BATCH_SIZE_MIN: usize = 8;
/// Datagrams of replies per visit, so that a reply delays urgent work by only microseconds.
const REPLY_DATAGRAM_COUNT: usize = 12;

impl ReplicaShard {
    /// The loops that have a step of at least `priority_min`, the most important first.
    fn get_waiting_loops(&self, is_slow: bool, priority_min: Priority) -> impl Iterator<Item = usize> + use<> {
        let classes = [
            (Priority::Decided, self.pending.decided_steps),
            (Priority::Observed, self.pending.likely_steps),
            (Priority::Alternative, self.pending.alternative_steps),
        ];
        let slow_step_loops = self.slow_step_loops;
        let classes = classes.into_iter().filter(move |(priority, _)| *priority >= priority_min);
        classes.flat_map(move |(_, loops)| loops.filter_by_membership(slow_step_loops, is_slow))
    }

    pub(super) fn has_waiting_step(&self, is_slow: bool, priority_min: Priority) -> bool {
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
    pub(super) fn get_flush_time(&self) -> Time {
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
    pub(super) fn get_early_flush_time(&self) -> Time {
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
    pub fn prefetch_next_period(&mut self, clock: Clock) {
        if clock.monotonic >= self.prefetch_at {
            self.prefetch_at = Time::MAX;
            self.replicas.iter().for_each(Replica::prefetch_next_period);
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

    pub(super) fn get_reply_time(&self, peer: usize) -> Time {
        if self.pending.requests[peer].is_empty() { Time::MAX } else { self.reply_budgets[peer].get_ready_time() }
    }
}
