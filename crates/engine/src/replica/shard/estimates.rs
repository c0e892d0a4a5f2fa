//! Which loops of a shard count as quick, and which candidates each executes.

use super::ReplicaShard;
use crate::constants::{QUICK_RESULT_COUNT_MIN, SLOW_STEP_DURATION};
use crate::replica::claimed_step::ClaimedStep;
use crate::replica::suspensions::SuspendedLoops;
use quorumloop_protocol::{LoopSet, StepFailure};
use quorumloop_wire::Time;

impl ReplicaShard {
    /// The loops whose steps share batches. A suspension or a deferral overrides the estimate at once.
    #[inline]
    pub(super) fn get_quick_loops(&self) -> LoopSet {
        self.quick_step_loops - self.suspended_loops - self.deferred_loops
    }

    /// `step` has a result. `now` is monotonic.
    #[inline]
    pub(super) fn update_estimate(&mut self, step: &mut ClaimedStep, now: Time) {
        if step.job.failure == Some(StepFailure::MissingArtifact) {
            return;
        }
        let index = step.loop_index;
        let estimate = &mut self.estimates[index];
        estimate.add_result(step, now, self.timing.period_ns);
        let needs_early_start = estimate.needs_early_start(self.timing);
        self.quick_step_loops.set_member(index, !estimate.is_slow());
        self.early_start_loops.set_member(index, needs_early_start);
        self.unspeculated_loops.set_member(index, !estimate.allows_speculation(now) && !needs_early_start);
        // Alternatives of a step that is always quick save no deadline, and delay the rounds of a recovery ballot.
        let is_wide = estimate.is_slow() || needs_early_start || self.suspended_loops.contains(index);
        self.replica.set_speculation(index, is_wide);
        if step.was_suspended {
            self.replica.set_optimism(index, !estimate.was_aborted);
        }
        if self.deferred_loops.contains(index) {
            self.deferred_loops.set_member(index, false);
            self.quick_result_count = if step.duration > SLOW_STEP_DURATION { 0 } else { self.quick_result_count + 1 };
            self.deferred_loops = self.deferred_loops.keep_if(self.quick_result_count < QUICK_RESULT_COUNT_MIN);
        }
    }

    /// Queues a step for which its batch had no time. Whatever has slowed the batch may slow this step too.
    #[cold]
    pub(super) fn defer_step(&mut self, index: usize, candidate_id: u64) {
        self.replica.return_step(index, candidate_id);
        self.deferred_loops.add_member(index);
        self.quick_result_count = 0;
    }

    #[inline]
    pub(super) fn set_suspended_loops(&mut self, loops: SuspendedLoops) {
        let previous_loops = self.suspended_loops;
        [self.suspended_loops, self.held_loops] = loops;
        for index in self.suspended_loops - previous_loops {
            self.replica.widen_speculation(index);
            // Until a suspended step returns, the loop may be one that hangs on each of its discarded observations.
            self.replica.set_optimism(index, false);
        }
    }
}
