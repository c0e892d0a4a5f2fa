//! What a stalled loop stores for the rules of a new epoch.

use crate::reports::Reports;
use crate::step::StepResult;
use crate::{SHARD_SIZE_MAX, Settings, StepFailure};
use arrayvec::ArrayVec;
use quorumloop_wire::{
    CheckpointId, Digest, EpochProposal, LoopId, Period, REPLICA_COUNT, REPORT_TAG_COUNT_MAX, Value, ValueTag,
};

#[derive(Clone, Default)]
pub struct EpochChange {
    pub reports: Reports,
    /// The last value that rule N chose, and the last decided slot at that time.
    pub carried_value: Option<(CheckpointId, Value)>,
    /// The periods for which attempts have been allowed.
    pub attempt_periods: Period,
    /// The periods of attempts among only three replicas, towards rule Y.
    pub deadlock_periods: Period,
    /// The last decided slot that has been checkpointed because the next one stayed open.
    pub idle_head: Option<CheckpointId>,
    /// The last period whose frames have been offered for retention.
    pub retained_period: Period,
    /// See [`Replica::mark_loops_as_added`](crate::Replica::mark_loops_as_added).
    pub is_added: bool,
}

impl EpochChange {
    /// Returns the value whose readings rule N needs in the slot after `head`.
    pub fn find_carried_value(&self, head: CheckpointId) -> Option<Value> {
        self.carried_value.filter(|carried| carried.0 == head).map(|(_, value)| value)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    /// The next step waits for a worker.
    Queued,
    /// A worker claimed the step in this period.
    Running(Period),
    /// The last step has produced the peer's state, with this failure.
    Matched(Option<StepFailure>),
}

/// One try to reach a peer's proposal from the last decided slot.
#[derive(Clone, Copy)]
pub struct Run {
    pub peer: usize,
    /// The peer's state. Its base is the last slot of this run that both `claimed_base` and another peer's checkpoint reach, and at
    /// first the last decided one. A restarted replica keeps its certified slots by comparing bases, and either peer may lie.
    pub proposal: EpochProposal,
    pub claimed_base: CheckpointId,
    /// Replaces the peer's tags up to its period. A peer that has installed a certificate does not know that slot's value.
    pub first_tag: Option<ValueTag>,
    /// The slot and the value of the last step that was claimed. At first the last decided slot, and only its period.
    pub position: CheckpointId,
    pub value: Value,
    pub stage: Stage,
}

/// One loop's state of rule L.
#[derive(educe::Educe)]
#[educe(Clone)]
pub struct Recomputation {
    /// The last decided slot, from which `run` and `verified_proposals` derive.
    pub head: CheckpointId,
    /// By peer: the last of its proposed states that this replica has computed too.
    pub verified_proposals: [Option<EpochProposal>; REPLICA_COUNT],
    pub run: Option<Run>,
    pub run_count: usize,
    /// Counts down in steps that keep the loops apart, so that no other step of the shard has it.
    pub step_id: u64,
    pub result: StepResult,
    /// Of the slots that this replica has decided, or has committed and then replaced by a certificate. The newest is last.
    pub own_tags: ArrayVec<ValueTag, { REPORT_TAG_COUNT_MAX - 1 }>,
}

impl Recomputation {
    pub fn new(settings: &Settings, loop_id: LoopId) -> Self {
        let step_id = u64::MAX - u64::from(loop_id) % SHARD_SIZE_MAX as u64;
        let (head, verified_proposals, run, run_count, own_tags) = Default::default();
        Self { head, verified_proposals, run, run_count, step_id, result: StepResult::new(settings), own_tags }
    }

    pub fn has_verified(&self, state_digest: Digest) -> bool {
        self.verified_proposals.iter().flatten().any(|proposal| proposal.state_digest == state_digest)
    }

    pub fn push_tag(&mut self, tag: ValueTag) {
        if self.own_tags.is_full() {
            self.own_tags.remove(0);
        }
        self.own_tags.push(tag);
    }
}
