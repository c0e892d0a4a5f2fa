//! A replica that keeps lacking frames gets the readings from its peers, with their observations. It can then observe the same by
//! rule O.2, and no loop needs a recovery ballot. Without the readings by the frames' cutoff, the slot goes on as any other.

use super::tally::{OBSERVED_ID, get_peer_indexes, group_recipients, select_majority, unite_slots};
use super::{Agreement, get_loop_index};
use crate::{MessageSink, OVERLOAD_LOOP_COUNT, SlotSet};
use quorumloop_wire::{Body, REPLICA_COUNT, ReplicaSet};

impl Agreement {
    /// Call with the slots in which this replica has just observed a value of the current period.
    #[inline]
    pub(super) fn note_missing_frames(&mut self, slots: SlotSet) {
        let incomplete = slots - self.frames.get_complete_loops(self.period).to_slots();
        for slot in incomplete {
            let sources = self.frames.get_local_row(get_loop_index(slot), self.period).sources;
            self.slots[slot].missing_sources = self.frames.layout.get_sensors() & !sources;
        }
        self.masks.incomplete |= incomplete;
    }

    /// Returns a peer to ask for the readings of the slot after `slot`, which is decided. It has observed the decision. The loops start
    /// the search at different peers, and continue it after one whose readings were not adopted, because that one may lie.
    fn select_supplier(&self, slot: usize) -> Option<usize> {
        let (index, peers) = (get_loop_index(slot), get_peer_indexes(self.replica_index));
        let last_rank = peers.iter().position(|&peer| self.supplied_loops[peer].contains(index));
        let first_rank = last_rank.map_or(index / u64::BITS as usize, |rank| rank + 1);
        let has_decision = |&peer: &usize| {
            self.observations.find_vote(peer, slot).is_some_and(|vote| vote.value_id == self.slots[slot].decided_id)
        };
        (first_rank..first_rank + peers.len()).map(|rank| peers[rank % peers.len()]).find(has_decision)
    }

    /// Updates which loops lack frames, by the slots that have been both decided and observed since the last call. Frames that came
    /// late only once are no reason to ask for the next.
    fn update_suppliers(&mut self) {
        let finished = (self.masks.decided & self.get_observed_slots()) - self.masks.compared_sources;
        self.masks.compared_sources |= finished;
        let supplied = finished & self.masks.incomplete & self.masks.forwarded[self.replica_index];
        let mut supplied_loops = self.supplied_loops.map(|loops| loops - (finished - supplied).to_loops());
        let lacking = ((finished & self.masks.incomplete) - supplied).select_members(|slot| {
            let (index, state) = (get_loop_index(slot), &self.slots[slot]);
            let lacked_sources = state.missing_sources
                & match state.decided_id {
                    OBSERVED_ID => self.digests[self.replica_index][slot].sources,
                    id => state.value_sources[usize::from(id) - 1],
                };
            let row = self.frames.get_local_row(index, self.get_value_period(slot, state.decided_id));
            if lacked_sources != 0 && (lacked_sources & !row.sources != 0 || self.lacking_loops.contains(index)) {
                self.select_supplier(slot).inspect(|&peer| supplied_loops[peer].add_member(index));
            }
            lacked_sources != 0
        });
        self.supplied_loops = supplied_loops;
        self.lacking_loops = (self.lacking_loops - finished.to_loops()) | (lacking | supplied).to_loops();
    }

    /// Sends `MISSING` for the open slots of the loops that lack frames, if their ballots could outlast the period.
    #[inline]
    pub(super) fn request_readings(&mut self, send: &mut impl MessageSink) {
        if self.lacking_loops.is_empty() && self.masks.incomplete.is_empty() {
            return;
        }
        self.update_suppliers();
        let (own, is_due) = (self.replica_index, self.lacking_loops.count_members() > OVERLOAD_LOOP_COUNT);
        let slots = (self.masks.open - self.masks.fenced - self.observations.present[own]).keep_if(is_due);
        for peer in get_peer_indexes(own) {
            let slots = (slots & self.supplied_loops[peer].to_slots()) - self.masks.requests_readings[own];
            self.masks.requests_readings[own] |= slots;
            self.send_masks(ReplicaSet::from_replica(peer), slots, send, Body::Missing);
        }
    }

    /// Sends the readings of this replica's observations to the peers that have asked for them.
    #[inline]
    pub(super) fn forward_readings(&mut self, send: &mut impl MessageSink) {
        let requested = &self.masks.requests_readings;
        if unite_slots(get_peer_indexes(self.replica_index), |peer| requested[peer]).is_empty() {
            return;
        }
        let observed = self.masks.open & self.get_observed_slots();
        let select_due =
            |peer: usize| (observed & requested[peer]) - self.masks.forwarded[peer] - self.observations.matching[peer];
        for (recipients, slots) in group_recipients(self.get_peers(), select_due) {
            let create_readings = |slot| Body::Readings(self.frames.layout.read_row(self.get_observed_row(slot)));
            self.send_messages(recipients, slots, send, create_readings);
            recipients.iter().for_each(|peer| self.masks.forwarded[peer] |= slots);
        }
    }

    /// Rule O.2 for the digests of the current period that forwarded readings resolve. Returns the part of `slots`, which must be
    /// eligible and have no observation, for which it has stored such readings and their digest as the observation.
    #[inline]
    pub(super) fn adopt_forwarded_readings(&mut self, slots: SlotSet) -> SlotSet {
        let (own, peers) = (self.replica_index, get_peer_indexes(self.replica_index));
        let slots = slots & self.masks.requests_readings[own];
        if slots.is_empty() {
            return slots;
        }
        let slots = slots & select_majority(peers.map(|peer| self.masks.unresolved[peer]));
        let mut adopted = SlotSet::EMPTY;
        for peer in peers {
            let untried = (slots & self.masks.unresolved[peer] & self.masks.has_new_readings[peer]) - adopted;
            let shared = untried.select_members(|slot| {
                let digest = &self.digests[peer][slot];
                let is_equal = |&other: &usize| {
                    other != peer && self.masks.unresolved[other].contains(slot) && self.digests[other][slot] == *digest
                };
                digest.period == self.period && peers.iter().any(is_equal)
            });
            self.masks.has_new_readings[peer] -= shared;
            let peer_offset = (peer + REPLICA_COUNT - own) % REPLICA_COUNT;
            adopted |= shared.select_members(|slot| {
                self.digests[own][slot] = self.digests[peer][slot];
                self.frames.keep_received_frames(slot, peer_offset, &self.digests[own][slot])
            });
        }
        adopted
    }
}
