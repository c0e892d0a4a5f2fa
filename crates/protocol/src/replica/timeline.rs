//! What the caller needs of a replica to keep it on the shard's timeline.

use super::Replica;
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
}
