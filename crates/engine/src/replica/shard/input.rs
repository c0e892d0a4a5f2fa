//! Gives a shard's replica its input: a worker's results, and the frames and messages of a visit.

use super::ReplicaShard;
use crate::constants::DEFERRAL_COUNT_MAX;
use crate::lane::{Lane, Link};
use crate::link::{Datagram, Inbox};
use crate::replica::effects::VisitEffects;
use crate::replica::signatures::Verifier;
use crate::replica::steps::StepBatch;
use crate::visit_log::Choices;
use crate::{DropReason, Host, Record, Role, Work};
use quorumloop_protocol::Clock;
use quorumloop_wire::{Kind, LoopId, MessageGroup, MessageType, Reader, SOURCE_COUNT_MAX, Sample, Time};

impl ReplicaShard {
    /// Takes what the worker computed without the lock.
    pub fn store_results(
        &mut self,
        steps: &mut StepBatch,
        verifier: &mut Verifier,
        clock: Clock,
        effects: &mut VisitEffects,
    ) {
        for step in steps.get_results() {
            self.update_estimate(step, clock.monotonic);
            if step.job.failure.is_some() {
                self.note_failed_step(step, effects);
            }
            if clock.now > self.timing.get_hop_time(step.job.period + 1, -1) {
                let (loop_id, period) = (self.first_loop_id + step.loop_index as LoopId, step.job.period);
                effects.push_record(&Record::LateStep { loop_id, period, duration: step.duration });
            }
            self.replica.complete_step(&mut step.job);
        }
        steps.get_deferred_steps().for_each(|(index, candidate_id)| self.defer_step(index, candidate_id));
        // A rejected checkpoint is validly signed, but for a future period or another loop. It has no effect.
        for (signature, proof) in verifier.get_signatures() {
            _ = self.replica.store_signature(signature.signer, signature.checkpoint, proof);
        }
        for certificate in verifier.get_certificates() {
            _ = self.replica.store_offered_certificate(verifier.certificate_sender, certificate, effects);
        }
        steps.clear();
        verifier.clear();
    }

    pub fn store_datagrams(
        &mut self,
        (lane, inbox): (&Lane<()>, &mut Inbox),
        clock: Clock,
        effects: &mut VisitEffects,
        choices: &mut Choices,
        host: &mut dyn Host,
    ) {
        let cause_times = lane.get_replica_links().map(|(link_index, ..)| inbox.caused_at[link_index]);
        let is_late = cause_times.filter(|&time| time < Time::MAX).all(|time| time < clock.now - self.timing.period_ns);
        // The visit log has no cause times.
        self.replica.set_late_input(choices.choose_value(is_late.into()) != 0);
        // The `Verifier` and the timeline have handled the other kinds.
        let is_selected = |datagram: &Datagram| !matches!(datagram.kind, Kind::Checkpoints | Kind::Clock);
        let shifted_links = inbox.shifted_links;
        inbox.serve_with_choices(
            lane,
            choices,
            host,
            is_selected,
            |Datagram { link_index, kind, payload, .. }, host| {
                let (link, is_shifted) = (&lane.links[link_index], shifted_links >> link_index & 1 == 1);
                let message_count = match (kind, link.role) {
                    (Kind::Messages, Role::Replica(peer)) => {
                        read_payload(lane, link, payload, |reader| self.store_group(peer, reader, host))
                    }
                    (Kind::Frames, Role::Sensor) => {
                        if lane.shard.devices.len() > 1 {
                            self.frame_arrivals.note_frames(link_index, self.timing, clock.now);
                        }
                        self.store_frames((lane, link), payload, is_shifted, clock, effects)
                    }
                    (Kind::Receipts, Role::Sensor) => self.answer_receipt_requests(lane, link_index, payload, effects),
                    _ => read_payload(lane, link, payload, |_| Err(DropReason::Malformed)),
                };
                host.note_work(Work::Messages(message_count));
            },
        );
        self.deferral_count = if inbox.has_backlog(lane) { (self.deferral_count + 1) % DEFERRAL_COUNT_MAX } else { 0 };
    }

    pub fn store_commands(&mut self, frames: &[u8], effects: &mut VisitEffects) {
        let reader = &mut Reader::new(frames);
        while !reader.is_empty() {
            let frame = Sample::decode(reader).expect("this node has encoded the frame");
            effects.record_command(frame);
            // A verified command fits the layout. If its period has passed, it is offered again.
            _ = self.replica.store_frame(&frame);
        }
    }

    /// Returns the number of frames. A sensor node sends those of a loop together, so they share the checks of their row.
    #[inline(never)]
    fn store_frames(
        &mut self,
        (lane, link): (&Lane<()>, &Link),
        payload: &[u8],
        is_shifted: bool,
        clock: Clock,
        effects: &mut VisitEffects,
    ) -> usize {
        let device = &lane.shard.devices[link.device_index];
        let is_supplied: [_; SOURCE_COUNT_MAX] = std::array::from_fn(|source| device.is_supplier(source, link.peer));
        read_payload(
            lane,
            link,
            payload,
            #[inline(always)]
            |reader| {
                let mut frame = Sample::decode(reader)?;
                if !device.loops.contains(&frame.loop_id) {
                    return Ok((1, Err(DropReason::Malformed)));
                }
                let period = frame.period + if is_shifted { 0 } else { self.get_frame_shift(frame.period, clock) };
                let mut row = match self.replica.open_local_row(frame.loop_id, period) {
                    Ok(row) => row,
                    Err(rejection) => return Ok((1, Err(rejection.into()))),
                };
                let mut frame_count = 0;
                loop {
                    frame_count += 1;
                    let shifted = Sample { period, ..frame };
                    if !is_supplied[frame.source] {
                        return Ok((frame_count, Err(DropReason::Malformed)));
                    }
                    let selected =
                        self.frame_selector.select_frame((link.device_index, device), link.peer, shifted, clock);
                    if let Some(Err(rejection)) = selected.map(|values| row.store_frame(frame.source, values)) {
                        return Ok((frame_count, Err(rejection.into())));
                    }
                    if period != frame.period {
                        effects.record_shifted_frame(self.replica_index, shifted);
                    }
                    match frame.decode_sibling(reader) {
                        Some(sibling) => frame = sibling,
                        None => return Ok((frame_count, Ok(()))),
                    }
                }
            },
        )
    }

    /// Returns the number of requests.
    #[cold]
    fn answer_receipt_requests(
        &mut self,
        lane: &Lane<()>,
        link_index: usize,
        payload: &[u8],
        effects: &mut VisitEffects,
    ) -> usize {
        let link = &lane.links[link_index];
        let device = &lane.shard.devices[link.device_index];
        read_payload(lane, link, payload, |reader| {
            let Sample { loop_id, period, .. } = Sample::decode(reader)?;
            if !device.loops.contains(&loop_id) {
                return Err(DropReason::Malformed);
            }
            let index = (loop_id - self.first_loop_id) as usize;
            let has_failed = effects.cluster.program.has_failed_step(self.replica.get_state(index));
            let input = self.replica.find_executed_input(index).filter(|_| !has_failed);
            for source in (0..SOURCE_COUNT_MAX).filter(|&source| device.is_supplier(source, link.peer)) {
                self.frame_selector.note_receipt_request((link.device_index, device), link.peer, source, period);
                if let Some(input) = input.filter(|input| !input.frames[source].is_empty()) {
                    let receipt = Sample { loop_id, period: input.period, source, values: input.frames[source] };
                    effects.outbox.receipts.push_receipt(link_index, &receipt);
                }
            }
            Ok((1, Ok(())))
        })
    }

    #[inline]
    fn store_group(&mut self, peer: usize, reader: &mut Reader, host: &mut dyn Host) -> Result<Stored, DropReason> {
        let group = MessageGroup::decode(reader)?;
        let loop_count = group.mask.count_ones() as usize;
        let message_count = if group.rows.is_empty() { loop_count.div_ceil(8) } else { loop_count };
        if group.header.message_type != MessageType::Observed {
            host.note_work(Work::RuleInputs(message_count));
        }
        Ok((message_count, self.replica.store_messages(peer, &group).map_err(DropReason::from)))
    }
}

/// The work of storing the frames of a row or a group, in messages with a row, and the reason if something was dropped.
type Stored = (usize, Result<(), DropReason>);

/// Calls `store_next` until `payload` is used up or that fails, and counts the drops. Returns the work.
#[inline(always)]
fn read_payload<'a>(
    lane: &Lane<()>,
    link: &Link,
    payload: &'a [u8],
    mut store_next: impl FnMut(&mut Reader<'a>) -> Result<Stored, DropReason>,
) -> usize {
    let (mut reader, mut total_count) = (Reader::new(payload), 0);
    while !reader.is_empty() {
        let (message_count, result) = store_next(&mut reader).unwrap_or_else(|reason| {
            reader = Reader::new(&[]);
            (1, Err(reason))
        });
        total_count += message_count;
        if let Err(reason) = result {
            lane.count_drops(link, reason, 1);
        }
    }
    total_count
}
