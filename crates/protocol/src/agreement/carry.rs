//! Rule N: the value of the open slot that a new epoch carries forward, because some replica may have decided it.
//!
//! Any 3 signers of a `RESET` include a correct replica that committed the decided value. Such a replica gives up its
//! own commit only on evidence that it was not decided. `CarriedStates` in `verification/model/Protocol.tla` specifies it.

use super::Agreement;
use super::tally::DECIDED_BALLOT;
use quorumloop_wire::{History, Period, REPLICA_COUNT, ReplicaSet, Value, WEAK_QUORUM_SIZE};

/// What a stalled replica knows about its open slot from the reports.
pub struct CarryContext<'a> {
    /// The votes of each replica that has this slot open, this one included, unless it has restarted.
    pub histories: [Option<History>; REPLICA_COUNT],
    /// The replicas that claim to have restarted, this one included.
    pub restarted: ReplicaSet,
    /// The peers whose commits count in this attempt.
    pub claimants: ReplicaSet,
    /// Returns this replica's local value of a period, as far as it is retained.
    pub get_local_value: &'a dyn Fn(Period) -> Value,
}

impl CarryContext<'_> {
    fn has_received_frames(&self, value: &Value) -> bool {
        let local = (self.get_local_value)(value.period);
        let mut frames = value.frames.iter().enumerate().filter(|(_, frame)| !frame.is_absent());
        frames.all(|(source, frame)| local.period == value.period && local.frames[source] == *frame)
    }
}

impl Agreement {
    /// Returns this replica's observation, last prepare and last commit in `slot`. None of them has a forged frame.
    pub(crate) fn get_own_values(&self, slot: usize) -> [Option<Value>; 3] {
        let prepare =
            self.prepares.find_vote(self.replica_index, slot).map(|vote| *self.get_value(slot, vote.value_id));
        [self.find_observation(self.replica_index, slot).copied(), prepare, self.find_own_commit(slot)]
    }

    pub(crate) fn find_own_commit(&self, slot: usize) -> Option<Value> {
        self.commits.find_vote(self.replica_index, slot).map(|vote| *self.get_value(slot, vote.value_id))
    }

    /// Returns the highest commit that is this replica's own or is credible, if there is one.
    pub fn choose_carried_value(&self, slot: usize, context: &CarryContext) -> Option<Value> {
        let find_decided = |replica: usize| {
            let vote = self.commits.find_vote(replica, slot).filter(|vote| vote.ballot == DECIDED_BALLOT)?;
            Some(self.get_value(slot, vote.value_id))
        };
        let find_commit = |replica: usize| context.histories[replica].as_ref()?.commit;
        let own_commit = find_commit(self.replica_index);
        let ballot_min = own_commit.map_or(0, |(ballot, _)| ballot + 1);
        let find_supporters = |ballot, value: &Value| {
            ReplicaSet::from_predicate(|replica| {
                find_decided(replica) == Some(value)
                    || context.histories[replica].as_ref().is_some_and(|history| history.supports_commit(ballot, value))
            })
        };
        let is_supported = |ballot, value: &Value| find_supporters(ballot, value).len() >= WEAK_QUORUM_SIZE;
        let find_credible_claim = |peer: usize| {
            let (rank, value) = find_decided(peer).map(|&value| (DECIDED_BALLOT, value)).or(find_commit(peer))?;
            // If another replica only pretends to have restarted, `peer` is correct. If it has restarted, losing the slot
            // is allowed, but a forged frame is not.
            let is_trusted = !context.restarted.remove_replica(peer).is_empty()
                && (context.has_received_frames(&value)
                    || is_supported(0, &value)
                    || find_supporters(0, &value).contains(self.replica_index));
            let is_credible = rank >= ballot_min
                && (self.ids[slot].previous_period + 1..=self.period).contains(&value.period)
                && (is_supported(ballot_min, &value) || is_trusted);
            is_credible.then_some((rank, value))
        };
        context.claimants.iter().filter_map(find_credible_claim).chain(own_commit).max().map(|(_, value)| value)
    }
}
