//! Records failed steps, and holds back the steps of loops that have timed out.

use super::ReplicaShard;
use crate::Record;
use crate::constants::CAUSE_SIZE_MAX;
use crate::replica::effects::VisitEffects;
use crate::replica::steps::ClaimedStep;
use quorumloop_protocol::{Clock, Priority, StepFailure};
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
        if failure == StepFailure::Timeout {
            self.held_loops.add_member(step.loop_index);
        }
    }

    /// Lets the next held loop that has a decided step execute it, if the node allows a retry.
    #[cold]
    pub(super) fn release_held_loop(&mut self, clock: Clock) {
        let loops = self.held_loops & self.replica.get_waiting_loops(Priority::Decided);
        if let Some(index) = loops.rotate_members(self.retry_cursor).next()
            && self.timeouts.try_start_retry(self.estimates[index].duration, clock.monotonic)
        {
            self.held_loops.set_member(index, false);
            self.retry_cursor = index + 1;
        }
    }
}
