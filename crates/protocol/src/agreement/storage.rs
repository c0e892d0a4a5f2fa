//! Stores frames and votes, within a fixed size whatever a peer sends. It applies no rule.

use super::tally::{DECIDED_BALLOT, OBSERVED_ID, ValueId, Vote};
use super::{Agreement, VALUE_COUNT_MAX, get_loop_index, get_other_slot};
use crate::{FRAME_PERIODS, Rejection, SlotSet};
use quorumloop_wire::{Ballot, Body, Input, MessageGroup, MessageType, Period, REPLICA_COUNT, Value};

/// The ballots of the two kinds of [`Agreement::pending_commits`].
const PENDING_BALLOTS: [Ballot; 2] = [0, DECIDED_BALLOT];

impl Agreement {
    /// Stores the first frame of each source and period for loop `index`.
    #[inline(always)]
    pub fn store_frame(
        &mut self,
        index: usize,
        period: Period,
        source: usize,
        readings: &[u8],
    ) -> Result<(), Rejection> {
        self.frames.layout.check_frame(source, readings)?;
        if period <= self.period - FRAME_PERIODS || period > self.period + 1 || index >= self.loop_count {
            return Err(Rejection::OutOfRange);
        }
        self.frames.store_local_frame(index, period, source, readings);
        self.has_new_frames = true;
        Ok(())
    }

    /// Stores those messages of a peer's `group` that are about `slots`, which must be of its loops. Its ballot must be at most
    /// the next period. Returns the reason for the last message that was dropped, if any.
    pub fn store_group(&mut self, sender: usize, slots: SlotSet, group: &MessageGroup) -> Result<(), Rejection> {
        let first_index = (group.first_loop_id - self.first_loop_id) as usize;
        let find_slot = |slots: &SlotSet, bit: u32| {
            let index = first_index + bit as usize;
            [index, get_other_slot(index)].into_iter().find(|&slot| slots.contains(slot))
        };
        let mut result = Ok(());
        let decoded = if group.header.message_type == MessageType::Observed {
            self.store_digests(sender, slots, |slots, digests| {
                group.decode_digests(|bit, digest| _ = find_slot(slots, bit).map(|slot| digests[slot] = digest))
            })
        } else if let Some(body) = group.find_common_body() {
            self.store_rowless_votes(sender, slots, &body);
            Ok(())
        } else {
            if matches!(group.header.message_type, MessageType::Prepare | MessageType::Status) {
                // Only a peer that differs sends values.
                self.hash_observed_frames(slots - self.observations.matching[sender]);
            }
            group.decode_rows(
                #[inline(always)]
                |bit, body| {
                    if let Some(slot) = find_slot(&slots, bit) {
                        result = self.store_message(sender, slot, &body).and(result);
                    }
                },
            )
        };
        decoded.map_err(|_| Rejection::Malformed).and(result)
    }

    /// Stores a message that has no content but its type and its ballot, for any number of slots at once.
    #[inline]
    fn store_rowless_votes(&mut self, sender: usize, slots: SlotSet, body: &Body) {
        match *body {
            Body::CommitObserved => self.pending_commits[0][sender] |= slots,
            Body::DecidedObserved => self.pending_commits[1][sender] |= slots,
            Body::Contested => self.masks.contested |= slots,
            Body::Missing => self.masks.requested_readings[sender] |= slots,
            _ => slots.into_iter().for_each(|slot| _ = self.store_message(sender, slot, body)),
        }
    }

    /// Stores a peer's message about `slot`. Its ballot must be at most the next period.
    #[inline(always)]
    pub fn store_message(&mut self, sender: usize, slot: usize, body: &Body) -> Result<(), Rejection> {
        match *body {
            Body::Prepare(ballot, ref value) => self.store_prepare(sender, slot, ballot, value),
            Body::Observed(digest) => self.store_digests(sender, SlotSet::from_iter([slot]), |slots, digests| {
                slots.into_iter().for_each(|slot| digests[slot] = digest);
                Ok(())
            })?,
            Body::Commit(ballot, ref value) => self.store_commit_value(sender, slot, ballot, value),
            Body::Decided(ref value) => self.store_commit_value(sender, slot, DECIDED_BALLOT, value),
            Body::CommitObserved | Body::DecidedObserved | Body::Contested | Body::Missing => {
                self.store_rowless_votes(sender, SlotSet::from_iter([slot]), body)
            }
            Body::PrepareShared(ballot) => self.store_shared_vote(sender, slot, ballot, false),
            Body::CommitShared(ballot) => self.store_shared_vote(sender, slot, ballot, true),
            Body::Readings(ref input) => _ = self.store_readings(sender, slot, input)?,
            Body::Logged(ref input) => {
                let value = match self.store_readings(sender, slot, input)? {
                    Some(peer_offset) => self.frames.compute_received_value(get_loop_index(slot), peer_offset),
                    None if self.masks.settled.contains(slot) => return Ok(()),
                    None => input.compute_value(),
                };
                self.store_commit_value(sender, slot, DECIDED_BALLOT, &value);
            }
            Body::Status(ballot, status) => {
                // This replica relays the status, so a faulty peer would otherwise choose how much it sends.
                let earlier_ballot_count = ballot.saturating_sub(self.ids[slot].previous_period + 1);
                if !self.observations.present[sender].contains(slot)
                    && let Some(observation) = status.decode_observation()
                {
                    self.store_prepare(sender, slot, 0, &observation);
                }
                self.masks.contested.add_member(slot);
                self.statuses.store_status(sender, slot, ballot, status.limit_size(earlier_ballot_count));
            }
            Body::Relay(ballot, statuses) => self.statuses.store_relay(sender, slot, ballot, statuses),
            Body::Fetch(_) | Body::Checkpoint(_) | Body::Report(_) => {}
        }
        Ok(())
    }

    /// Returns the distance of `sender` from this replica, or `None` if the slot is decided and needs no readings.
    #[inline]
    fn store_readings(&mut self, sender: usize, slot: usize, input: &Input) -> Result<Option<usize>, Rejection> {
        self.frames.layout.check_frames(&input.frames)?;
        let peer_offset = (sender + REPLICA_COUNT - self.replica_index) % REPLICA_COUNT;
        let is_needed = self.masks.open.contains(slot);
        if is_needed {
            self.frames.store_received_input(get_loop_index(slot), peer_offset, input);
            self.masks.changed.add_member(slot);
        }
        Ok(is_needed.then_some(peer_offset))
    }

    #[inline(always)]
    pub(super) fn store_prepare(&mut self, sender: usize, slot: usize, ballot: Ballot, value: &Value) {
        if [&self.observations, &self.prepares][usize::from(ballot > 0)].accepts_vote(sender, slot, ballot) {
            let vote = Vote { ballot, value_id: self.intern_value(slot, value) };
            if ballot == 0 { &mut self.observations } else { &mut self.prepares }.store_vote(sender, slot, vote);
            self.note_prepare(slot, vote);
            if ballot == 0 {
                self.masks.unresolved[sender].set_member(slot, false);
                self.masks.untried[sender].set_member(slot, false);
            }
        }
    }

    /// Stores a vote of a recovery ballot for this replica's observation. One that it has forgotten names no value.
    #[inline(always)]
    fn store_shared_vote(&mut self, sender: usize, slot: usize, ballot: Ballot, is_commit: bool) {
        let tally = if is_commit { &mut self.commits } else { &mut self.prepares };
        if ballot > 0
            && self.observations.present[self.replica_index].contains(slot)
            && tally.accepts_vote(sender, slot, ballot)
        {
            let vote = Vote { ballot, value_id: OBSERVED_ID };
            tally.store_vote(sender, slot, vote);
            if !is_commit {
                self.note_prepare(slot, vote);
            }
        }
    }

    #[inline]
    fn store_commit_value(&mut self, sender: usize, slot: usize, ballot: Ballot, value: &Value) {
        // A settled slot runs no ballot, so it must keep the `DECIDED`s that it waits for the readings of.
        let is_final = self.masks.settled.contains(slot) && self.commits.announced[sender].contains(slot);
        if self.commits.accepts_vote(sender, slot, ballot) && !is_final {
            let vote = Vote { ballot, value_id: self.intern_value(slot, value) };
            self.commits.store_vote(sender, slot, vote);
        }
    }

    /// Stores the commits that name an observation which is now here. A correct replica has one observation per slot.
    pub(super) fn resolve_pending_commits(&mut self) {
        for (pending, ballot) in self.pending_commits.iter_mut().zip(PENDING_BALLOTS) {
            for sender in (0..REPLICA_COUNT).filter(|&sender| sender != self.replica_index) {
                if pending[sender].is_empty() {
                    continue;
                }
                let resolved = pending[sender] & self.observations.present[sender];
                pending[sender] -= resolved;
                let settled = self.masks.settled & self.commits.announced[sender];
                let accepted = resolved - if ballot == 0 { self.commits.present[sender] } else { settled };
                self.commits.store_matching_votes(sender, accepted & self.observations.matching[sender], ballot);
                for slot in accepted - self.observations.matching[sender] {
                    let observation = self.observations.find_vote(sender, slot).expect("the observation is present");
                    self.commits.store_vote(sender, slot, Vote { ballot, ..observation });
                }
            }
        }
    }

    #[inline(always)]
    fn find_value_id(&self, slot: usize, value: &Value) -> Option<ValueId> {
        // The observation may also be stored under an id that it had before. Of the others, the newest is the likeliest.
        let is_equal = |&id: &ValueId| self.get_value(slot, id) == value;
        let find_other = || (OBSERVED_ID + 1..self.slots[slot].last_value_id + 1).rfind(is_equal);
        self.find_observation_id(slot).filter(is_equal).or_else(find_other)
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
            let state = &mut self.slots[slot];
            for stored_id in
                state.chosen_id.iter_mut().chain([&mut state.decided_id]).filter(|stored_id| **stored_id == id)
            {
                *stored_id = OBSERVED_ID;
            }
        }
    }

    /// The id stays valid only if a vote, the choice or the decision takes it before the next call.
    #[inline(always)]
    pub(super) fn intern_value(&mut self, slot: usize, value: &Value) -> ValueId {
        if let Some(id) = self.find_value_id(slot, value) {
            return id;
        }
        let next_id = self.slots[slot].last_value_id + 1;
        let id = if usize::from(next_id) < VALUE_COUNT_MAX { next_id } else { self.find_unused_id(slot) };
        self.slots[slot].last_value_id = id.max(next_id - 1);
        self.values[usize::from(id) - 1][slot] = *value;
        id
    }

    #[cold]
    fn find_unused_id(&self, slot: usize) -> ValueId {
        let tallies = [&self.observations, &self.prepares, &self.commits].into_iter();
        let votes =
            tallies.flat_map(|tally| (0..REPLICA_COUNT).filter_map(move |sender| tally.find_vote(sender, slot)));
        let used_ids =
            votes.map(|vote| vote.value_id).chain(self.slots[slot].chosen_id).chain([self.slots[slot].decided_id]);
        let mut ids = OBSERVED_ID + 1..VALUE_COUNT_MAX as ValueId;
        ids.find(|&id| used_ids.clone().all(|used_id| used_id != id)).expect("there are more values than votes")
    }
}
