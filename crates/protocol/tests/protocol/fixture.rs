//! One replica whose peers a test plays.

use quorumloop_protocol::{
    Clock, Effects, Event, Evidence, Execution, ExecutionMode, FrameLayout, MessageSink, OpenedCertificate, Priority,
    Replica, Settings, StepFailure, StepJob, Timing,
};
use quorumloop_wire::{
    Body, Certificate, Checkpoint, CheckpointId, Digest, GroupWriter, History, Input, LoopId, Message, MessageGroup,
    Period, ReplicaSet, Request, Sample, SlotId, SlotIndex, Time, Value, ValueDigest,
};
use std::ops::Range;

pub const TIMING: Timing = Timing::new(2_000_000, 250_000);
/// The fixture's epoch. Slot `n` of an undisturbed log decides period `EPOCH + n`.
///
/// A `slot` argument names the slot that follows period `EPOCH + slot - 1`, whatever its index in the log.
pub const EPOCH: Period = 1024;
/// A step on these readings counts as 1,000, so that its state differs from that of any other.
pub const COMMAND_READINGS: &[u8; 4] = b"cmnd";
pub const PROOF: [u8; 66] = [1; _];

pub fn create_settings() -> Settings {
    Settings {
        timing: TIMING,
        replica_count: quorumloop_wire::REPLICA_COUNT,
        mode: ExecutionMode::Eager,
        candidate_limit: 4,
        early_votes: true,
        frame_layout: FrameLayout::new(&[4], 1),
        state_size: 8,
        setpoint_count: 1,
    }
}

pub fn create_clock(period: Period, hop_count: i64) -> Clock {
    let now = TIMING.get_hop_time(period, hop_count);
    Clock { now, monotonic: now - TIMING.get_tick(500) }
}

pub fn create_input(period: Period, readings: &[u8; 4]) -> Input<'_> {
    Input { period, frames: [readings, &[], &[], &[], &[]] }
}

pub fn create_value(period: Period, readings: &[u8; 4]) -> Value {
    create_input(period, readings).compute_value()
}

pub fn get_slot_id(slot: SlotIndex) -> SlotId {
    SlotId { epoch: EPOCH, previous_period: EPOCH + slot - 1 }
}

pub fn create_fetch(certified: CheckpointId) -> Body<'static> {
    Body::Fetch(Request { certified, ..Request::default() })
}

/// The status of a replica that has only observed `observation`.
pub fn encode_status(observation: Value) -> Vec<u8> {
    let mut bytes = Vec::new();
    History { observation, ..History::default() }.encode(&mut bytes);
    bytes
}

/// The state counts the steps, so after slot `slot` it is `slot`.
pub fn create_checkpoint(slot: SlotIndex) -> Checkpoint {
    let state_digest = Digest::compute(&[&slot.to_le_bytes()]);
    Checkpoint { loop_id: 0, id: CheckpointId { epoch: EPOCH, slot }, period: EPOCH + slot, state_digest }
}

pub fn encode_certificate(checkpoint: &Checkpoint, state: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    Certificate::encode(checkpoint, [&[], &PROOF, &PROOF, &PROOF], state, &mut bytes);
    bytes
}

pub fn create_certificate(slot: SlotIndex) -> Vec<u8> {
    encode_certificate(&create_checkpoint(slot), &slot.to_le_bytes())
}

pub fn decode_message(bytes: &[u8]) -> Message<'_> {
    MessageGroup::decode_all(bytes).flat_map(MessageGroup::get_messages).next().unwrap()
}

#[derive(Default)]
pub struct Recorder {
    pub sent: Vec<(ReplicaSet, Vec<u8>)>,
    observations: Vec<(LoopId, SlotId, ValueDigest)>,
    /// Slot, period and the state after it.
    pub executions: Vec<(SlotIndex, Period, i64)>,
    pub output_periods: Vec<Period>,
    /// Loop and decided value.
    pub values: Vec<(LoopId, Value)>,
    pub evidence: Vec<Evidence>,
    pub install_count: usize,
    /// Every state counts as tripped while these are present.
    pub trip_setpoints: Option<[f32; 1]>,
    pub stall_alarm_count: usize,
}

impl MessageSink for Recorder {
    fn send_message(&mut self, recipients: ReplicaSet, message: &Message) {
        let mut bytes = Vec::new();
        message.encode(&mut bytes);
        self.sent.push((recipients, bytes));
        if let Body::Observed(digest) = message.body {
            self.observations.push((message.loop_id, message.slot, digest));
        }
    }
}

impl Effects for Recorder {
    fn report_execution(&mut self, execution: &Execution) {
        let state = i64::from_le_bytes(execution.state.try_into().unwrap());
        self.executions.push((execution.position.slot, execution.input.period, state));
        self.values.push((execution.loop_id, execution.input.compute_value()));
        self.evidence.extend(execution.evidence);
        self.output_periods.extend(execution.is_output.then_some(execution.input.period));
    }

    fn find_trip_setpoints(&self, _: &[u8]) -> Option<&[f32]> {
        self.trip_setpoints.as_ref().map(|setpoints| &setpoints[..])
    }

    fn report_event(&mut self, _: LoopId, event: Event) {
        self.install_count += usize::from(matches!(event, Event::Installed(_)));
        self.stall_alarm_count += usize::from(matches!(event, Event::Stalled { .. }));
    }
}

pub struct Node {
    pub replica: Replica,
    pub recorder: Recorder,
    pub step_count: usize,
    /// Every step ends with this.
    pub step_failure: Option<StepFailure>,
    /// The loops that get the frames and messages, and whose messages are inspected. At first, all.
    pub loop_ids: Range<LoopId>,
    /// The frames that it has received.
    frames: Vec<(Period, [u8; 4])>,
    settings: Settings,
    clock: Clock,
    writer: GroupWriter,
}

impl Node {
    /// A new process with the epoch's first certificate on its disk.
    pub fn start_at(index: usize, period: Period, hop_count: i64) -> Self {
        Self::start_shard(0..1, index, create_clock(period, hop_count))
    }

    pub fn start_shard(loop_ids: Range<LoopId>, index: usize, clock: Clock) -> Self {
        Self::start_with_settings(&create_settings(), loop_ids, index, clock)
    }

    /// As [`Self::start_voting_shard`] for replica 0.
    pub fn start_with_layout(loop_ids: Range<LoopId>, frame_layout: FrameLayout) -> Self {
        let settings = Settings { frame_layout, ..create_settings() };
        let mut node = Self::start_with_settings(&settings, loop_ids, 0, create_clock(EPOCH - 2, 0));
        node.set_time(EPOCH + 1, 0);
        node
    }

    fn start_with_settings(settings: &Settings, loop_ids: Range<LoopId>, index: usize, clock: Clock) -> Self {
        let mut replica = Replica::new(settings, loop_ids.clone(), index, 0, |_, state| state.fill(0), clock);
        for loop_id in loop_ids.clone() {
            let certificate = encode_certificate(&Checkpoint { loop_id, ..create_checkpoint(0) }, &[0; 8]);
            replica.store_certificate(OpenedCertificate::parse(&certificate).unwrap()).unwrap();
        }
        let (recorder, writer) = Default::default();
        let mut node = Self {
            replica,
            recorder,
            step_count: 0,
            step_failure: None,
            loop_ids,
            frames: Vec::new(),
            settings: settings.clone(),
            clock,
            writer,
        };
        node.apply_rules();
        node
    }

    /// A replica that votes in slot 1, at the tick of its period.
    pub fn start_voting(index: usize) -> Self {
        Self::start_voting_shard(0..1, index)
    }

    pub fn start_voting_shard(loop_ids: Range<LoopId>, index: usize) -> Self {
        let mut node = Self::start_shard(loop_ids, index, create_clock(EPOCH - 2, 0));
        node.set_time(EPOCH + 1, 0);
        node
    }

    pub fn set_time(&mut self, period: Period, hop_count: i64) {
        self.set_late_time(period, hop_count, 0);
    }

    pub fn set_late_time(&mut self, period: Period, hop_count: i64, lateness: Time) {
        let Clock { now, monotonic } = create_clock(period, hop_count);
        self.clock = Clock { now: now + lateness, monotonic: monotonic + lateness };
        self.replica.set_clock(self.clock, &mut self.recorder);
    }

    pub fn advance_time(&mut self, period: Period, hop_count: i64) {
        self.set_time(period, hop_count);
        self.apply_rules();
    }

    pub fn receive_frame(&mut self, period: Period, values: &[u8; 4]) {
        self.frames.push((period, *values));
        for loop_id in self.loop_ids.clone() {
            self.replica.store_frame(&Sample { loop_id, period, source: 0, values }).unwrap();
        }
    }

    pub fn receive_message(&mut self, senders: &[usize], slot: SlotIndex, body: Body) {
        self.receive_named_message(senders, get_slot_id(slot), body);
    }

    /// Does not allocate.
    pub fn receive_named_message(&mut self, senders: &[usize], slot: SlotId, body: Body) {
        for &sender in senders {
            let mut store_payload = |payload: &[u8]| {
                MessageGroup::decode_all(payload).for_each(|group| _ = self.replica.store_messages(sender, &group));
            };
            for loop_id in self.loop_ids.clone() {
                self.writer.push_message(&Message { loop_id, slot, body }, &mut store_payload);
            }
            self.writer.finish_group(store_payload);
        }
    }

    /// An observation and its readings.
    pub fn receive_observation(&mut self, senders: &[usize], slot: SlotIndex, input: Input) {
        self.receive_message(senders, slot, Body::Prepare(0, input.compute_value()));
        self.receive_message(senders, slot, Body::Readings(input));
    }

    pub fn receive_certificate(&mut self, senders: &[usize], bytes: &[u8]) {
        for &sender in senders {
            self.replica
                .store_offered_certificate(sender, OpenedCertificate::parse(bytes).unwrap(), &self.recorder)
                .unwrap();
        }
    }

    /// Two peers report that `slot` decided `period`.
    pub fn receive_decision(&mut self, slot: SlotIndex, period: Period) {
        self.receive_message(&[1, 2], slot, Body::Logged(create_input(period, b"true")));
    }

    /// Applies the rules and runs steps until neither has anything left to do.
    pub fn apply_rules(&mut self) {
        let mut job = StepJob::new(&self.settings);
        self.replica.apply_rules(&mut self.recorder);
        while let Some(index) = self.replica.get_waiting_loops(Priority::Alternative).into_iter().next() {
            if !self.replica.claim_step(index, &mut job) {
                continue;
            }
            let increment = if job.get_arguments().0.frames[0] == COMMAND_READINGS { 1000 } else { 1 };
            let state = job.get_arguments().1;
            state.copy_from_slice(&(i64::from_le_bytes(state[..].try_into().unwrap()) + increment).to_le_bytes());
            (self.step_count, job.failure) = (self.step_count + 1, self.step_failure);
            self.replica.complete_step(&mut job);
            self.replica.apply_rules(&mut self.recorder);
        }
    }

    /// Observes "true" in the period of `slot`, at the cutoff for frames.
    pub fn observe_slot(&mut self, slot: SlotIndex) {
        self.set_time(EPOCH + slot, 1);
        self.receive_frame(EPOCH + slot, b"true");
        self.apply_rules();
    }

    /// Advances the clock to the signing time, if a checkpoint is unsigned.
    pub fn take_unsigned_checkpoint(&mut self) -> Option<Checkpoint> {
        let (signing_at, mut unsigned) =
            (Some(self.replica.get_signing_time()).filter(|&time| time < Time::MAX)?, None);
        let delay = (signing_at - self.clock.monotonic).max(0);
        self.set_late_time(0, 0, self.clock.now + delay);
        self.replica.take_unsigned_checkpoints(|checkpoint| unsigned = Some(checkpoint));
        unsigned
    }

    /// Decides and executes the slots in their own periods.
    pub fn run_slots(&mut self, slots: std::ops::RangeInclusive<SlotIndex>) {
        for slot in slots {
            self.set_time(EPOCH + slot, 1);
            self.receive_decision(slot, EPOCH + slot);
            self.apply_rules();
        }
    }

    /// Returns the messages with the values that the votes of recovery ballots refer to. Each such vote comes once, whatever
    /// forms the peers got.
    pub fn get_sent_messages(&self) -> impl Iterator<Item = Message<'_>> {
        let mut votes = Vec::new();
        let messages =
            self.get_encoded_messages().map(|message| Message { body: self.expand_vote(message), ..message });
        messages.filter(move |message| {
            let is_repeated = votes.contains(message);
            votes.extend(matches!(message.body, Body::Prepare(1.., _) | Body::Commit(1.., _)).then_some(*message));
            !is_repeated
        })
    }

    fn expand_vote<'a>(&self, Message { loop_id, slot, body }: Message<'a>) -> Body<'a> {
        let get_observation = || {
            let mut inputs = self.frames.iter().map(|(period, readings)| create_input(*period, readings));
            let is_observed =
                |input: &Input| self.recorder.observations.contains(&(loop_id, slot, input.compute_digest()));
            inputs.find(is_observed).expect("the replica has observed a frame that it received").compute_value()
        };
        match body {
            Body::PrepareShared(ballot) => Body::Prepare(ballot, get_observation()),
            Body::CommitShared(ballot) => Body::Commit(ballot, get_observation()),
            _ => body,
        }
    }

    /// Returns the messages in the form in which they were sent.
    pub fn get_encoded_messages(&self) -> impl Iterator<Item = Message<'_>> {
        let messages = self.recorder.sent.iter().map(|(_, bytes)| decode_message(bytes));
        messages.filter(|message| self.loop_ids.contains(&message.loop_id))
    }

    pub fn has_sent(&self, slot: SlotIndex, is_match: impl Fn(Body) -> bool) -> bool {
        self.get_sent_messages().any(|message| message.slot == get_slot_id(slot) && is_match(message.body))
    }

    pub fn has_voted(&self, slot: SlotIndex) -> bool {
        self.has_sent(slot, |body| body.get_ballot().is_some())
    }

    pub fn has_committed(&self, slot: SlotIndex) -> bool {
        self.has_sent(slot, |body| matches!(body, Body::Commit(..) | Body::CommitObserved))
    }

    /// The values of the replica's `PREPARE`s in recovery ballots.
    pub fn get_prepares(&self) -> Vec<Value> {
        let bodies = self.get_sent_messages().map(|message| message.body);
        bodies.filter_map(|body| if let Body::Prepare(1.., value) = body { Some(value) } else { None }).collect()
    }
}
