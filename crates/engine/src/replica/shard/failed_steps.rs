//! Records failed steps, and detects suspended ones.

use super::ReplicaShard;
use crate::Record;
use crate::constants::CAUSE_SIZE_MAX;
use crate::replica::claimed_step::ClaimedStep;
use crate::replica::effects::VisitEffects;
use crate::replica::steps::StepBatch;
use quorumloop_protocol::StepFailure;
use quorumloop_wire::LoopId;
use std::io::{Cursor, Write};

impl ReplicaShard {
    #[cold]
    pub(super) fn note_failed_step(&mut self, step: &mut ClaimedStep, effects: &mut VisitEffects) {
        let (Some(failure), Some(error)) = (step.job.failure, step.error.take()) else { return };
        // No step has run.
        if failure == StepFailure::MissingArtifact {
            return;
        }
        let (loop_id, period) = (self.first_loop_id + step.loop_index as LoopId, step.job.period);
        let mut cause = Cursor::new([0; CAUSE_SIZE_MAX]);
        // The only error is a full buffer.
        _ = write!(cause, "{error}");
        let cause = &cause.get_ref()[..cause.position() as usize];
        effects.push_record(&Record::StepFailed { loop_id, period, failure, cause });
    }

    #[inline]
    pub fn has_suspended_steps(&self) -> bool {
        !self.suspended_loops.is_empty()
    }

    /// False if `Suspensions::update_suspensions` would return no loop.
    #[inline]
    pub fn needs_suspensions(&self, steps: &mut StepBatch) -> bool {
        self.has_suspended_steps() || steps.get_steps().iter().any(ClaimedStep::is_suspended)
    }
}
