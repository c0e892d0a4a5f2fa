//! Records failed steps, and holds back the steps of loops that have a suspended one.

use super::ReplicaShard;
use crate::Record;
use crate::constants::CAUSE_SIZE_MAX;
use crate::replica::effects::VisitEffects;
use crate::replica::steps::{ClaimedStep, StepBatch};
use quorumloop_protocol::LoopSet;
use quorumloop_wire::LoopId;
use std::io::{Cursor, Write};
use std::sync::Weak;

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

    /// False if [`Suspensions::update_suspensions`] would return no loop.
    #[inline]
    pub fn needs_suspensions(&self, steps: &mut StepBatch) -> bool {
        !self.suspended_loops.is_empty() || steps.get_steps().iter().any(ClaimedStep::is_suspended)
    }
}

/// The loop and the candidate id of each suspended step of a shard, with its token.
#[derive(Default)]
pub struct Suspensions(Vec<(usize, u64, Weak<()>)>);

impl Suspensions {
    /// Adds the newly suspended of `steps`. Returns the loops with at least one suspended step, and those with two.
    #[cold]
    pub fn update_suspensions(&mut self, steps: &mut StepBatch) -> [LoopSet; 2] {
        self.0.retain(|(.., token)| token.strong_count() > 0);
        for step in steps.get_steps().iter_mut().filter(|step| step.is_suspended() && !step.has_token()) {
            // A batch of several slices becomes overdue, and another worker repeats it. Only one copy of a step stays suspended.
            match self.0.iter().any(|&(_, id, _)| id == step.job.candidate_id) {
                true => step.drop_suspension(),
                false => self.0.push((step.loop_index, step.job.candidate_id, step.create_suspension_token())),
            }
        }
        let [mut suspended_loops, mut held_loops] = [LoopSet::EMPTY; 2];
        for &(index, ..) in &self.0 {
            held_loops.set_member(index, suspended_loops.contains(index));
            suspended_loops.add_member(index);
        }
        [suspended_loops, held_loops]
    }
}
