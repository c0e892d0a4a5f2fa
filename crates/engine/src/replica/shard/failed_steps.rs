//! Records failed steps, and holds back the steps of loops that have a suspended one.

use super::ReplicaShard;
use crate::Record;
use crate::constants::CAUSE_SIZE_MAX;
use crate::replica::effects::VisitEffects;
use crate::replica::steps::ClaimedStep;
use quorumloop_protocol::LoopSet;
use quorumloop_wire::LoopId;
use std::io::{Cursor, Write};

impl ReplicaShard {
    #[cold]
    pub(super) fn note_failed_step(&mut self, step: &mut ClaimedStep, effects: &mut VisitEffects) {
        let (Some(failure), Some(error)) = (step.job.failure, step.error.take()) else { return };
        let (loop_id, period) = (self.first_loop_id + step.loop_index as LoopId, step.job.period);
        let mut cause = Cursor::new([0; CAUSE_SIZE_MAX]);
        // The only error is a full buffer.
        _ = write!(cause, "{error}");
        let cause = &cause.get_ref()[..cause.position() as usize];
        effects.push_record(&Record::StepFailed { loop_id, period, failure, cause });
    }

    /// A batch of several slices becomes overdue, and another worker repeats it. Only one copy of a step stays suspended.
    #[cold]
    pub(super) fn note_suspended_step(&mut self, step: &mut ClaimedStep) {
        let candidate_id = step.job.candidate_id;
        match self.suspensions.iter().any(|(_, id, token)| *id == candidate_id && token.strong_count() > 0) {
            true => step.drop_suspension(),
            false => self.suspensions.push((step.loop_index, candidate_id, step.create_suspension_token())),
        }
    }

    #[cold]
    pub(super) fn update_suspended_loops(&mut self) {
        self.suspensions.retain(|(.., token)| token.strong_count() > 0);
        (self.suspended_loops, self.held_loops) = (LoopSet::EMPTY, LoopSet::EMPTY);
        for &(index, ..) in &self.suspensions {
            self.held_loops.set_member(index, self.suspended_loops.contains(index));
            self.suspended_loops.add_member(index);
        }
    }
}
