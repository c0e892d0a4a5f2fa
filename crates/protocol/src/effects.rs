//! What a replica reports to its caller.

use crate::{Lineage, LoopSet, StepFailure};
use quorumloop_wire::{
    Checkpoint, CheckpointId, Epoch, Input, LoopId, Message, MessageGroup, Period, REPLICA_COUNT, ReplicaSet, Time,
    Value,
};

pub trait MessageSink {
    /// `recipients` never includes the sender. Consecutive messages usually fit in one group.
    fn send_message(&mut self, recipients: ReplicaSet, message: &Message);
    /// As [`Self::send_message`] for each message of `group`, which fits in one datagram.
    fn send_group(&mut self, recipients: ReplicaSet, group: &MessageGroup) {
        group.get_messages().for_each(|message| self.send_message(recipients, &message));
    }
}

pub trait Effects: MessageSink {
    fn report_execution(&mut self, execution: &Execution);
    fn report_event(&mut self, loop_id: LoopId, event: Event);
    /// Returns the setpoints of every step from `state` without a command's frame, if they depend on nothing else.
    fn find_trip_setpoints(&self, _state: &[u8]) -> Option<&[f32]> {
        None
    }
    /// False if the command in `frame` can wait for the loop's next regular checkpoint. All replicas must give the same result.
    fn needs_checkpoint(&self, _frame: &[u8]) -> bool {
        true
    }
    /// False keeps the replica from proposing the certified or initial state `base` for a new epoch, because the caller
    /// knows of a later one. The replica still signs what 2 peers propose.
    fn may_start_epoch(&self, _base: &Checkpoint) -> bool {
        true
    }
    /// Returns the versions of the commands in `state`. It is empty for a loop that takes none.
    fn read_lineage(&self, _state: &[u8]) -> Lineage {
        Lineage::new()
    }
    /// Precedes each [`Event::Stalled`], with the peers whose certificates this replica refuses as the start of an epoch.
    fn report_conflicting_peers(&mut self, _loop_id: LoopId, _peers: ReplicaSet) {}
}

/// A decided slot that has been applied to the state.
#[derive(Clone, Copy, Debug)]
pub struct Execution<'a> {
    pub loop_id: LoopId,
    pub position: CheckpointId,
    pub input: Input<'a>,
    /// Empty after a failure.
    pub setpoints: &'a [f32],
    pub failure: Option<StepFailure>,
    pub state: &'a [u8],
    /// The replica is voting and the period has not ended, so the caller must sign and send the setpoints.
    pub is_output: bool,
    /// The value was scheduled as a candidate before the decision.
    pub was_candidate: bool,
    /// Distinct values whose step was started for this slot.
    pub execution_count: u8,
    pub milestones: Milestones,
    /// Once per checkpoint interval while the replica votes: what that interval has shown about the replicas.
    pub evidence: Option<Evidence>,
}

/// What decided slots have shown about the replicas. It changes no rule.
#[derive(Clone, Copy, Debug, Default)]
pub struct Evidence {
    /// Cast a vote that no correct replica could have cast.
    pub faulty: ReplicaSet,
    /// Committed or announced a decided value.
    pub agreeing: ReplicaSet,
}

/// The [`Evidence`] of all loops since their last checkpoints, by replica.
#[derive(Clone, Default)]
pub(crate) struct ShardEvidence {
    pub faulty: [LoopSet; REPLICA_COUNT],
    pub agreeing: [LoopSet; REPLICA_COUNT],
}

impl ShardEvidence {
    pub fn take_evidence(&mut self, index: usize) -> Evidence {
        let [faulty, agreeing] = [&mut self.faulty, &mut self.agreeing].map(|loops| {
            let replicas = ReplicaSet::from_predicate(|replica| loops[replica].contains(index));
            loops.iter_mut().for_each(|loops| loops.set_member(index, false));
            replicas
        });
        Evidence { faulty, agreeing }
    }
}

/// When a slot passed each stage, on the shared clock; 0 for a stage that it skipped.
#[derive(Clone, Copy, Debug, Default)]
pub struct Milestones {
    pub observed_at: Time,
    pub committed_at: Time,
    pub decided_at: Time,
    /// A recovery ballot started before the decision.
    pub needed_recovery: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum Event<'a> {
    /// The state was replaced by that of this encoded certificate.
    Installed(&'a [u8]),
    /// The replica may sign a `RESET` for the state after this undecided slot. The readings may be gone, so the input has
    /// only the period, and the value names the frames.
    Carried(&'a Execution<'a>, &'a Value),
    /// The caller must sign and send the loop's output, which [`Effects::find_trip_setpoints`] has given ahead of the step.
    TripOutput { epoch: Epoch, period: Period },
    /// The replica votes again, after installing this checkpoint.
    Rejoined { checkpoint_period: Period, signers: ReplicaSet },
    /// The replica forgot everything but its certified checkpoint.
    Restarted(RestartCause),
    /// None of the last [`ALARM_PERIODS`](crate::ALARM_PERIODS) periods was decided. Repeats at that interval.
    Stalled { last_period: Period, voters: ReplicaSet },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RestartCause {
    /// Two peers signed another state for a slot that this replica executed.
    StateDiverged,
    /// The step of a decided value crashed or timed out.
    StepFailed,
    /// The clock stepped back far enough that stored ballots would block the slot.
    ClockSteppedBack,
}
