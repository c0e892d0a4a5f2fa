//! Gives the loops of a shard their input: a worker's results, and the frames and messages of a visit.

use super::ReplicaShard;
use crate::lane::{Lane, Link};
use crate::link::{Datagram, Inbox, select_links};
use crate::replica::effects::VisitEffects;
use crate::replica::signatures::Verifier;
use crate::replica::steps::StepBatch;
use crate::{DropReason, Host, Role, Work};
use arrayvec::ArrayVec;
use quorumloop_protocol::{Clock, FRAME_PERIODS, Replica};
use quorumloop_wire::{Kind, Message, REPLICA_COUNT, Reader, Sample};

/// Visits in a row that may only store input, while a backlog is read.
const DEFERRAL_COUNT_MAX: u32 = 64;
/// Frames that are charged to the budget together.
const FRAME_GROUP_SIZE: usize = 48;

impl ReplicaShard {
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
            self.estimates[step.loop_index].add_result(step);
            let estimate = self.estimates[step.loop_index];
            self.slow_step_loops.set_member(step.loop_index, estimate.is_slow());
            self.unspeculated_loops.set_member(step.loop_index, !estimate.allows_speculation(clock.monotonic));
            if step.job.failure.is_some() {
                self.note_failed_step(step, effects);
            }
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
            _ = self.store_input(loop_index, clock, effects, |replica| {
                replica.store_certificate(Some(verifier.certificate_sender), certificate)
            });
        }
        steps.clear();
        verifier.clear();
    }

    pub fn store_datagrams(
        &mut self,
        lane: &Lane<Self>,
        inbox: &Inbox,
        clock: Clock,
        effects: &mut VisitEffects,
        host: &mut dyn Host,
    ) {
        self.store_device_datagrams(lane, inbox, clock, effects, host);
        self.store_peer_datagrams(lane, inbox, clock, effects, host);
        let is_behind = inbox.has_backlog(lane);
        self.deferral_count = if is_behind { (self.deferral_count + 1) % DEFERRAL_COUNT_MAX } else { 0 };
    }

    fn store_device_datagrams(
        &mut self,
        lane: &Lane<Self>,
        inbox: &Inbox,
        clock: Clock,
        effects: &mut VisitEffects,
        host: &mut dyn Host,
    ) {
        let mut frames = ArrayVec::<_, FRAME_GROUP_SIZE>::new();
        let first_period = self.timing.get_period(clock.now) + 1 - FRAME_PERIODS;
        let links = select_links(lane, inbox.shifted_links | inbox.unshifted_links);
        for (link_index, link) in links.filter(|(_, link)| !matches!(link.role, Role::Replica(_))) {
            let is_shifted = inbox.shifted_links >> link_index & 1 == 1;
            for datagram in get_unsigned_datagrams(inbox, link_index) {
                let frame_count = read_payload(lane, link, datagram.payload, |reader| {
                    let mut frame = Sample::decode(reader)?;
                    if datagram.kind != Kind::Frames || !link.may_send_frame(&lane.shard, &frame) {
                        return Err(DropReason::Malformed);
                    }
                    let shift = if is_shifted { 0 } else { self.get_frame_shift(frame.period, clock) };
                    frame.period += shift;
                    // Most of a backlog is too old, and not worth hashing.
                    if !(first_period..=first_period + FRAME_PERIODS).contains(&frame.period) {
                        return Err(DropReason::OutOfRange);
                    }
                    if shift != 0 {
                        effects.record_shifted_frame(self.replica_index, frame);
                    }
                    frames.push(frame);
                    if frames.is_full() {
                        self.store_frames(lane, link, &mut frames, clock, effects);
                    }
                    Ok(())
                });
                host.note_work(Work::Messages(frame_count));
            }
            if !frames.is_empty() {
                self.store_frames(lane, link, &mut frames, clock, effects);
            }
        }
    }

    /// Takes each datagram from the peer with the fewest messages so far, and discards what an excessive one has left.
    fn store_peer_datagrams(
        &mut self,
        lane: &Lane<Self>,
        inbox: &Inbox,
        clock: Clock,
        effects: &mut VisitEffects,
        host: &mut dyn Host,
    ) {
        let period = self.timing.get_period(clock.now);
        self.message_counts.set_period(period);
        let mut queues = ArrayVec::<_, REPLICA_COUNT>::new();
        for (link_index, link) in lane.links.iter().enumerate() {
            if let Role::Replica(peer) = link.role {
                let datagrams = get_unsigned_datagrams(inbox, link_index);
                queues.push((peer, link, datagrams));
            }
        }
        while let Some(index) = (0..queues.len()).min_by_key(|&index| self.message_counts.get_count(queues[index].0)) {
            let (peer, link, ref mut datagrams) = queues[index];
            let Some(datagram) = datagrams.next() else {
                _ = queues.remove(index);
                continue;
            };
            // The backlog of a stalled loop can arrive unevenly.
            if self.message_counts.is_excessive(peer)
                && self.decided_periods.iter().all(|&decided| decided + 1 >= period)
            {
                lane.count_drops(link, DropReason::Excessive, 1);
            } else if datagram.kind != Kind::Messages {
                lane.count_drops(link, DropReason::Malformed, 1);
            } else {
                let message_count = read_payload(lane, link, datagram.payload, |reader| {
                    self.store_next_message(lane, peer, reader, clock, effects)
                });
                self.message_counts.add_messages(peer, message_count);
                host.note_work(Work::Messages(message_count));
            }
        }
    }

    #[inline(always)]
    fn store_next_message(
        &mut self,
        lane: &Lane<Self>,
        sender: usize,
        reader: &mut Reader,
        clock: Clock,
        effects: &mut VisitEffects,
    ) -> Result<(), DropReason> {
        Message::decode_with(
            reader,
            #[inline(always)]
            |message| {
                let loop_index = lane.shard.find_loop_index(message.loop_id).ok_or(DropReason::OutOfRange)?;
                Ok(self.store_input(
                    loop_index,
                    clock,
                    effects,
                    #[inline(always)]
                    |replica| replica.store_message(sender, message),
                )?)
            },
        )?
    }

    /// Empties `frames`, which came from `link`.
    fn store_frames(
        &mut self,
        lane: &Lane<Self>,
        link: &Link,
        frames: &mut ArrayVec<Sample, FRAME_GROUP_SIZE>,
        clock: Clock,
        effects: &mut VisitEffects,
    ) {
        if clock.monotonic < link.hash_budget.get_ready_time() {
            return lane.count_drops(link, DropReason::OverBudget, frames.drain(..).len() as u32);
        }
        link.hash_budget.spend_tokens(frames.len(), clock.monotonic);
        for Sample { loop_id, period, source, values } in frames.drain(..) {
            let result = lane.shard.find_loop_index(loop_id).ok_or(DropReason::OutOfRange).and_then(|loop_index| {
                Ok(self
                    .store_input(loop_index, clock, effects, |replica| replica.store_frame(period, source, values))?)
            });
            if let Err(reason) = result {
                lane.count_drops(link, reason, 1);
            }
        }
    }
}

/// The [`Verifier`] has handled the link's signed datagrams, and the timeline its clock messages.
fn get_unsigned_datagrams(inbox: &Inbox, link_index: usize) -> impl Iterator<Item = Datagram<'_>> {
    inbox.get_datagrams().filter(move |datagram| {
        datagram.link_index == link_index && !matches!(datagram.kind, Kind::Checkpoints | Kind::Clock)
    })
}

/// Calls `read_next` until `payload` is used up or malformed, and counts the drops. Returns the number of calls.
#[inline(never)]
fn read_payload<'a>(
    lane: &Lane<ReplicaShard>,
    link: &Link,
    payload: &'a [u8],
    mut read_next: impl FnMut(&mut Reader<'a>) -> Result<(), DropReason>,
) -> usize {
    let (mut reader, mut message_count) = (Reader::new(payload), 0);
    while !reader.is_empty() {
        message_count += 1;
        if let Err(reason) = read_next(&mut reader) {
            lane.count_drops(link, reason, 1);
            if reason == DropReason::Malformed {
                break;
            }
        }
    }
    message_count
}
