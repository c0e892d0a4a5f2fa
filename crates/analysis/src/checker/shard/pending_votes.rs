//! Votes that reach an actuator node before their replica has recorded them. A replica records its visits in order, so its
//! records wait while a worker has stalled in one.

use super::ShardChecker;
use crate::checker::statistics::Statistics;
use crate::checker::votes::PendingVote;
use quorumloop_wire::Time;

impl ShardChecker {
    /// Checks the votes of `replica` that were stored before `time`, up to which its records have arrived. `has_ended` tells that
    /// its process records nothing more.
    #[cold]
    pub(super) fn check_pending_votes(
        &mut self,
        replica: usize,
        time: Time,
        has_ended: bool,
        statistics: &mut Statistics,
    ) {
        let (node, faults) = (self.shard.replicas[replica], &self.reporter.setup.scenario.faults);
        let may_be_lost =
            has_ended && (!self.is_simulated() || faults.iter().any(|fault| fault.kind.stalls_node(node)));
        let votes = self.pending_votes.extract_if(.., |pending| pending.replica == replica && pending.stored_at < time);
        for PendingVote { loop_index, vote, .. } in votes {
            let history = &self.loops[loop_index].history;
            let context = &mut self.reporter.open_context(self.shard.loops.start + loop_index as u32, statistics);
            match history.is_vote_recorded(replica, vote) {
                true => {}
                false if !may_be_lost => history.reject_vote(replica, vote, context),
                false if context.periods.contains(&vote.period) => context.count_unverified(),
                false => {}
            }
        }
    }
}
