//! Collects what one replica sends, executes and reports in the simulated loops.

use super::durability::StateEvent;
use super::packet::{Packet, open_certificate};
use super::schedule::{FIRST_LOOP_ID, Schedule};
use super::step::read_state_hash;
use crate::proposal::Proposal;
use quorumloop_protocol::{Effects, Event, Execution, MessageSink, RestartCause, StepJob};
use quorumloop_wire::{Checkpoint, CheckpointId, LoopId, Message, Period, ReplicaSet, SlotId, Time};

#[derive(Clone, Copy, Debug)]
pub struct Executed {
    pub position: CheckpointId,
    pub slot: SlotId,
    pub proposal: Proposal,
    pub state_hash: u64,
    pub is_output: bool,
    pub has_failed: bool,
    /// On the replica's clock.
    pub decided_at: Time,
    /// Distinct values whose step was claimed for the slot.
    pub step_count: usize,
    /// An injected fault altered the state.
    pub is_corrupt: bool,
    /// The replicas that the evidence of this checkpoint interval names as faulty.
    pub accused: ReplicaSet,
}

pub enum Job {
    Step(Box<StepJob>),
    Answer(usize),
    /// The simulation delivers this only if the signatures are valid.
    Verify {
        peer: usize,
        schedule_index: usize,
        certificate: Vec<u8>,
    },
}

pub enum Effect {
    Send(ReplicaSet, Packet),
    Vote(Packet),
    EarlyVote(Packet),
    Claimed(Proposal),
    Executed(Executed),
    Carried(Executed),
    /// With the hash of the state.
    Installed(Checkpoint, u64),
    Restarted(RestartCause),
    Stalled,
}

/// What the driver keeps per simulated loop. Injected step faults last until the replica replaces the loop's state.
#[derive(Clone, Default)]
pub struct LoopState {
    pub corrupts_steps: bool,
    pub fails_steps: bool,
    /// The values whose steps were claimed for the next slot.
    pub claimed: Vec<Proposal>,
    pub has_output: bool,
    /// Of the last executed slot.
    period: Period,
}

impl LoopState {
    fn describe_execution(&self, execution: &Execution) -> Executed {
        Executed {
            position: execution.position,
            slot: SlotId { epoch: execution.position.epoch, previous_period: self.period },
            proposal: Proposal::from_input(&execution.input),
            state_hash: read_state_hash(execution.state),
            is_output: execution.is_output,
            has_failed: execution.failure.is_some(),
            decided_at: execution.milestones.decided_at,
            step_count: self.claimed.len(),
            is_corrupt: self.corrupts_steps,
            accused: execution.evidence.unwrap_or_default().faulty,
        }
    }
}

/// The messages and events of a loop without a schedule are dropped, so it stalls on every replica.
pub struct Outbox {
    pub replica_index: usize,
    /// By loop index: the index of its schedule.
    schedule_indexes: Vec<Option<usize>>,
    /// By schedule.
    pub loops: Vec<LoopState>,
    /// Each effect and event has the index of its schedule.
    pub effects: Vec<(usize, Effect)>,
    pub state_events: Vec<(usize, StateEvent)>,
    /// Each job finishes after its delay.
    pub started_jobs: Vec<(Time, Job)>,
}

impl Outbox {
    pub fn new(schedules: &[Schedule], replica_index: usize) -> Self {
        let mut schedule_indexes = vec![None; schedules[0].loop_count];
        (0..schedules.len()).for_each(|index| schedule_indexes[schedules[index].loop_index] = Some(index));
        let loops = vec![LoopState::default(); schedules.len()];
        let (effects, state_events, started_jobs) = Default::default();
        Self { replica_index, schedule_indexes, loops, effects, state_events, started_jobs }
    }

    fn find_schedule_index(&self, loop_id: LoopId) -> Option<usize> {
        self.schedule_indexes[(loop_id - FIRST_LOOP_ID) as usize]
    }

    pub fn get_schedule_index(&self, loop_id: LoopId) -> usize {
        self.find_schedule_index(loop_id).unwrap_or_else(|| panic!("loop_id={loop_id} has made progress without input"))
    }
}

impl MessageSink for Outbox {
    fn send_message(&mut self, recipients: ReplicaSet, message: &Message) {
        if let Some(index) = self.find_schedule_index(message.loop_id) {
            self.effects.push((index, Effect::Send(recipients, Packet::from_message(self.replica_index, message))));
        }
    }
}

impl Effects for Outbox {
    fn report_execution(&mut self, execution: &Execution) {
        let index = self.get_schedule_index(execution.loop_id);
        let state = &mut self.loops[index];
        self.effects.push((index, Effect::Executed(state.describe_execution(execution))));
        (state.has_output, state.period) = (state.has_output || execution.is_output, execution.input.period);
        state.claimed.clear();
    }

    fn report_event(&mut self, loop_id: LoopId, event: Event) {
        let Some(index) = self.find_schedule_index(loop_id) else { return };
        let state = &mut self.loops[index];
        let effect = match event {
            Event::TripOutput { .. } => unreachable!("the swarm's states have no trips"),
            Event::Rejoined { .. } => return,
            Event::Stalled { .. } => Effect::Stalled,
            Event::Carried(execution, value) => Effect::Carried(Executed {
                proposal: Proposal::from_value(value),
                ..state.describe_execution(execution)
            }),
            Event::Installed(bytes) => {
                let certificate = open_certificate(bytes);
                *state = LoopState { period: certificate.checkpoint.period, ..LoopState::default() };
                Effect::Installed(certificate.checkpoint, read_state_hash(certificate.state))
            }
            Event::Restarted(cause) => {
                *state = LoopState::default();
                Effect::Restarted(cause)
            }
        };
        self.effects.push((index, effect));
    }
}
