//! What the caller needs of a replica to keep it on the shard's timeline.

use super::Replica;
use crate::Clock;
use quorumloop_wire::Period;

impl Replica {
    /// The highest period that this replica knows to be used.
    pub fn get_log_period(&self) -> Period {
        self.window.head_period.max(self.checkpoints.certified.period)
    }

    /// Sets the fence as a start in the current period would. The caller repeats this in every period while the
    /// clock may be behind that of the process before a restart.
    pub fn renew_fence(&mut self) {
        self.membership.raise_restart_fence(self.period + 2, self.clock);
        self.raise_voting_fence(self.period + 2);
    }

    /// Call before [`Self::set_clock`] with the first reading after the clock's offset has changed. A fence moves with
    /// a step in case that the clock was wrong at the start. That no longer concerns a replica that votes, and a
    /// jump of the timeline beyond the age of the processes would fence them all.
    pub fn keep_fence(&mut self, clock: Clock) {
        if self.is_voting() {
            self.membership.exclude_step((clock.get_offset() - self.clock.get_offset()).max(0));
        }
    }
}
