//! Hands the checker's results for one loop to `replay`, so that both commands always reach the same verdict.

use super::outcome::Outcome;
use crate::report::{MissCause, Stage};
use quorumloop_wire::{CheckpointId, LoopId, NodeId, Period, SOURCE_COUNT_MAX};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reexecution {
    /// The setpoints and the state are those that the replicas recorded.
    Reproduced,
    Differs,
    /// The previous state or a decided frame is not in the recording.
    Skipped,
}

/// A decided slot.
pub struct Step {
    pub position: CheckpointId,
    /// As re-executed or, if that was skipped, as recorded.
    pub outcome: Outcome,
    /// By source; empty for an absent frame. These and the setpoints are little-endian `f32`.
    pub readings: [Vec<u8>; SOURCE_COUNT_MAX],
    /// Empty if re-execution was skipped.
    pub setpoints: Vec<u8>,
    pub reexecution: Reexecution,
    /// The text of each condition that holds after the step. Empty if re-execution was skipped.
    pub conditions: Vec<String>,
    /// The program that the state names after the step, if that state is known.
    pub program: Option<quorumloop_controller::ArtifactHash>,
}

/// Why a period was missed, and the stage and the node that were last or absent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Miss {
    pub cause: MissCause,
    pub stage: Stage,
    pub node: NodeId,
}

/// Collects nothing until `loop_id` is set. The caller drains the lists.
#[derive(Default)]
pub struct Probe {
    pub loop_id: Option<LoopId>,
    /// A skipped slot occurs again if a checkpoint makes its state known.
    pub steps: Vec<Step>,
    /// One for each checked period, in order, and later than the period's step.
    pub verdicts: Vec<(Period, Option<Miss>)>,
    /// The last period that has no verdict, because the loop had not started or was removed.
    pub uncounted_period: Option<Period>,
}

impl Probe {
    /// True if another loop is probed. Then the steps of `loop_id` need no re-execution, but its times are still
    /// evidence.
    #[inline]
    pub(super) fn excludes_loop(&self, loop_id: LoopId) -> bool {
        self.loop_id.is_some_and(|probed| probed != loop_id)
    }

    #[inline]
    pub(super) fn note_step(&mut self, loop_id: LoopId, create_step: impl FnOnce() -> Step) {
        if self.loop_id == Some(loop_id) {
            self.steps.push(create_step());
        }
    }

    pub(super) fn note_uncounted_period(&mut self, loop_id: LoopId, period: Period) {
        if self.loop_id == Some(loop_id) {
            self.uncounted_period = Some(period);
        }
    }

    #[inline]
    pub(super) fn note_verdict(&mut self, loop_id: LoopId, period: Period, miss: Option<Miss>) {
        if self.loop_id == Some(loop_id) {
            self.verdicts.push((period, miss));
        }
    }
}
