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

    #[cold]
    pub(super) fn update_suspended_loops(&mut self) {
        self.suspensions.retain(|(_, token)| token.strong_count() > 0);
        (self.suspended_loops, self.held_loops) = (LoopSet::EMPTY, LoopSet::EMPTY);
        for &(index, _) in &self.suspensions {
            self.held_loops.set_member(index, self.suspended_loops.contains(index));
            self.suspended_loops.add_member(index);
        }
    }
}
