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
        self.set_fence(self.fence.max(self.period + 2));
    }
}
