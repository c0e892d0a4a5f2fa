//! Arbitrary messages, clock readings and jobs at one replica.

use super::wire::decode_messages;
use crate::proposal::{FORGED, FRAME_SIZE, Proposal, SOURCE_COUNT, get_readings};
use quorumloop_protocol::{
    Clock, Effects, Event, Execution, ExecutionMode, FrameLayout, LoopSet, MessageSink, OpenedCertificate, Priority,
    Replica, Settings, StepFailure, StepJob, Timing,
};
use quorumloop_wire::{
    Body, Certificate, Checkpoint, CheckpointId, CheckpointPart, Digest, EpochProposal, GroupWriter, History, LoopId,
    Message, MessageGroup, NUMBER_MAX, PAYLOAD_SIZE_MAX, REPLICA_COUNT, Reader, ReplicaSet, Report, Request,
    STATUS_SIZE_MAX, Sample, SlotId, Status, ValueTag,
};
use std::ops::Range;

/// The loops of the replica. Not starting at 0 separates loop ids from indexes.
const LOOP_IDS: Range<LoopId> = 5..8;
const LOOP_COUNT: usize = (LOOP_IDS.end - LOOP_IDS.start) as usize;
const TIMING: Timing = Timing::new(2_000_000, 250_000);
const STATE: [u8; 8] = [0; _];
const PROOF: [u8; 66] = [0; _];

/// Yields choices from arbitrary bytes, and zeros once they run out.
struct Script<'a>(Reader<'a>);

impl Script<'_> {
    fn take_index(&mut self, limit: usize) -> usize {
        usize::from(self.0.read_u8().unwrap_or(0)) % limit
    }

    fn take_item<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.take_index(items.len())]
    }

    /// Mostly `base` or close to it, because distant numbers are rejected early.
    fn take_number(&mut self, base: i64) -> i64 {
        let distance = match self.take_index(32) {
            0..24 => 0,
            choice => [-1, 1, -2, 2, 31, 32, -NUMBER_MAX, NUMBER_MAX][choice - 24],
        };
        base.saturating_add(distance).clamp(0, NUMBER_MAX)
    }

    /// Mostly all loops, so that they share groups.
    fn take_loops(&mut self) -> impl Iterator<Item = usize> + Clone + use<> {
        let mask = self.take_item(&[7, 7, 7, 7, 7, 7, 1, 2, 3, 4, 5, 6]);
        (0..LOOP_COUNT).filter(move |index| mask >> index & 1 == 1)
    }

    fn take_proposal(&mut self, period: i64) -> Proposal {
        let variants = [(); SOURCE_COUNT].map(|()| self.take_item(&[1, 1, 1, 1, 1, 1, 1, 1, 1, 0, 2, FORGED]));
        Proposal { period: self.take_number(period), variants }
    }
}

/// Checks that everything that the replica sends fits a datagram and decodes.
struct Sink {
    writer: GroupWriter,
    execution_count: usize,
}

impl MessageSink for Sink {
    fn send_message(&mut self, recipients: ReplicaSet, message: &Message) {
        assert!(!recipients.contains(0) && LOOP_IDS.contains(&message.loop_id));
        self.writer.push_message(message, |_| unreachable!("the last group is finished"));
        self.writer.finish_group(|group| {
            assert!(group.len() <= PAYLOAD_SIZE_MAX);
            // Only a quorum of liars can move the replica to the end of the number range.
            let slot_index = match message.body {
                Body::Fetch(request) => request.certified.slot,
                Body::Checkpoint(part) => part.id.slot,
                Body::Report(report) => {
                    report.certified.slot.max(report.proposal.map_or(0, |proposal| proposal.base.slot))
                }
                _ => 0,
            };
            if slot_index <= NUMBER_MAX {
                assert!(decode_messages(group).eq([*message]), "message={message:?}");
            }
        });
    }
}

impl Effects for Sink {
    fn report_execution(&mut self, _: &Execution) {
        self.execution_count += 1;
    }

    fn report_event(&mut self, _: LoopId, _: Event) {}
}

/// Replica 0 of a shard in which all 3 peers may lie. Nothing is promised there but no panic and no allocation.
pub struct ReplicaFuzzer {
    replica: Replica,
    clock: Clock,
    sink: Sink,
    job: StepJob,
    writer: GroupWriter,
    status_buffer: Vec<u8>,
    buffer: Vec<u8>,
}

impl Default for ReplicaFuzzer {
    fn default() -> Self {
        let settings = Settings {
            timing: TIMING,
            replica_count: quorumloop_wire::REPLICA_COUNT,
            mode: ExecutionMode::Eager,
            candidate_limit: 4,
            early_votes: true,
            frame_layout: FrameLayout::new(&[FRAME_SIZE; SOURCE_COUNT], SOURCE_COUNT),
            state_size: STATE.len(),
            setpoint_count: 1,
        };
        let clock = Clock { now: TIMING.get_tick(1_000_000), monotonic: 0 };
        Self {
            replica: Replica::new(&settings, LOOP_IDS, 0, 0, |_, state| state.copy_from_slice(&STATE), clock),
            clock,
            sink: Sink { writer: GroupWriter::default(), execution_count: 0 },
            job: StepJob::new(&settings),
            writer: GroupWriter::default(),
            status_buffer: Vec::with_capacity(STATUS_SIZE_MAX),
            buffer: Vec::with_capacity(LOOP_COUNT * PAYLOAD_SIZE_MAX),
        }
    }
}

impl ReplicaFuzzer {
    /// Returns the number of slots executed. The harness itself does not allocate.
    pub fn run_script(&mut self, bytes: &[u8]) -> usize {
        let script = &mut Script(Reader::new(bytes));
        self.advance_clock(2 * TIMING.period_ns, 0);
        let (period, id) = (self.get_period(), CheckpointId { epoch: self.get_period(), slot: 0 });
        (0..LOOP_COUNT).for_each(|index| self.store_certificate(create_checkpoint(index, id, period)));
        self.replica.apply_rules(&mut self.sink);
        while !script.0.is_empty() {
            match script.take_index(32) {
                0..14 => self.store_votes(script),
                14 | 15 => {
                    let (sender, size) = (1 + script.take_index(3), script.take_index(128));
                    store_payload(&mut self.replica, sender, script.0.read_bytes(size).unwrap_or_default());
                }
                16 | 17 => self.store_frames(script),
                18 => self.store_checkpoints(script),
                19..23 => {
                    let hop_count = script.take_item(&[1, 1, 1, 1, 1, 1, 2, 2, 3, 8, 8, 256, 600]);
                    let step = if script.take_index(32) == 31 { script.take_item(&[-200, -9, 9, 200]) } else { 0 };
                    self.advance_clock(hop_count * TIMING.delay_bound_ns, step * TIMING.delay_bound_ns);
                }
                23..28 => self.replica.apply_rules(&mut self.sink),
                _ => self.run_jobs(script),
            }
        }
        self.sink.execution_count
    }

    fn get_period(&self) -> i64 {
        TIMING.get_period(self.clock.now)
    }

    fn advance_clock(&mut self, elapsed: i64, step: i64) {
        self.clock = Clock { now: self.clock.now + elapsed + step, monotonic: self.clock.monotonic + elapsed };
        self.replica.set_clock(self.clock, &mut self.sink);
    }

    fn store_frames(&mut self, script: &mut Script) {
        let Proposal { period, variants } = script.take_proposal(self.get_period());
        for loop_id in script.take_loops().map(get_loop_id) {
            for (source, values) in variants.map(get_readings).into_iter().enumerate() {
                _ = self.replica.store_frame(&Sample { loop_id, period, source, values });
            }
        }
    }

    /// Stores one message in each of some loops, from each of some peers. Sometimes a byte of the encoding is replaced.
    fn store_votes(&mut self, script: &mut Script) {
        let (head, period) = (self.replica.get_head(script.take_index(LOOP_COUNT)).0, self.get_period());
        let (proposal, ballot) = (script.take_proposal(period), script.take_number(period).max(1));
        let (input, value) = (proposal.to_input(), proposal.to_value());
        let mut history = History { observation: value, ..History::default() };
        history.commit = script.take_item(&[None, None, Some((0, value)), Some((ballot, value))]);
        history.prepared.record_prepare(ballot, &value);
        self.status_buffer.clear();
        ValueTag::from_value(&value).encode(&mut self.status_buffer);
        history.encode(&mut self.status_buffer);
        let (tags, known) = self.status_buffer.split_at(ValueTag::ENCODED_SIZE);
        let (known, largest) = (Status::from_bytes(known), Status::from_bytes(&[1; STATUS_SIZE_MAX]));
        let [plain, committed] = [false, true].map(Status::create_reference);
        let status = script.take_item(&[known, known, known, Status::UNKNOWN, largest, plain, committed]);
        let (index, is_voting) = (script.take_item(&[0, 0, 1, 255]), script.take_index(2) == 0);
        let base = CheckpointId { slot: head.slot + script.take_item(&[0, 1]), ..head };
        let proposal = Some(EpochProposal { base, state_digest: Digest::compute(&[&STATE]) });
        let copies = [(); 2].map(|()| script.take_item(&[Some(status), Some(status), None]));
        let missing_value = script.take_item(&[None, Some(value)]);
        let body = script.take_item(&[
            Body::Observed(input.compute_digest()),
            Body::Prepare(0, value),
            Body::Prepare(ballot, value),
            Body::Commit(0, value),
            Body::CommitObserved,
            Body::PrepareShared(ballot),
            Body::CommitShared(ballot),
            Body::Commit(ballot, value),
            Body::Decided(value),
            Body::DecidedObserved,
            Body::Logged(input),
            Body::Contested,
            Body::Status(ballot, status),
            Body::Relay(ballot, copies),
            Body::Stable(ballot),
            Body::Missing,
            Body::Fetch(Request { missing_value, ..Request::default() }),
            Body::Readings(input),
            Body::Checkpoint(CheckpointPart {
                id: CheckpointId { slot: NUMBER_MAX, ..head },
                index,
                total_size: 66,
                bytes: &PROOF,
            }),
            Body::Report(Report {
                status,
                is_voting,
                certified: head,
                proposal,
                checkpoints: &PROOF,
                tags,
                period: ballot,
            }),
        ]);
        // The open slot, or the one after it if that decides the current period.
        let (is_early, distances) = (script.take_index(8) == 7, [(); 2].map(|()| script.take_number(32) - 32));
        self.buffer.clear();
        for index in script.take_loops() {
            let (head, head_period) = self.replica.get_head(index);
            let shift_number = |number: i64, distance| number.saturating_add(distance).clamp(0, NUMBER_MAX);
            let previous_period = shift_number(if is_early { period } else { head_period }, distances[1]);
            let slot = SlotId { epoch: shift_number(head.epoch, distances[0]), previous_period };
            let message = Message { loop_id: get_loop_id(index), slot, body };
            self.writer.push_message(&message, |group| self.buffer.extend_from_slice(group));
        }
        self.writer.finish_group(|group| self.buffer.extend_from_slice(group));
        if script.take_index(16) == 15 {
            let offset = script.take_index(self.buffer.len());
            self.buffer[offset] = script.take_index(256) as u8;
        }
        for sender in ReplicaSet::from_bits(script.take_item(&[14, 14, 6, 12, 2, 4, 8])).iter() {
            store_payload(&mut self.replica, sender, &self.buffer);
        }
    }

    fn store_certificate(&mut self, checkpoint: Checkpoint) {
        self.buffer.clear();
        Certificate::encode(&checkpoint, [&PROOF; REPLICA_COUNT], &STATE, &mut self.buffer);
        let Ok(certificate) = OpenedCertificate::parse(&self.buffer) else { return };
        for sender in [1, 2] {
            _ = self.replica.store_offered_certificate(sender, certificate, &self.sink);
        }
    }

    fn store_checkpoints(&mut self, script: &mut Script) {
        let period = script.take_number(self.get_period());
        for index in script.take_loops() {
            let (head, head_period) = self.replica.get_head(index);
            let near_head = CheckpointId { epoch: script.take_number(head.epoch), slot: script.take_number(head.slot) };
            let (id, period) =
                script.take_item(&[(near_head, head_period), (CheckpointId { epoch: period, slot: 0 }, period)]);
            let checkpoint = create_checkpoint(index, id, period);
            if script.take_index(2) == 0 {
                self.store_certificate(checkpoint);
                continue;
            }
            for signer in ReplicaSet::from_bits(script.take_item(&[14, 6, 8])).iter() {
                _ = self.replica.store_signature(signer, checkpoint, &PROOF);
            }
        }
    }

    fn run_jobs(&mut self, script: &mut Script) {
        let Self { replica, sink, job, .. } = self;
        replica.apply_rules(sink);
        // The loops that are left out keep their steps waiting, so their execution lags.
        let loops = LoopSet::from_iter(script.take_loops());
        while let Some(index) = (replica.get_waiting_loops(Priority::Alternative) & loops).into_iter().next() {
            if replica.claim_step(index, job) {
                job.failure = StepFailure::ALL.get(63 - script.take_index(64)).copied();
                job.get_arguments().1[0] ^= u8::from(script.take_index(64) == 63);
                replica.complete_step(job);
                replica.apply_rules(sink);
            }
        }
        let mut checkpoints = [None; LOOP_COUNT];
        replica.take_unsigned_checkpoints(|checkpoint| {
            checkpoints[(checkpoint.loop_id - LOOP_IDS.start) as usize] = Some(checkpoint);
        });
        checkpoints.into_iter().flatten().for_each(|checkpoint| _ = replica.store_signature(0, checkpoint, &PROOF));
        for peer in 1..REPLICA_COUNT {
            replica.answer_requests(peer, 1 + script.take_index(LOOP_COUNT), sink);
            _ = replica.take_unverified_certificate(peer).map(|(_, bytes)| Certificate::parse(bytes));
        }
        replica.get_early_output_loops().into_iter().for_each(|index| _ = replica.take_early_output(index));
        replica.set_speculation(script.take_index(LOOP_COUNT), script.take_index(2) == 0);
        replica.repeat_steps(&[]);
        replica.save_certificates(|_, bytes| Certificate::parse(bytes).is_ok());
        assert!(replica.get_wake_time() > self.clock.now);
    }
}

fn store_payload(replica: &mut Replica, sender: usize, payload: &[u8]) {
    MessageGroup::decode_all(payload).for_each(|group| _ = replica.store_messages(sender, &group));
}

fn get_loop_id(index: usize) -> LoopId {
    LOOP_IDS.start + index as LoopId
}

fn create_checkpoint(index: usize, id: CheckpointId, period: i64) -> Checkpoint {
    Checkpoint { loop_id: get_loop_id(index), id, period, state_digest: Digest::compute(&[&STATE]) }
}
