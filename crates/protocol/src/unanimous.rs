//! The votes of a slot in which nothing has happened but ballot 0 for one value.

use crate::readings::SentObservation;
use crate::suspicion::Evidence;
use quorumloop_wire::{ReplicaSet, Value};

/// The replicas that voted for the value. A [`Slot`](crate::Slot) can be restored from this at any time.
#[derive(Clone, Copy, Debug, Default)]
pub struct UnanimousVotes {
    pub observers: ReplicaSet,
    pub committers: ReplicaSet,
    pub sent_observation: SentObservation,
    /// The one peer, if any, that committed another value. That contests nothing, and a liar does it in every slot.
    pub other_committer: ReplicaSet,
}

impl UnanimousVotes {
    /// Returns false if the vote does not fit, because it is the second `COMMIT` for another value.
    #[inline]
    pub fn store_commit(&mut self, sender: usize, other_value: Option<&Value>, stored_other_value: &mut Value) -> bool {
        if self.committers.contains(sender) || self.other_committer.contains(sender) {
            return true;
        }
        match other_value {
            None => self.committers = self.committers.add_replica(sender),
            Some(value) if self.other_committer.is_empty() => {
                (self.other_committer, *stored_other_value) = (ReplicaSet::from_replica(sender), *value);
            }
            Some(_) => return false,
        }
        true
    }

    /// Rule C, for replica `index`.
    #[inline]
    pub fn is_commit_due(&self, index: usize) -> bool {
        self.observers.has_quorum() && !self.committers.contains(index)
    }

    /// As [`Votes::collect_evidence`](crate::votes::Votes::collect_evidence).
    #[inline]
    pub fn collect_evidence(&self) -> Evidence {
        let faulty = if self.observers.has_quorum() { self.other_committer } else { ReplicaSet::EMPTY };
        Evidence { faulty, agreeing: self.committers }
    }
}
