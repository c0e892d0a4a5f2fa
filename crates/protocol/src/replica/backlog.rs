//! A loop whose steps leave little idle time cannot execute a backlog. It installs its peers' next checkpoint instead.
//! See `journal/rejoin-limits.md`.

use super::Replica;
use crate::{LoopSet, OFFER_PERIODS, Priority, STARVED_STEP_PERIODS};

impl Replica {
    /// True if 2 replicas have signed a checkpoint that the loop has neither computed nor adopted.
    pub(super) fn has_newer_signatures(&self, index: usize) -> bool {
        self.recoveries[index].checkpoints.has_signatures_after(self.executor.loops[index].position)
    }

    /// True if a certificate is about to replace the loop's next step. Peers that keep their deadlines have signed by the
    /// end of the period after the checkpoint's. If they lag too, no certificate comes.
    fn expects_certificate(&self, index: usize) -> bool {
        let checkpoint_period = self.checkpoint_schedule.get_checkpoint_period(index, self.log.heads[index].period);
        let age_max = if self.has_newer_signatures(index) { OFFER_PERIODS } else { 1 };
        checkpoint_period > self.executor.loops[index].period && self.period - checkpoint_period <= age_max
    }

    /// The loop, if any, whose decided step the caller must start first.
    #[inline]
    pub fn get_starved_loops(&self) -> LoopSet {
        self.backlog.starved_loops
    }

    /// Call at each tick. The period selects the loop, so that the replicas free the same one for its next slot.
    pub(super) fn select_starved_loop(&mut self) {
        let waiting_loops = self.backlog.delayed_loops & self.executor.get_waiting_loops(Priority::Decided);
        let is_starved = |index: usize| {
            let next_slot = self.executor.loops[index].position.slot + 1;
            self.log.find_entry(index, next_slot).is_some()
                && self.period - self.log.get_entry(index, next_slot).1.period >= STARVED_STEP_PERIODS
        };
        let loops = (waiting_loops - self.backlog.blocked_loops).select_members(is_starved);
        let first_index = self.period.rem_euclid(self.progress.len() as i64) as usize;
        self.backlog.starved_loops = loops.into_iter().min_by_key(|&index| index < first_index).into_iter().collect();
    }

    /// Call after the decisions have been logged and their finished steps applied.
    #[inline]
    pub(super) fn update_backlog(&mut self) {
        self.backlog.recent_loops &= self.unexecuted_loops;
        let loops = self.backlog.lasting_loops & self.backlog.recent_loops;
        self.backlog.skipping_loops = loops.select_members(|index| self.expects_certificate(index));
    }
}
