//! Ballot 0 in a third of the bytes: an observation that is one digest, and a `COMMIT` that refers to it.
//!
//! A peer with the same frames expands both at once. Any other peer learns only that the observations differ, and gets
//! the readings a hop later, as it would after an observation with digests. See `journal/short-votes.md`.

use crate::{Context, Slot};
use quorumloop_wire::{REPLICA_COUNT, ReplicaSet, ShortValue};

/// The short votes of one slot whose value is not known yet.
#[derive(Clone, Debug, Default)]
#[repr(C)]
pub struct PendingVotes {
    pub observers: ReplicaSet,
    /// Those of `observers` whose value is known not to be this replica's observation.
    pub differing_observers: ReplicaSet,
    /// Peers that committed their observation, which has not been stored.
    pub committers: ReplicaSet,
    values: [ShortValue; REPLICA_COUNT],
}

impl PendingVotes {
    pub fn clear(&mut self) {
        (self.observers, self.differing_observers, self.committers) = Default::default();
    }

    /// Call when the observation of `sender` is stored. Returns true if it has committed that value.
    #[inline]
    pub fn take_votes(&mut self, sender: usize) -> bool {
        self.observers = self.observers.remove_replica(sender);
        self.differing_observers = self.differing_observers.remove_replica(sender);
        let remaining_committers = self.committers.remove_replica(sender);
        std::mem::replace(&mut self.committers, remaining_committers) != remaining_committers
    }
}

impl Slot {
    pub(crate) fn store_short_observation(&mut self, sender: usize, value: &ShortValue) {
        let pending = &mut self.pending_votes;
        if self.votes.tallies.observations[sender].is_none() && !pending.observers.contains(sender) {
            (pending.observers, pending.values[sender]) = (pending.observers.add_replica(sender), *value);
        }
    }

    /// A correct replica has one observation per slot, so the stored one is what it committed.
    pub(crate) fn store_short_commit(&mut self, sender: usize) {
        match self.votes.tallies.observations[sender] {
            Some(id) if self.votes.accepts_commit(sender, 0) => self.votes.store_commit(sender, 0, id),
            Some(_) => {}
            None => self.pending_votes.committers = self.pending_votes.committers.add_replica(sender),
        }
    }

    /// Expands the short observations that name a local value or this replica's observation. Once it has observed, any
    /// other contests the slot.
    #[inline]
    pub(crate) fn expand_short_observations(&mut self, context: &Context) {
        if !self.pending_votes.observers.is_empty() {
            self.expand_pending_observations(context);
        }
    }

    #[inline(never)]
    fn expand_pending_observations(&mut self, context: &Context) {
        let (observers, differing_observers) = (self.pending_votes.observers, self.pending_votes.differing_observers);
        for sender in observers.iter() {
            let short = self.pending_votes.values[sender];
            let observation = self.find_observation(context.index).filter(|_| !differing_observers.contains(sender));
            let is_observed = |value: &&_| ShortValue::compute(value) == short;
            if let Some(&value) = context.local_frames.expand_value(&short).or_else(|| observation.filter(is_observed))
            {
                let id = self.votes.intern_value(&value);
                self.store_observation(sender, id);
            } else if observation.is_some() {
                self.pending_votes.differing_observers = self.pending_votes.differing_observers.add_replica(sender);
                self.is_contested = true;
            }
        }
    }
}
