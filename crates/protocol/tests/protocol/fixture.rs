//! One replica whose peers a test plays.

use quorumloop_protocol::{
    Clock, Effects, Event, Execution, ExecutionMode, FrameLayout, OpenedCertificate, Replica, Settings, StepJob, Timing,
};
use quorumloop_wire::{
    Body, Certificate, Checkpoint, CheckpointId, Digest, Input, LoopId, Message, Period, Reader, ReplicaSet, SlotIndex,
    Time,
};

pub const TIMING: Timing = Timing::new(2_000_000, 250_000);
/// The fixture's epoch. Slot `n` of an undisturbed log decides period `EPOCH + n`.
pub const EPOCH: Period = 1024;
pub const PROOF: [u8; 66] = [1; _];

pub fn create_settings() -> Settings {
    Settings {
        timing: TIMING,
        replica_count: quorumloop_wire::REPLICA_COUNT,
        mode: ExecutionMode::Eager,
        candidate_limit: 4,
        early_votes: true,
        readings_periods: u32::MAX,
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
    Message::decode(&mut Reader::new(bytes)).unwrap()
}

#[derive(Default)]
pub struct Recorder {
    pub sent: Vec<(ReplicaSet, Vec<u8>)>,
    /// Slot, period and the state after it.
    pub executions: Vec<(SlotIndex, Period, i64)>,
    pub output_periods: Vec<Period>,
    pub install_count: usize,
    pub stall_alarm_count: usize,
}

impl Effects for Recorder {
    fn send_message(&mut self, recipients: ReplicaSet, message: &Message) {
        let mut bytes = Vec::new();
        message.encode(&mut bytes);
        self.sent.push((recipients, bytes));
    }

    fn report_execution(&mut self, execution: &Execution) {
        let state = i64::from_le_bytes(execution.state.try_into().unwrap());
        self.executions.push((execution.position.slot, execution.value.period, state));
        self.output_periods.extend(execution.is_output.then_some(execution.value.period));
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
}

impl Node {
    /// A new process with the epoch's first certificate on its disk.
    pub fn start_at(index: usize, period: Period, hop_count: i64) -> Self {
        Self::start_with_readings_periods(index, period, hop_count, u32::MAX)
    }

    pub fn start_with_readings_periods(index: usize, period: Period, hop_count: i64, readings_periods: u32) -> Self {
        let settings = Settings { readings_periods, ..create_settings() };
        let mut replica = Replica::new(&settings, 0, index, 0, &[0; 8], create_clock(period, hop_count));
        replica.store_certificate(None, OpenedCertificate::parse(&create_certificate(0)).unwrap()).unwrap();
        let mut node = Self { replica, recorder: Recorder::default(), step_count: 0 };
        node.apply_rules();
        node
    }

    /// A replica that votes in slot 1, at the tick of its period.
    pub fn start_voting(index: usize) -> Self {
        let mut node = Self::start_at(index, EPOCH - 2, 0);
        node.set_time(EPOCH + 1, 0);
        node
    }

    pub fn set_time(&mut self, period: Period, hop_count: i64) {
        self.set_late_time(period, hop_count, 0);
    }

    pub fn set_late_time(&mut self, period: Period, hop_count: i64, lateness: Time) {
        let Clock { now, monotonic } = create_clock(period, hop_count);
        self.replica.set_clock(Clock { now: now + lateness, monotonic: monotonic + lateness }, &mut self.recorder);
    }

    pub fn receive_message(&mut self, senders: &[usize], slot: SlotIndex, body: Body) {
        for &sender in senders {
            _ = self
                .replica
                .store_message(sender, &Message { loop_id: 0, voters: ReplicaSet::ALL, epoch: EPOCH, slot, body });
        }
    }

    pub fn receive_certificate(&mut self, senders: &[usize], bytes: &[u8]) {
        for &sender in senders {
            self.replica.store_certificate(Some(sender), OpenedCertificate::parse(bytes).unwrap()).unwrap();
        }
    }

    /// Two peers report that `slot` decided `period`.
    pub fn receive_decision(&mut self, slot: SlotIndex, period: Period) {
        self.receive_message(&[1, 2], slot, Body::Logged(create_input(period, b"true")));
    }

    /// Applies the rules and runs steps until neither has anything left to do.
    pub fn apply_rules(&mut self) {
        let mut job = StepJob::new(&create_settings());
        self.replica.apply_rules(&mut self.recorder);
        while self.replica.claim_step(&mut job) {
            let state = job.get_arguments().1;
            state.copy_from_slice(&(i64::from_le_bytes(state[..].try_into().unwrap()) + 1).to_le_bytes());
            self.step_count += 1;
            self.replica.complete_step(&mut job);
            self.replica.apply_rules(&mut self.recorder);
        }
    }

    /// Decides and executes the slots in their own periods.
    pub fn run_slots(&mut self, slots: std::ops::RangeInclusive<SlotIndex>) {
        for slot in slots {
            self.set_time(EPOCH + slot, 1);
            self.receive_decision(slot, EPOCH + slot);
            self.apply_rules();
        }
    }

    pub fn get_sent_messages(&self) -> impl Iterator<Item = Message<'_>> {
        self.recorder.sent.iter().map(|(_, bytes)| decode_message(bytes))
    }

    pub fn has_sent(&self, slot: SlotIndex, is_match: impl Fn(Body) -> bool) -> bool {
        self.get_sent_messages().any(|message| message.slot == slot && is_match(message.body))
    }

    pub fn has_voted(&self, slot: SlotIndex) -> bool {
        self.has_sent(slot, |body| matches!(body, Body::Observation(_)) || body.get_ballot().is_some())
    }
}
