//! Observations that have arrived as a digest. This is only a compression: a digest counts as a vote once this replica has
//! *resolved* it, by finding a value with that digest among its own frames. Until then it shows only what differs.
//!
//! A peer that holds other frames gets the whole value with the readings, or in reply to its `FETCH`.

use super::tally::{OBSERVED_ID, ReplicaSlots, Vote, unite_slots};
use super::{Agreement, get_loop_index};
use crate::SlotSet;
use quorumloop_wire::{Period, REPLICA_COUNT, ReplicaSet, Value, ValueDigest, WEAK_QUORUM_SIZE};

/// The last value that was hashed for a slot, which is usually the one that the replica then observes.
pub(super) type HashedValue = Option<(Value, ValueDigest)>;

/// Returns the digest of `value`, from `hashed` if possible.
#[inline]
pub(super) fn compute_digest(value: &Value, hashed: &mut HashedValue) -> ValueDigest {
    match hashed {
        Some((last, digest)) if last == value => *digest,
        _ => hashed.insert((*value, value.compute_digest())).1,
    }
}

impl Agreement {
    #[inline(always)]
    pub(super) fn store_digest(&mut self, sender: usize, slot: usize, digest: &ValueDigest) {
        if self.observations.present[sender].contains(slot) || self.masks.unresolved[sender].contains(slot) {
            return;
        }
        if self.observations.present[self.replica_index].contains(slot)
            && self.digests[self.replica_index][slot] == *digest
        {
            self.observations.store_vote(sender, slot, Vote { ballot: 0, value_id: OBSERVED_ID });
        } else {
            self.digests[sender][slot] = *digest;
            self.masks.unresolved[sender].add_member(slot);
            self.masks.resolvable.add_member(slot);
        }
        self.masks.changed.add_member(slot);
    }

    /// Resolves the digests that equal that of the observation, which has just been stored.
    #[inline(always)]
    pub(super) fn resolve_equal_digests(&mut self, slot: usize, digest: ValueDigest) {
        self.digests[self.replica_index][slot] = digest;
        for sender in 0..REPLICA_COUNT {
            if self.masks.unresolved[sender].contains(slot) && self.digests[sender][slot] == digest {
                self.masks.unresolved[sender].set_member(slot, false);
                self.observations.store_vote(sender, slot, Vote { ballot: 0, value_id: OBSERVED_ID });
            }
        }
    }

    /// True if `slot` has digests, all of `local`, and at most one other observation. Rule O then has no other value to adopt.
    #[inline(always)]
    pub(super) fn is_confirmed(&self, slot: usize, local: &Value, hashed: &mut HashedValue) -> bool {
        let select_senders = |slots: &ReplicaSlots| ReplicaSet::from_predicate(|sender| slots[sender].contains(slot));
        let senders = select_senders(&self.masks.unresolved);
        !senders.is_empty() && select_senders(&self.observations.present).len() < WEAK_QUORUM_SIZE && {
            let digest = compute_digest(local, hashed);
            senders.iter().all(|sender| self.digests[sender][slot] == digest)
        }
    }

    /// Tries the local frames on the digests of `slot`.
    pub(super) fn resolve_local_digests(&mut self, slot: usize, hashed: &mut HashedValue) {
        self.masks.resolvable.set_member(slot, false);
        for sender in self.get_peers().iter() {
            let digest = self.digests[sender][slot];
            if self.masks.unresolved[sender].contains(slot)
                && let Some(value) =
                    self.frames.get_local_value(get_loop_index(slot), digest.period).select_frames(digest.sources)
                && self.find_observation(self.replica_index, slot) != Some(&value)
                && compute_digest(&value, hashed) == digest
            {
                self.store_prepare(sender, slot, 0, &value);
            }
        }
    }

    /// Tries the local frames wherever rule O will not: the replica has observed, or a commit waits for the digest.
    pub(super) fn resolve_digests(&mut self) {
        let slots = self.masks.resolvable & self.get_unresolved_slots();
        if !slots.is_empty() {
            let committed = unite_slots(self.pending_commits.as_flattened(), |pending| *pending);
            for slot in slots & (self.observations.present[self.replica_index] | committed) {
                self.resolve_local_digests(slot, &mut None);
            }
        }
    }

    #[inline]
    pub(super) fn get_unresolved_slots(&self) -> SlotSet {
        unite_slots(self.masks.unresolved, |slots| slots)
    }

    /// The slots in which `replica` has sent an observation in either form.
    #[inline]
    pub(super) fn get_observing_slots(&self, replica: usize) -> SlotSet {
        self.observations.present[replica] | self.masks.unresolved[replica]
    }

    pub fn find_observed_period(&self, replica: usize, slot: usize) -> Option<Period> {
        let find_unresolved =
            || self.masks.unresolved[replica].contains(slot).then(|| self.digests[replica][slot].period);
        self.find_observation(replica, slot).map(|value| value.period).or_else(find_unresolved)
    }

    /// The slots in which this replica and `peer` have observed different values.
    #[inline]
    pub(super) fn get_differing_slots(&self, peer: usize) -> SlotSet {
        self.observations.present[self.replica_index]
            & (self.get_observing_slots(peer) - self.observations.matching[peer])
    }

    /// The slots in which 2 peers have observed something else than this replica.
    #[inline]
    pub(super) fn get_outvoted_slots(&self) -> SlotSet {
        let [first, second, third] =
            [1, 2, 3].map(|offset| self.get_differing_slots((self.replica_index + offset) % REPLICA_COUNT));
        first & (second | third) | second & third
    }

    /// Returns whether the observations of two replicas are equal, or `None` if one is missing or that is unknown.
    pub(super) fn compare_observations(&self, slot: usize, replicas: [usize; 2]) -> Option<bool> {
        let find_digest = |replica: usize| match self.observations.matching[replica].contains(slot) {
            true => Some(&self.digests[self.replica_index][slot]),
            false => self.masks.unresolved[replica].contains(slot).then(|| &self.digests[replica][slot]),
        };
        match replicas.map(|replica| self.observations.find_vote(replica, slot)) {
            [Some(first), Some(second)] => Some(first.value_id == second.value_id),
            _ => Some(find_digest(replicas[0])? == find_digest(replicas[1])?),
        }
    }
}
