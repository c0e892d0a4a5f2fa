//! Which undecided values are worth executing.
//!
//! Every frame of a likely value came from its source or is reported by 2 replicas. An alternative may have a frame that
//! only one peer reports, but there is none unless 2 peers outvote this replica or ballot 0 has failed. One faulty replica
//! therefore adds no candidate while the sources are consistent, however many variants it sends. See
//! `journal/contested-candidates.md`.

use super::choice::merge_observations;
use super::tally::{OBSERVED_ID, ValueId, Vote};
use super::{Agreement, CandidateValue, get_loop_index};
use crate::{LoopSet, Priority, SlotSet};
use arrayvec::ArrayVec;
use quorumloop_wire::{QUORUM_SIZE, REPLICA_COUNT, Value, WEAK_QUORUM_SIZE};

impl Agreement {
    #[inline(always)]
    pub(super) fn get_candidate_value(&self, slot: usize, id: ValueId) -> CandidateValue {
        if id == OBSERVED_ID { CandidateValue::Observation } else { CandidateValue::Other(*self.get_value(slot, id)) }
    }

    pub(crate) fn to_candidate_value(&self, slot: usize, value: &Value) -> CandidateValue {
        let is_observation = self.find_observation(self.replica_index, slot) == Some(value);
        if is_observation { CandidateValue::Observation } else { CandidateValue::Other(*value) }
    }

    /// A peer's prepare adds no candidate if this replica has prepared the same.
    #[inline(always)]
    pub(super) fn note_prepare(&mut self, slot: usize, vote: Vote) {
        if self.prepares.find_vote(self.replica_index, slot) != Some(vote) {
            self.masks.changed.add_member(slot);
        }
    }

    /// Returns, once, the open slots of `loops` that have new candidates: those whose only candidate is the observation,
    /// and those for which [`Self::select_candidates`] is due. `pessimistic_loops` have none before they prepare in a recovery ballot.
    pub(crate) fn take_changed_slots(&mut self, loops: LoopSet, pessimistic_loops: LoopSet) -> (SlotSet, SlotSet) {
        let (own, changed) = (self.replica_index, self.masks.changed & self.masks.open & loops.to_slots());
        if changed.is_empty() {
            return (changed, changed);
        }
        let observed = self.observations.present[own];
        let outvoted = self.get_outvoted_slots();
        let disputed = changed & (outvoted | self.masks.recovering | (self.masks.contested - observed));
        let undisputed = (changed & observed) - disputed - self.masks.speculated;
        self.masks.changed -= changed;
        self.masks.speculated |= undisputed;
        let waiting = pessimistic_loops.to_slots() - self.prepares.present[own];
        (undisputed - waiting, disputed - waiting)
    }

    /// Returns the value that this replica has prepared in a recovery ballot of `slot`.
    pub(crate) fn find_prepared_candidate(&self, slot: usize) -> Option<CandidateValue> {
        self.prepares.find_vote(self.replica_index, slot).map(|vote| self.get_candidate_value(slot, vote.value_id))
    }

    /// Makes [`Self::take_changed_slots`] consider `slot` again.
    pub(crate) fn request_candidates(&mut self, slot: usize) {
        self.masks.changed.add_member(slot);
    }

    /// Ends the selection of candidates from the votes that `slot` holds now.
    pub(crate) fn discard_candidates(&mut self, slot: usize) {
        self.masks.changed.set_member(slot, false);
        self.masks.speculated.set_member(slot, self.observations.present[self.replica_index].contains(slot));
    }

    /// Offers the candidates of `slot` to `schedule`, best first. Above [`Priority::Likely`], only this replica's prepare
    /// in a recovery ballot is left. `schedule` returns false if it has no room.
    pub(crate) fn select_candidates(
        &self,
        slot: usize,
        priority_min: Priority,
        mut schedule: impl FnMut(&CandidateValue, Priority) -> bool,
    ) {
        let ballot_min = self.slots[slot].ballot.max(1);
        let find_prepared = |count_min| {
            let find_observed = || self.observations.find_repeated_vote(slot, count_min, 0);
            self.prepares.find_repeated_vote(slot, count_min, ballot_min).or_else(find_observed)
        };
        // With timely links every correct replica prepares the same value in a recovery ballot.
        let observation = self.observations.find_vote(self.replica_index, slot);
        let prepare = self.prepares.find_vote(self.replica_index, slot);
        let mut offer = |value: &CandidateValue, priority| {
            matches!(value, CandidateValue::Other(value) if !self.frames.has_readings(get_loop_index(slot), value))
                || schedule(value, priority)
        };
        let mut offered_ids = 0_u32;
        let mut offer_vote = |vote: Option<Vote>| {
            if let Some(Vote { value_id, .. }) = vote.filter(|vote| offered_ids >> vote.value_id & 1 == 0) {
                offered_ids |= 1 << value_id;
                offer(&self.get_candidate_value(slot, value_id), Priority::Likely);
            }
        };
        if priority_min > Priority::Likely {
            return offer_vote(prepare);
        }
        offer_vote(find_prepared(QUORUM_SIZE));
        offer_vote(prepare);
        offer_vote(find_prepared(WEAK_QUORUM_SIZE));
        offer_vote(observation);
        // The alternatives only anticipate the result of rule V. A commit leaves none: if another value is chosen
        // nevertheless, the 2 other correct replicas have not committed, and run its step.
        let is_open = prepare.is_none() && !self.commits.present[self.replica_index].contains(slot);
        if let Some(observation) = observation.filter(|_| priority_min == Priority::Alternative && is_open) {
            let get_value = |vote: Vote| self.get_value(slot, vote.value_id);
            let peer_votes = self.get_peers().iter().filter_map(|peer| self.observations.find_vote(peer, slot));
            select_alternatives(get_value(observation), peer_votes.map(get_value))
                .all(|value| offer(&self.to_candidate_value(slot, &value), Priority::Alternative));
        }
    }
}

/// Returns the merge of all observations, the merge without each peer, and each peer's observation, with repetitions.
///
/// If the correct replicas differ in one source, these include every result of a timely rule V, whatever the status of a
/// faulty peer says. They are then at most 5 values: the 4 observations, and `own` with that source absent.
fn select_alternatives<'a>(own: &'a Value, peers: impl Iterator<Item = &'a Value>) -> impl Iterator<Item = Value> {
    let peers: ArrayVec<_, REPLICA_COUNT> = peers.filter(|value| value.period == own.period).collect();
    let merge_without = |omitted_index: Option<usize>| {
        let find_peer = |index: usize| peers.get(index).copied().filter(|_| Some(index) != omitted_index);
        let observations = [find_peer(0), find_peer(1), find_peer(2), Some(own)];
        (observations.iter().flatten().count() >= QUORUM_SIZE)
            .then(|| merge_observations(observations, own.period - 1).value)
    };
    let merges: ArrayVec<_, REPLICA_COUNT> =
        [None].into_iter().chain((0..peers.len()).map(Some)).filter_map(merge_without).collect();
    merges.into_iter().chain(peers.into_iter().copied())
}
