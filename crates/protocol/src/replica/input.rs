//! Validates and stores frames and messages. It applies no rule.

use super::Replica;
use crate::agreement::LocalRow;
use crate::{LoopSet, Rejection};
use quorumloop_wire::{Body, GroupHeader, LoopId, MessageGroup, MessageType, Period, Sample, SlotId, Time};

impl Replica {
    /// Returns the row for the frames of a loop in `period`.
    #[inline(always)]
    pub fn open_local_row(&mut self, loop_id: LoopId, period: Period) -> Result<LocalRow<'_>, Rejection> {
        self.needs_agreement = true;
        self.agreement.open_local_row(loop_id.wrapping_sub(self.first_loop_id) as usize, period)
    }

    pub fn store_frame(&mut self, frame: &Sample) -> Result<(), Rejection> {
        self.open_local_row(frame.loop_id, frame.period)?.store_frame(frame.source, frame.values)
    }

    /// True if the loop's local value of `period` has a frame of `source`.
    pub fn has_local_frame(&self, index: usize, period: Period, source: usize) -> bool {
        self.agreement.frames.get_local_row(index, period).sources >> source & 1 == 1
    }

    /// `sender` must be an authenticated peer. Returns the reason for the last message that was dropped, if any.
    pub fn store_messages(&mut self, sender: usize, group: &MessageGroup) -> Result<(), Rejection> {
        let GroupHeader { message_type, slot, ballot } = group.header;
        let first_index = self.find_index(group.first_loop_id)?;
        let is_in_shard = (first_index + group.mask.checked_ilog2().unwrap_or(0) as usize) < self.progress.len();
        // No correct replica is in a later slot or ballot, even if its clock is ahead. A vote for one would still be stored
        // when its sender is long repaired.
        let is_vote = !matches!(message_type, MessageType::Fetch | MessageType::Checkpoint | MessageType::Report);
        if !is_in_shard || (is_vote && ballot.max(slot.previous_period) > self.period + 1) {
            return Err(Rejection::OutOfRange);
        }
        if self.fetch_window.note_datagrams(!self.has_late_input) {
            self.fetch_check_at = Time::MIN;
        }
        let mut result = Ok(());
        if is_vote {
            if matches!(message_type, MessageType::Prepare | MessageType::Observed) {
                self.voted_at[sender] = self.clock.monotonic;
            }
            let early_mask = self.store_votes(sender, group, &mut result);
            if early_mask != 0 {
                self.deferred[sender].push_group(group, early_mask, self.period);
            }
        } else {
            let store = |bit, body| {
                result = self.store_other_message(sender, first_index + bit as usize, slot, &body).and(result)
            };
            group.decode_rows(store).map_err(|_| Rejection::Malformed)?;
        }
        result
    }

    /// Stores the messages of `group`. Returns the part of its mask that is too early.
    fn store_votes(&mut self, sender: usize, group: &MessageGroup, result: &mut Result<(), Rejection>) -> u64 {
        let GroupHeader { message_type, slot: id, ballot } = group.header;
        if matches!(message_type, MessageType::Status | MessageType::Relay | MessageType::Stable)
            && ballot > self.period
        {
            return group.mask;
        }
        let first_index = (group.first_loop_id - self.first_loop_id) as usize;
        let loops = LoopSet::from_mask(first_index, group.mask);
        let slots = self.agreement.find_slots(loops, id);
        if self.steady_peers.contains(sender) && matches!(message_type, MessageType::Prepare | MessageType::Observed) {
            self.note_steady_votes(sender, self.agreement.select_open_loops(slots));
        }
        let unknown_loops = loops - slots.to_loops();
        let early_loops = unknown_loops.select_members(|index| id > self.log.heads[index].get_open_slot_id());
        let leading_loops = early_loops.select_members(|index| !self.is_next_slot(index, id));
        self.fetch_window.note_later_votes(sender, leading_loops);
        if self.overload.is_active
            && !(self.agreement.select_open_loops(slots) & self.voting_loops).is_empty()
            && self.fetch_window.note_stalled_vote(sender)
        {
            self.fetch_check_at = Time::MIN;
        }
        if unknown_loops != early_loops {
            *result = Err(Rejection::OutOfRange);
        }
        *result = self.agreement.store_group(sender, slots, group).and(*result);
        self.needs_agreement = true;
        early_loops.get_mask(first_index)
    }

    /// True if `id` follows the loop's open slot, provided that this decides the next period or that of its observation. A peer
    /// in that slot has only one decision to send.
    fn is_next_slot(&self, index: usize, id: SlotId) -> bool {
        let (open_id, open_slot) = (self.log.heads[index].get_open_slot_id(), self.agreement.get_open_slot(index));
        id.epoch == open_id.epoch
            && (id.previous_period == open_id.previous_period + 1
                || self.agreement.find_observed_period(self.replica_index, open_slot) == Some(id.previous_period))
    }

    /// Stores the deferred messages of `loops` that `is_due` selects, if their slots are open now.
    pub(super) fn replay_deferred_messages(&mut self, loops: LoopSet, is_due: impl Fn(&GroupHeader) -> bool) {
        let first_loop_id = self.first_loop_id;
        let select_due = |header: &GroupHeader, loop_id: LoopId| {
            if is_due(header) { loops.get_mask((loop_id - first_loop_id) as usize) } else { 0 }
        };
        for peer in self.get_peers().iter() {
            if !self.deferred[peer].is_empty() {
                let mut deferred = std::mem::take(&mut self.deferred[peer]);
                deferred.replay_groups(select_due, |group| self.store_votes(peer, group, &mut Ok(())));
                self.deferred[peer] = deferred;
            }
        }
    }

    fn store_other_message(&mut self, sender: usize, index: usize, slot: SlotId, body: &Body) -> Result<(), Rejection> {
        let checkpoints = &mut self.recoveries[index].checkpoints;
        match body {
            Body::Fetch(request) => {
                checkpoints.vouchers.note_certified_id(sender, request.certified);
                if !request.stored_votes.observations.contains(sender)
                    && slot == self.log.heads[index].get_open_slot_id()
                {
                    self.overload.note_unobserved_peer(sender);
                }
                self.store_request(sender, index, slot, request);
            }
            Body::Checkpoint(part) => {
                self.fetch_window.note_certificate_part(sender, part.index);
                if part.id > checkpoints.certified.id {
                    self.transfers[sender].store_part(index, part, self.period)?
                }
            }
            Body::Report(report) => self.store_report(sender, index, slot, report),
            _ => {}
        }
        Ok(())
    }
}
