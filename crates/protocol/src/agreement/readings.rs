//! Which peers get this replica's whole observation, and which its readings.

use super::tally::{ReplicaSlots, get_peer_indexes, group_recipients, select_majority, unite_slots};
use super::{Agreement, Context};
use crate::{BALLOT_START_HOP_COUNT, FRAME_PERIODS, LoopSet, MessageSink, SlotSet};
use quorumloop_wire::{Body, SOURCE_COUNT_MAX};

impl Agreement {
    /// The open slots whose observation is so old that a peer which resumes now refuses its frames.
    #[inline]
    pub(super) fn select_outdated_slots(&self) -> SlotSet {
        let earlier = (self.masks.open & self.get_observed_slots()) - self.masks.observed_now;
        earlier.select_members(|slot| self.period - self.digests[self.replica_index][slot].period >= FRAME_PERIODS)
    }

    /// The loops for whose open slot at most one peer has sent readings.
    pub fn select_unheard_loops(&self) -> LoopSet {
        let received = get_peer_indexes(self.replica_index).map(|peer| self.masks.has_new_readings[peer]);
        (self.masks.open - select_majority(received)).to_loops()
    }

    /// Sends the whole observation and its readings to each peer that has observed something else. In `started`, the first
    /// `STATUS` has just carried the observation.
    ///
    /// Once ballot 0 is over, a peer without an observation gets them too. It lags, and if it had to `FETCH` the
    /// readings of each slot, it would always decide too late to observe in the next. An outdated observation needs
    /// them even without a contest, which such a peer would otherwise start. No peer lags before its observation is due, or a
    /// faulty replica could make the first correct one that decides send all readings to the last.
    pub(super) fn send_readings(&mut self, context: &Context, started: SlotSet, send: &mut impl MessageSink) {
        let (contested, outdated) = (self.masks.contested & self.get_observed_slots(), self.select_outdated_slots());
        let early = self.masks.observed_now.keep_if(context.now <= self.timing.get_hop_time(self.period, 2));
        let lagging = (contested & ((self.masks.decided - early) | self.masks.recovering)) | outdated;
        let mut lacking = ReplicaSlots::default();
        for peer in get_peer_indexes(self.replica_index) {
            lacking[peer] = (contested & self.get_differing_slots(peer)) | (lagging - self.get_observing_slots(peer));
            lacking[peer] -= self.masks.sent_readings[peer];
        }
        let pending = unite_slots(lacking, |slots| slots);
        if pending.is_empty() {
            return;
        }
        for peer in get_peer_indexes(self.replica_index) {
            self.masks.sent_observation[peer] |= started & (lacking[peer] | self.get_differing_slots(peer));
        }
        let select_unsent = |peer: usize| lacking[peer] - self.masks.sent_observation[peer];
        for (recipients, slots) in group_recipients(self.get_peers(), select_unsent) {
            self.hash_observed_frames(slots);
            self.send_messages(recipients, slots, send, |slot| Body::Prepare(0, *self.get_observation(slot)));
            recipients.iter().for_each(|peer| self.masks.sent_observation[peer] |= slots);
        }
        for peer in get_peer_indexes(self.replica_index) {
            self.masks.sent_readings[peer] |= lacking[peer] & self.masks.forwarded[peer];
            lacking[peer] -= self.masks.forwarded[peer];
        }
        let withheld = pending & self.get_unshared_slots(context);
        self.compare_readings(withheld);
        let needed = &self.masks.needs_readings;
        let select_due = |peer: usize| {
            lacking[peer] - ((withheld & (self.get_observing_slots(peer) | self.masks.observed_now)) - needed[peer])
        };
        for (recipients, slots) in group_recipients(self.get_peers(), select_due) {
            let create_readings = |slot| Body::Readings(self.frames.layout.read_row(self.get_observed_row(slot)));
            self.send_messages(recipients, slots, send, create_readings);
            recipients.iter().for_each(|peer| self.masks.sent_readings[peer] |= slots);
        }
    }

    /// The slots in which a peer gets only readings that the choice or the decision needs, unless it lags. An observation that
    /// no peer shares is rarely chosen, and its readings arrive in time for rule V if they leave when rule R times out.
    fn get_unshared_slots(&self, context: &Context) -> SlotSet {
        let shared = unite_slots(get_peer_indexes(self.replica_index), |peer| self.observations.matching[peer]);
        let is_early = context.now < self.timing.get_hop_time(self.period, BALLOT_START_HOP_COUNT + 1);
        let resolved = self.masks.decided | self.statuses.has_choice;
        (resolved | (SlotSet::ALL - self.masks.settled).keep_if(is_early))
            - shared
            - context.speculating_loops.to_slots()
    }

    /// Updates `needs_readings` in those of `slots` that have a new choice or decision.
    fn compare_readings(&mut self, slots: SlotSet) {
        let slots = (slots & (self.masks.decided | self.statuses.has_choice)) - self.masks.compared_readings;
        self.masks.compared_readings |= slots;
        let mut needed = self.masks.needs_readings;
        for slot in slots {
            let state = &self.slots[slot];
            let id = state.chosen_id.filter(|_| self.masks.open.contains(slot)).unwrap_or(state.decided_id);
            let (value, own) = (self.get_value(slot, id), self.get_observation(slot));
            for source in 0..SOURCE_COUNT_MAX {
                let frame = &value.frames[source];
                if !frame.is_absent() && *frame == own.frames[source] {
                    for peer in get_peer_indexes(self.replica_index) {
                        if self.find_observation(peer, slot).is_none_or(|other| other.frames[source] != *frame) {
                            needed[peer].add_member(slot);
                        }
                    }
                }
            }
        }
        self.masks.needs_readings = needed;
    }
}
