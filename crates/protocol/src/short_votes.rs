//! Ballot 0 in a third of the bytes: an observation that is one digest, and a `COMMIT` that refers to it.
//!
//! A peer with the same frames expands both at once. Any other peer learns only that the observations differ, and gets
//! the readings a hop later, as it would after an observation with digests. See `journal/short-votes.md`.

use crate::votes::ValueId;
use crate::{Context, LocalFrames, Slot};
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

    /// Expands the short observations that name a local value. Call before storing anything else: another frame could
    /// change the local value, and another observation could replace its sender's first.
    pub(crate) fn expand_local_values(&mut self, local_frames: &LocalFrames) {
        for sender in self.pending_votes.observers.iter() {
            if let Some(value) = local_frames.expand_value(&self.pending_votes.values[sender]) {
                let id = self.votes.intern_value(value);
                self.store_observation(sender, id);
            }
        }
    }

    /// Once this replica has observed, expands the short observations that name its value. Any other contests the slot.
    #[inline]
    pub(crate) fn expand_short_observations(&mut self, context: &Context) {
        let senders = self.pending_votes.observers.remove_replicas(self.pending_votes.differing_observers);
        if !senders.is_empty()
            && let Some(id) = self.votes.tallies.observations[context.index]
        {
            self.compare_short_observations(senders, id, context.local_frames);
        }
    }

    #[inline(never)]
    fn compare_short_observations(&mut self, senders: ReplicaSet, id: ValueId, local_frames: &LocalFrames) {
        let value = self.votes.get_value(id);
        let short_value = local_frames.shorten_value(value).copied().unwrap_or_else(|| ShortValue::compute(value));
        for sender in senders.iter() {
            if self.pending_votes.values[sender] == short_value {
                self.store_observation(sender, id);
            } else {
                self.pending_votes.differing_observers = self.pending_votes.differing_observers.add_replica(sender);
                self.is_contested = true;
            }
        }
    }
}
