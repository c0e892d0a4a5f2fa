//! Interprets arbitrary bytes as untrusted input. The property tests and the targets in `fuzz/` share this.

use crate::proposal::{FORGED, FRAME_SIZE, Proposal, SOURCE_COUNT, get_readings};
use quorumloop_engine::Block;
use quorumloop_protocol::{
    Clock, Effects, Event, Execution, ExecutionMode, FrameLayout, Replica, Settings, StepFailure, StepJob, Timing,
};
use quorumloop_wire::{
    Body, Certificate, Checkpoint, CheckpointId, CheckpointPart, Digest, EpochProposal, History, LoopId, MerkleTree,
    Message, NUMBER_MAX, OutputStatement, PAYLOAD_SIZE_MAX, Proof, REPLICA_COUNT, Reader, ReplicaSet, Report, Sample,
    SignedBatch, Status, parse_datagram,
};

const TIMING: Timing = Timing::new(2_000_000, 250_000);
const STATE: [u8; 8] = [0; _];
const PROOF: [u8; 66] = [0; _];

/// Runs every decoder on `bytes`. Panics if one does, or if what it accepts does not encode to an equal value.
pub fn exercise_decoders(bytes: &[u8]) {
    let (mut encoded, tree) = (Vec::new(), &mut MerkleTree::default());
    if let Ok(message) = Message::decode(&mut Reader::new(bytes)) {
        message.encode(&mut encoded);
        assert_eq!(Message::decode(&mut Reader::new(&encoded)), Ok(message));
    }
    if let Ok(sample) = Sample::decode(&mut Reader::new(bytes)) {
        encoded.clear();
        sample.encode(&mut encoded);
        assert!(bytes.starts_with(&encoded));
    }
    if let Ok(checkpoint) = Checkpoint::parse(bytes) {
        encoded.clear();
        checkpoint.encode(&mut encoded);
        assert_eq!(encoded, bytes);
    }
    if let Ok(batch) = SignedBatch::parse(bytes)
        && let Ok(root) = batch.compute_root(tree)
    {
        let single_root = batch.select_range(0..1, tree, |single| single.compute_root(&mut MerkleTree::default()));
        assert_eq!(single_root, Ok(root));
    }
    if let Ok(certificate) = Certificate::parse(bytes) {
        assert!(certificate.get_signers().len() >= 2);
    }
    if let Ok(status) = Status::parse(bytes) {
        assert!(bytes.len() <= quorumloop_wire::STATUS_SIZE_MAX);
        assert_eq!(status.decode_history().is_none(), status == Status::UNKNOWN);
    }
    _ = Proof::parse(bytes).map(|proof| proof.compute_root([bytes].into_iter(), tree));
    _ = (OutputStatement::parse(bytes), parse_datagram(bytes));
    assert!(Block::parse(bytes).into_iter().flatten().count() <= bytes.len());
}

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

    fn take_proposal(&mut self, period: i64) -> Proposal {
        let variants = [(); SOURCE_COUNT].map(|()| self.take_item(&[1, 1, 1, 1, 1, 1, 1, 1, 1, 0, 2, FORGED]));
        Proposal { period: self.take_number(period), variants }
    }
}

/// Checks that everything that the replica sends fits a datagram and decodes.
struct Sink {
    buffer: Vec<u8>,
    execution_count: usize,
}

impl Effects for Sink {
    fn send_message(&mut self, recipients: ReplicaSet, message: &Message) {
        self.buffer.clear();
        message.encode(&mut self.buffer);
        assert!(!recipients.contains(0) && self.buffer.len() <= PAYLOAD_SIZE_MAX);
        // Only a quorum of liars can move the replica to the end of the number range.
        if message.slot < NUMBER_MAX / 2 {
            assert_eq!(Message::decode(&mut Reader::new(&self.buffer)).as_ref(), Ok(message));
        }
    }

    fn report_execution(&mut self, _: &Execution) {
        self.execution_count += 1;
    }

    fn report_event(&mut self, _: LoopId, _: Event) {}
}

/// Replica 0 of a loop in which all 3 peers may lie. Nothing is promised there but no panic and no allocation.
pub struct ReplicaFuzzer {
    replica: Replica,
    clock: Clock,
    sink: Sink,
    job: StepJob,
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
            readings_periods: 4,
            frame_layout: FrameLayout::new(&[FRAME_SIZE; SOURCE_COUNT], SOURCE_COUNT),
            state_size: STATE.len(),
            setpoint_count: 1,
        };
        let clock = Clock { now: TIMING.get_tick(1_000_000), monotonic: 0 };
        let create_buffer = || Vec::with_capacity(2 * PAYLOAD_SIZE_MAX);
        Self {
            replica: Replica::new(&settings, 0, 0, 0, &STATE, clock),
            clock,
            sink: Sink { buffer: create_buffer(), execution_count: 0 },
            job: StepJob::new(&settings),
            status_buffer: create_buffer(),
            buffer: create_buffer(),
        }
    }
}

impl ReplicaFuzzer {
    /// Returns the number of slots executed. The harness itself does not allocate.
    pub fn run_script(&mut self, bytes: &[u8]) -> usize {
        let script = &mut Script(Reader::new(bytes));
        self.advance_clock(2 * TIMING.period_ns, 0);
        self.store_certificate(CheckpointId { epoch: self.get_period(), slot: 0 }, self.get_period());
        self.replica.apply_rules(&mut self.sink);
        while !script.0.is_empty() {
            match script.take_index(32) {
                0..14 => self.store_votes(script),
                14 | 15 => {
                    let (sender, message) = (1 + script.take_index(3), Message::decode(&mut script.0));
                    _ = message.map(|message| self.replica.store_message(sender, &message));
                }
                16 | 17 => {
                    let Proposal { period, variants } = script.take_proposal(self.get_period());
                    let frames = variants.map(get_readings).into_iter().enumerate();
                    frames.for_each(|(source, readings)| _ = self.replica.store_frame(period, source, readings));
                }
                18 => self.store_checkpoint(script),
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

    /// Stores one message from each of some peers.
    fn store_votes(&mut self, script: &mut Script) {
        let (head, period) = (self.replica.get_head().0, self.get_period());
        let (epoch, slot) = (script.take_number(head.epoch), script.take_number(head.slot + 1));
        let (proposal, ballot) = (script.take_proposal(period), script.take_number(period).max(1));
        let (input, value) = (proposal.to_input(), proposal.to_value());
        let mut history = History { observation: value, ..History::default() };
        history.commit = script.take_item(&[None, None, Some((0, value)), Some((ballot, value))]);
        _ = history.prepared.record_prepare(ballot, &value);
        self.status_buffer.clear();
        history.encode(&mut self.status_buffer);
        let known = Status::from_trusted_bytes(&self.status_buffer);
        let status = script.take_item(&[known, known, known, Status::UNKNOWN]);
        let relays = [0, 1, 2, 3].map(|origin| Body::Relay { ballot, origin, status: Some(status) });
        let part = CheckpointPart { index: script.take_item(&[0, 0, 1, 255]), total_size: 66, bytes: &PROOF };
        let epoch_proposal = EpochProposal { base: head, state_digest: Digest::compute(&[&STATE]) };
        let choices: [&[Body]; _] = [
            &[Body::Observation(input)],
            &[Body::Prepare(ballot, value)],
            &[Body::Commit(0, value)],
            &[Body::ShortObservation(quorumloop_wire::ShortValue::compute(&value))],
            &[Body::ShortCommit],
            &[Body::Commit(ballot, value)],
            &[Body::Decided(value)],
            &[Body::Logged(input)],
            &[Body::Contested],
            &[Body::Status(ballot, status)],
            &relays,
            &[Body::Fetch(CheckpointId::default())],
            &[Body::Readings(input)],
            &[Body::Checkpoint(part)],
            &[Body::Report(Report {
                status,
                certified: head,
                proposal: Some(epoch_proposal),
                checkpoints: &PROOF,
                period: ballot,
            })],
        ];
        let bodies = script.take_item(&choices);
        let voters = ReplicaSet::from_bits(script.take_item(&[15, 15, 15, 6, 0]));
        for sender in ReplicaSet::from_bits(script.take_item(&[14, 14, 6, 12, 2, 4, 8])).iter() {
            for &body in bodies {
                _ = self.replica.store_message(sender, &Message { loop_id: 0, voters, epoch, slot, body });
            }
        }
    }

    fn store_certificate(&mut self, id: CheckpointId, period: i64) {
        self.buffer.clear();
        Certificate::encode(&create_checkpoint(id, period), [&PROOF; REPLICA_COUNT], &STATE, &mut self.buffer);
        let Ok(certificate) = quorumloop_protocol::OpenedCertificate::parse(&self.buffer) else { return };
        for sender in [1, 2] {
            _ = self.replica.store_certificate(Some(sender), certificate);
        }
    }

    fn store_checkpoint(&mut self, script: &mut Script) {
        let ((head, head_period), period) = (self.replica.get_head(), script.take_number(self.get_period()));
        let near_head = CheckpointId { epoch: script.take_number(head.epoch), slot: script.take_number(head.slot) };
        let (id, period) =
            script.take_item(&[(near_head, head_period), (CheckpointId { epoch: period, slot: 0 }, period)]);
        if script.take_index(2) == 0 {
            return self.store_certificate(id, period);
        }
        for signer in ReplicaSet::from_bits(script.take_item(&[14, 6, 8])).iter() {
            _ = self.replica.store_signature(signer, create_checkpoint(id, period), &PROOF);
        }
    }

    fn run_jobs(&mut self, script: &mut Script) {
        let Self { replica, sink, job, .. } = self;
        replica.apply_rules(sink);
        while replica.claim_step(job) {
            job.failure = StepFailure::ALL.get(63 - script.take_index(64)).copied();
            job.get_arguments().1[0] ^= u8::from(script.take_index(64) == 63);
            replica.complete_step(job);
            replica.apply_rules(sink);
        }
        if let Some(checkpoint) = replica.take_unsigned_checkpoint() {
            _ = replica.store_signature(0, checkpoint, &PROOF);
        }
        for peer in 1..REPLICA_COUNT {
            replica.answer_request(peer, sink);
            _ = replica.take_unverified_certificate(peer).map(Certificate::parse);
        }
        _ = replica.take_early_output();
        replica.repeat_steps();
        replica.save_certificate(|bytes| Certificate::parse(bytes).is_ok());
        assert!(replica.get_wake_time() > self.clock.now);
    }
}

fn create_checkpoint(id: CheckpointId, period: i64) -> Checkpoint {
    Checkpoint { loop_id: 0, id, period, state_digest: Digest::compute(&[&STATE]) }
}
