//! Stores frames and votes, within a fixed size whatever a peer sends. It applies no rule.

use super::frames::LocalRow;
use super::statuses::StatusId;
use super::tally::{DECIDED_BALLOT, OBSERVED_ID, ValueId, Vote};
use super::{Agreement, get_loop_index};
use crate::{FRAME_PERIODS, Rejection, SHARD_SIZE_MAX, SlotSet};
use quorumloop_wire::{
    Ballot, Body, DecodeError, Input, MessageGroup, MessageType, Period, REPLICA_COUNT, Status, ValueView,
    get_relayed_origins,
};

/// The ballots of the two kinds of [`Agreement::pending_commits`].
const PENDING_BALLOTS: [Ballot; 2] = [0, DECIDED_BALLOT];

/// The slot that each row of a group is about.
#[derive(Clone, Copy)]
struct RowSlots {
    first_index: usize,
    /// For the loops' first and second slots: bit `i` is set if that of loop `first_index + i` takes its row.
    masks: [u64; 2],
}

impl RowSlots {
    #[inline(always)]
    fn new(slots: SlotSet, first_index: usize) -> Self {
        let loop_mask = slots.to_loops().get_mask(first_index);
        Self { first_index, masks: [loop_mask; 2] }.restrict(&slots)
    }

    #[inline(always)]
    fn restrict(self, slots: &SlotSet) -> Self {
        let get_mask = |half: usize| self.masks[half] & slots.get_mask(self.first_index + half * SHARD_SIZE_MAX);
        Self { masks: [get_mask(0), get_mask(1)], ..self }
    }

    #[inline(always)]
    fn find_slot(&self, bit: u32) -> Option<usize> {
        let [first, second] = [self.masks[0] >> bit & 1, self.masks[1] >> bit & 1];
        (first | second == 1).then_some(self.first_index + bit as usize + second as usize * SHARD_SIZE_MAX)
    }

    /// Turns a function of a slot and its row into one of a bit of the group's mask and its row.
    #[inline(always)]
    fn adapt<Row>(self, mut store_row: impl FnMut(usize, Row)) -> impl FnMut(u32, Row) {
        #[inline(always)]
        move |bit, row| {
            if let Some(slot) = self.find_slot(bit) {
                store_row(slot, row);
            }
        }
    }
}

impl Agreement {
    /// Returns the row for the frames of loop `index` in `period`.
    #[inline(always)]
    pub fn open_local_row(&mut self, index: usize, period: Period) -> Result<LocalRow<'_>, Rejection> {
        if period <= self.period - FRAME_PERIODS || period > self.period + 1 || index >= self.loop_count {
            return Err(Rejection::OutOfRange);
        }
        self.has_new_frames = true;
        Ok(self.frames.open_local_row(index, period))
    }

    /// Stores those messages of a peer's `group` that are about `slots`, which must be of its loops. Its ballot must be at most
    /// the next period. Returns the reason for the last message that was dropped, if any.
    pub fn store_group(&mut self, sender: usize, slots: SlotSet, group: &MessageGroup) -> Result<(), Rejection> {
        let (ballot, rows) =
            (group.header.ballot, RowSlots::new(slots, (group.first_loop_id - self.first_loop_id) as usize));
        let mut result = Ok(());
        let decoded = match group.header.message_type {
            MessageType::Observed => self.store_digests(sender, slots, |slots, digests| {
                let rows = rows.restrict(slots);
                group.decode_digests(|bit, digest| _ = rows.find_slot(bit).map(|slot| digests[slot] = digest))
            }),
            MessageType::Prepare => {
                // Only a peer that differs sends values.
                self.hash_observed_frames(slots - self.observations.matching[sender]);
                group.decode_values(rows.adapt(|slot, value| self.store_prepare(sender, slot, ballot, value)))
            }
            message_type @ (MessageType::Commit | MessageType::Decided) => {
                let ballot = if message_type == MessageType::Decided { DECIDED_BALLOT } else { ballot };
                group.decode_values(rows.adapt(|slot, value| self.store_commit(sender, slot, ballot, value)))
            }
            MessageType::Readings => group.decode_inputs(rows.adapt(|slot, input| {
                result = self.store_readings(sender, slot, &input).and(result);
            })),
            MessageType::Logged => group.decode_inputs(rows.adapt(|slot, input| {
                result = self.store_logged_input(sender, slot, &input).and(result);
            })),
            MessageType::Status => self.store_statuses(sender, (slots, rows), group),
            MessageType::Relay => self.store_relays(sender, (slots, rows), group),
            _ => {
                self.store_rowless_votes(sender, slots, &group.find_common_body().ok_or(Rejection::Malformed)?);
                Ok(())
            }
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
            Body::Missing => self.masks.requests_readings[sender] |= slots,
            Body::Stable(ballot) => self.statuses.store_stable_views(sender, slots, ballot),
            Body::PrepareShared(ballot) => self.store_shared_votes(sender, slots, ballot, false),
            Body::CommitShared(ballot) => self.store_shared_votes(sender, slots, ballot, true),
            _ => {}
        }
    }

    /// Keeps the first status of `sender` in the ballot that is due. A status of any ballot also counts as the observation.
    #[inline(never)]
    fn store_statuses(
        &mut self,
        sender: usize,
        (slots, rows): (SlotSet, RowSlots),
        group: &MessageGroup,
    ) -> Result<(), DecodeError> {
        let ballot = group.header.ballot;
        self.statuses.interrupt_extensions(slots, ballot);
        let due = (slots & self.statuses.select_due_slots(ballot)) - self.statuses.has_status[sender];
        self.hash_observed_frames(slots - self.observations.matching[sender]);
        self.statuses.use_slots(due);
        let mut decoded = SlotSet::EMPTY;
        let result = group.decode_statuses(rows.adapt(|slot, status: Status| {
            decoded.add_member(slot);
            let mut observation_id = None;
            if due.contains(slot) {
                // This replica relays the status, so a faulty peer would otherwise choose how much it sends.
                let earlier_ballot_count = ballot.saturating_sub(self.ids[slot].previous_period + 1);
                let id = self.intern_status(slot, status.limit_size(earlier_ballot_count), None);
                self.statuses.store_copy(sender, sender, slot, id);
                observation_id = id.and_then(StatusId::find_observation).filter(|_| status.find_reference().is_none());
            }
            if !self.observations.present[sender].contains(slot) {
                match observation_id {
                    Some((value_id, _)) => self.store_observation(sender, slot, value_id),
                    None => self.store_whole_observation(sender, slot, status),
                }
            }
        }));
        self.masks.contested |= decoded;
        self.statuses.has_status[sender] |= decoded & due;
        self.statuses.has_new_status |= decoded & due;
        result
    }

    #[inline(never)]
    fn store_whole_observation(&mut self, sender: usize, slot: usize, status: Status) {
        if let Some((observation, _)) = status.decode_observation() {
            self.store_prepare(sender, slot, 0, observation);
        }
    }

    /// Keeps the first relay of `sender` in the ballot that is due.
    #[inline(never)]
    fn store_relays(
        &mut self,
        sender: usize,
        (slots, rows): (SlotSet, RowSlots),
        group: &MessageGroup,
    ) -> Result<(), DecodeError> {
        let due = (slots & self.statuses.select_due_slots(group.header.ballot)) - self.statuses.has_relay[sender];
        self.statuses.use_slots(due);
        let (origins, mut decoded) = (get_relayed_origins(sender, self.replica_index), SlotSet::EMPTY);
        let result = group.decode_relays(rows.restrict(&due).adapt(|slot, statuses: [Option<Status>; 2]| {
            decoded.add_member(slot);
            for (origin, status) in origins.into_iter().zip(statuses) {
                let direct_id = self.statuses.find_copy(origin, origin, slot);
                let id = status.and_then(|status| self.intern_status(slot, status, direct_id));
                self.statuses.store_copy(sender, origin, slot, id);
            }
        }));
        self.statuses.has_relay[sender] |= decoded;
        self.statuses.has_new_status |= decoded;
        result
    }

    /// Returns the id of a peer's `status`, which is probably `expected_id`. It stays valid as that of [`Self::intern_value`].
    #[inline(always)]
    fn intern_status(&mut self, slot: usize, status: Status, expected_id: Option<StatusId>) -> Option<StatusId> {
        if let Some(has_commit) = status.find_reference() {
            return Some(StatusId::from_observation(OBSERVED_ID, has_commit));
        }
        let Some((observation, Some(has_commit))) = status.decode_observation() else {
            return self.statuses.intern_version(slot, status);
        };
        let value_id = match expected_id.and_then(StatusId::find_observation) {
            Some((id @ 1.., _)) if self.is_stored_value(slot, id, observation) => id,
            _ => self.intern_value(slot, observation),
        };
        Some(StatusId::from_observation(value_id, has_commit))
    }

    fn store_logged_input(&mut self, sender: usize, slot: usize, input: &Input) -> Result<(), Rejection> {
        let value = match self.store_readings(sender, slot, input)? {
            Some(peer_offset) => self.frames.compute_received_value(get_loop_index(slot), peer_offset),
            None if self.masks.settled.contains(slot) => return Ok(()),
            None => input.compute_value(),
        };
        self.store_commit(sender, slot, DECIDED_BALLOT, ValueView::from_value(&value, &mut Default::default()));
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
            self.masks.has_new_readings[sender].add_member(slot);
        }
        Ok(is_needed.then_some(peer_offset))
    }

    #[inline(always)]
    pub(super) fn store_prepare(&mut self, sender: usize, slot: usize, ballot: Ballot, value: ValueView) {
        if [&self.observations, &self.prepares][usize::from(ballot > 0)].accepts_vote(sender, slot, ballot) {
            let value_id = self.intern_voted_value(slot, value);
            if ballot == 0 {
                return self.store_observation(sender, slot, value_id);
            }
            self.prepares.store_vote(sender, slot, Vote { ballot, value_id });
            self.note_prepare(slot, Vote { ballot, value_id });
        }
    }

    /// `sender` must have no stored observation in `slot`.
    #[inline(always)]
    fn store_observation(&mut self, sender: usize, slot: usize, value_id: ValueId) {
        self.observations.store_vote(sender, slot, Vote { ballot: 0, value_id });
        self.masks.changed.add_member(slot);
        self.masks.unresolved[sender].set_member(slot, false);
        self.masks.untried[sender].set_member(slot, false);
    }

    /// Stores votes of a recovery ballot for this replica's observation. One that it has forgotten names no value.
    fn store_shared_votes(&mut self, sender: usize, slots: SlotSet, ballot: Ballot, is_commit: bool) {
        let vote = Vote { ballot, value_id: OBSERVED_ID };
        for slot in (slots & self.observations.present[self.replica_index]).keep_if(ballot > 0) {
            let tally = if is_commit { &mut self.commits } else { &mut self.prepares };
            if tally.accepts_vote(sender, slot, ballot) {
                tally.store_vote(sender, slot, vote);
                if !is_commit {
                    self.note_prepare(slot, vote);
                }
            }
        }
    }

    #[inline(always)]
    fn store_commit(&mut self, sender: usize, slot: usize, ballot: Ballot, value: ValueView) {
        // A settled slot runs no ballot, so it must keep the `DECIDED`s that it waits for the readings of.
        let is_final = self.masks.settled.contains(slot) && self.commits.announced[sender].contains(slot);
        if self.commits.accepts_vote(sender, slot, ballot) && !is_final {
            let vote = Vote { ballot, value_id: self.intern_voted_value(slot, value) };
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
}
