//! Which undecided values are worth executing.
//!
//! Every frame of a candidate came from its source or is reported by 2 replicas. One faulty replica therefore adds
//! no candidate while the sources are consistent, however many variants it sends.

use super::choice::merge_observations;
use super::{Agreement, get_loop_index};
use crate::quorum::filter_repeated;
use crate::{LoopSet, SlotSet};
use arrayvec::ArrayVec;
use quorumloop_wire::{Digest, QUORUM_SIZE, REPLICA_COUNT, SOURCE_COUNT_MAX, Value, WEAK_QUORUM_SIZE};

/// The order in which steps run; the greatest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// A combination that a recovery ballot could merge.
    Alternative,
    /// The observation, or a value that this replica or 2 others have prepared.
    Likely,
    /// The value that a new epoch would carry forward.
    Carried,
    Decided,
}

impl Agreement {
    /// Returns, once, the open slots of `loops` that have new candidates: those whose only candidate is the observation,
    /// and those for which [`Self::select_candidates`] is due.
    pub(crate) fn take_changed_slots(&mut self, loops: LoopSet) -> (SlotSet, SlotSet) {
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
        (undisputed, disputed)
    }

    /// Ends the selection of candidates from the votes that `slot` holds now.
    pub(crate) fn discard_candidates(&mut self, slot: usize) {
        self.masks.changed.set_member(slot, false);
        self.masks.speculated.set_member(slot, self.observations.present[self.replica_index].contains(slot));
    }

    /// Offers the candidates of `slot` to `schedule`, best first. Above [`Priority::Likely`], only this replica's prepare
    /// in a recovery ballot is left. `schedule` returns false if it has no room.
    pub(crate) fn select_candidates(
        &mut self,
        slot: usize,
        priority_min: Priority,
        mut schedule: impl FnMut(&Value, Priority) -> bool,
    ) {
        let ballot_min = self.slots[slot].ballot.max(1);
        let find_prepared = |count_min| {
            let find_observed = || self.observations.find_repeated_vote(slot, count_min, 0);
            self.prepares.find_repeated_vote(slot, count_min, ballot_min).or_else(find_observed)
        };
        // With timely links every correct replica prepares the same value in a recovery ballot.
        let [observation, prepare] =
            [&self.observations, &self.prepares].map(|tally| tally.find_vote(self.replica_index, slot));
        let votes = match priority_min <= Priority::Likely {
            true => [find_prepared(QUORUM_SIZE), prepare, find_prepared(WEAK_QUORUM_SIZE), observation],
            false => [prepare, None, None, None],
        };
        let (frames, values) = (&mut self.frames, &self.values);
        let mut offer =
            |value: &Value, priority| !frames.has_readings(get_loop_index(slot), value) || schedule(value, priority);
        let get_value = |vote: super::Vote| &values[usize::from(vote.value_id)][slot];
        votes.into_iter().flatten().for_each(|vote| _ = offer(get_value(vote), Priority::Likely));
        // The alternatives only anticipate the result of rule V.
        if let Some(observation) = observation.filter(|_| priority_min == Priority::Alternative && prepare.is_none()) {
            let observations = (0..REPLICA_COUNT).filter_map(|replica| self.observations.find_vote(replica, slot));
            select_alternatives(get_value(observation), observations.map(get_value), |value| {
                offer(value, Priority::Alternative)
            });
        }
    }
}

/// Offers the combinations for the sources on which 2 peers differ from `observation`, the expected merge first, until
/// `offer` returns false.
fn select_alternatives<'a>(
    observation: &Value,
    observations: impl Iterator<Item = &'a Value> + Clone,
    mut offer: impl FnMut(&Value) -> bool,
) {
    let observations = observations.filter(|value| value.period == observation.period);
    if observations.clone().filter(|value| *value != observation).count() < WEAK_QUORUM_SIZE {
        return;
    }
    let expected = merge_observations(observations.clone(), observation.period - 1);
    if !offer(&expected) {
        return;
    }
    let options: [ArrayVec<Digest, REPLICA_COUNT>; SOURCE_COUNT_MAX] = std::array::from_fn(|source| {
        let own = observation.frames[source];
        let frames: ArrayVec<_, REPLICA_COUNT> = observations.clone().map(|value| value.frames[source]).collect();
        if frames.iter().filter(|&&frame| frame != own).count() < WEAK_QUORUM_SIZE {
            return [own].into_iter().collect();
        }
        let mut options = ArrayVec::new();
        for frame in [expected.frames[source], own, Digest::ABSENT]
            .into_iter()
            .chain(filter_repeated(&frames, |frame| frame).copied())
        {
            if !options.contains(&frame) {
                options.push(frame);
            }
        }
        options
    });
    for mut combination in 0..options.iter().map(ArrayVec::len).product() {
        let frames = options.each_ref().map(|options| {
            let frame = options[combination % options.len()];
            combination /= options.len();
            frame
        });
        if !offer(&Value { period: observation.period, frames }) {
            return;
        }
    }
}
