//! The distinct values of each slot. Each is stored once, so votes and statuses compare as ids.

use super::tally::{OBSERVED_ID, ValueId};
use super::{Agreement, VALUE_COUNT_MAX};
use crate::SlotSet;
use quorumloop_wire::{REPLICA_COUNT, ValueView};

impl Agreement {
    #[inline(always)]
    pub(super) fn is_stored_value(&self, slot: usize, id: ValueId, value: ValueView) -> bool {
        let sources = match id {
            OBSERVED_ID => self.digests[self.replica_index][slot].sources,
            _ => self.slots[slot].value_sources[usize::from(id) - 1],
        };
        sources == value.sources && value.has_frames_of(self.get_value(slot, id))
    }

    #[inline(always)]
    fn find_value_id(&self, slot: usize, value: ValueView) -> Option<ValueId> {
        // The observation may also be stored under an id that it had before.
        if self.find_observation_id(slot).is_some() && self.is_stored_value(slot, OBSERVED_ID, value) {
            return Some(OBSERVED_ID);
        }
        let state = &self.slots[slot];
        for (id, (&sources, values)) in (1..=state.last_value_id).zip(state.value_sources.iter().zip(&self.values)) {
            if sources == value.sources && value.has_frames_of(&values[slot]) {
                return Some(id);
            }
        }
        None
    }

    /// Gives [`OBSERVED_ID`] to whatever names the new observation of `slot` by another id. The caller then stores its vote.
    #[inline(always)]
    pub(super) fn intern_observation(&mut self, slot: usize) {
        self.observed_values[slot].take();
        let is_observation = |&id: &ValueId| self.get_value(slot, id) == self.get_value(slot, OBSERVED_ID);
        if let Some(id) = (OBSERVED_ID + 1..self.slots[slot].last_value_id + 1).find(is_observation) {
            [&mut self.observations, &mut self.prepares, &mut self.commits]
                .into_iter()
                .for_each(|tally| tally.rename_value(slot, id));
            self.statuses.rename_value(slot, id);
            let state = &mut self.slots[slot];
            for stored_id in
                state.chosen_id.iter_mut().chain([&mut state.decided_id]).filter(|stored_id| **stored_id == id)
            {
                *stored_id = OBSERVED_ID;
            }
        }
    }

    /// The id stays valid only if a vote, a status, the choice or the decision takes it before the next call.
    #[inline(always)]
    pub(super) fn intern_value(&mut self, slot: usize, value: ValueView) -> ValueId {
        if let Some(id) = self.find_value_id(slot, value) {
            return id;
        }
        let next_id = self.slots[slot].last_value_id + 1;
        let id = if usize::from(next_id) < VALUE_COUNT_MAX { next_id } else { self.free_value_id(slot) };
        let state = &mut self.slots[slot];
        (state.last_value_id, state.value_sources[usize::from(id) - 1]) = (id.max(next_id - 1), value.sources);
        value.write_value(&mut self.values[usize::from(id) - 1][slot]);
        id
    }

    /// As [`Self::intern_value`] for a value that is probably this replica's choice.
    #[inline(always)]
    pub(super) fn intern_voted_value(&mut self, slot: usize, value: ValueView) -> ValueId {
        match self.slots[slot].chosen_id {
            Some(id) if self.is_stored_value(slot, id, value) => id,
            _ => self.intern_value(slot, value),
        }
    }

    /// Returns an id that is not in use. Only two faulty peers can use up all, and the peers' statuses are then dropped.
    #[cold]
    fn free_value_id(&mut self, slot: usize) -> ValueId {
        self.find_unused_id(slot).unwrap_or_else(|| {
            self.statuses.remove_peer_statuses(SlotSet::from_iter([slot]));
            self.find_unused_id(slot).expect("there are more values than votes")
        })
    }

    fn find_unused_id(&self, slot: usize) -> Option<ValueId> {
        let tallies = [&self.observations, &self.prepares, &self.commits].into_iter();
        let votes =
            tallies.flat_map(|tally| (0..REPLICA_COUNT).filter_map(move |sender| tally.find_vote(sender, slot)));
        let used_ids =
            votes.map(|vote| vote.value_id).chain(self.slots[slot].chosen_id).chain([self.slots[slot].decided_id]);
        let used_mask = used_ids.chain(self.statuses.get_value_ids(slot)).fold(1_u32, |mask, id| mask | 1 << id);
        Some(used_mask.trailing_ones() as ValueId).filter(|&id| usize::from(id) < VALUE_COUNT_MAX)
    }
}
