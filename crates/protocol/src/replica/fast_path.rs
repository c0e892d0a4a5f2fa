//! Rules O, C and D for the usual slot, in which all votes name the complete local value of the current period.
//!
//! This is a representation, not a protocol: a vote is one bit, and the window's slots stay empty. Any other input or
//! an expired timer moves the votes into those slots, and the general rules continue. The swarm runs its schedules with
//! and without the fast path, and requires the same messages at the same times. See `journal/fast-path.md`.

use super::Replica;
use crate::unanimous::UnanimousVotes;
use crate::{Effects, Slot};
use quorumloop_wire::{Body, Input, Message, Period, ReplicaSet, SlotIndex, Value};

/// Where the open slot's value came from.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Origin {
    #[default]
    None,
    /// A peer's vote, which arrived before the frames.
    Peer,
    /// The local frames, which are therefore its readings.
    Local,
}

#[derive(Clone, Default)]
#[repr(C)]
pub struct FastPath {
    /// The replica is voting, and the open slot's votes are here.
    pub is_active: bool,
    is_disabled: bool,
    origin: Origin,
    /// The observation has not been scheduled as a candidate.
    has_new_observation: bool,
    open_votes: UnanimousVotes,
    /// Present if the last slot was decided here. Its value and readings are the log's newest entry.
    decided_votes: Option<UnanimousVotes>,
    /// The period of the slot before that one.
    previous_period: Period,
    value: Value,
    /// By slot index modulo 2: the value of [`UnanimousVotes::other_committer`].
    other_values: [Value; 2],
}

impl FastPath {
    /// Forgets every vote.
    pub fn clear(&mut self) {
        (self.is_active, self.origin, self.has_new_observation) = (false, Origin::None, false);
        (self.open_votes, self.decided_votes) = Default::default();
    }

    /// Returns the observation once, for the executor.
    #[inline]
    pub fn take_candidate(&mut self) -> Option<&Value> {
        std::mem::take(&mut self.has_new_observation).then_some(&self.value)
    }

    /// The open slot's value, if replica `index` has committed it.
    #[inline]
    pub fn find_commit(&self, index: usize) -> Option<&Value> {
        self.open_votes.committers.contains(index).then_some(&self.value)
    }

    /// The peers that the last decided slot proves faulty.
    #[inline]
    pub fn find_faulty_replicas(&self) -> ReplicaSet {
        self.decided_votes.map_or(ReplicaSet::EMPTY, |votes| votes.find_faulty_replicas())
    }

    /// The period whose local frames are the open slot's readings.
    #[inline]
    pub fn find_readings_period(&self) -> Option<Period> {
        (self.origin == Origin::Local).then_some(self.value.period)
    }
}

impl Replica {
    /// Runs every slot through the general rules, which takes more time and changes nothing else. For verification.
    pub fn disable_fast_path(&mut self) {
        self.leave_fast_path();
        self.fast_path.is_disabled = true;
    }

    /// Call when no rule is enabled.
    pub(super) fn enter_fast_path(&mut self) {
        self.fast_path.is_active =
            !self.fast_path.is_disabled && self.is_voting() && self.window.slots.len() == 1 && self.is_window_idle();
    }

    #[inline]
    pub(super) fn leave_fast_path(&mut self) {
        if self.fast_path.is_active {
            self.restore_slots();
        }
    }

    #[cold]
    fn restore_slots(&mut self) {
        let Self { fast_path, window, log, local_frames, .. } = self;
        let head_slot = window.head.slot;
        let get_other_value = |slot: SlotIndex| &fast_path.other_values[slot as usize % 2];
        if let Some(votes) = fast_path.decided_votes {
            let (value, input) = (&log.get_newest_entry().value, log.get_newest_entry().input.get_input());
            window.restore_previous_slot(fast_path.previous_period, |slot: &mut Slot| {
                slot.restore_votes(votes, value, Some(&input), get_other_value(head_slot));
                slot.votes.tallies.decision = slot.votes.tallies.decided;
            });
        }
        window.open_slot(0);
        if fast_path.origin != Origin::None {
            let input = fast_path.find_readings_period().map(|period| local_frames.get_input(period));
            let other_value = get_other_value(head_slot + 1);
            window.slots[0].restore_votes(fast_path.open_votes, &fast_path.value, input.as_ref(), other_value);
        }
        fast_path.clear();
        self.needs_agreement = true;
    }

    /// Returns false if only a [`Slot`] can store `message`.
    #[inline(always)]
    pub(super) fn store_unanimous_vote(&mut self, sender: usize, message: &Message) -> bool {
        let is_open = message.slot == self.window.head.slot + 1;
        let is_decided = message.slot == self.window.head.slot && self.fast_path.decided_votes.is_some();
        if message.epoch != self.window.head.epoch || !(is_open || is_decided) {
            return false;
        }
        let is_match = match &message.body {
            Body::Prepare(0, value) | Body::Commit(0, value) if is_decided => {
                *value == self.log.get_newest_entry().value
            }
            Body::Prepare(0, value) | Body::Commit(0, value) if self.select_value(value) => {
                *value == self.fast_path.value
            }
            Body::Observation(input) if is_decided => *input == self.log.get_newest_entry().input.get_input(),
            Body::Observation(input) if self.select_local_value() => {
                *input == self.local_frames.get_input(self.fast_path.value.period)
            }
            _ => return false,
        };
        let FastPath { open_votes, decided_votes, other_values, .. } = &mut self.fast_path;
        let votes = decided_votes.as_mut().filter(|_| is_decided).unwrap_or(open_votes);
        let is_stored = match &message.body {
            Body::Commit(_, value) => {
                votes.store_commit(sender, (!is_match).then_some(value), &mut other_values[message.slot as usize % 2])
            }
            _ if is_match => {
                votes.observers = votes.observers.add_replica(sender);
                true
            }
            _ => false,
        };
        self.needs_agreement |= !votes.observers.contains(self.index)
            || votes.is_commit_due(self.index)
            || (is_open && votes.committers.has_quorum());
        is_stored
    }

    /// Gives the open slot a value if it has none: the local one, or else `peer_value`. Returns false if neither fits.
    #[inline(always)]
    fn select_value(&mut self, peer_value: &Value) -> bool {
        if self.fast_path.origin != Origin::None || self.select_local_value() {
            return true;
        }
        // No rule can use such a value before the local frames are complete or their cutoff has passed.
        let is_complete = peer_value.period == self.period
            && self.period > self.window.head_period
            && self.settings.frame_layout.is_complete(peer_value);
        if is_complete {
            (self.fast_path.origin, self.fast_path.value) = (Origin::Peer, *peer_value);
        }
        is_complete
    }

    /// Returns true if the open slot's value is, or now becomes, the complete local one.
    #[inline]
    fn select_local_value(&mut self) -> bool {
        let fast_path = &mut self.fast_path;
        if fast_path.origin != Origin::Local
            && self.period > self.window.head_period
            && self.local_frames.is_complete(self.period)
        {
            let value = self.local_frames.get_local_value(self.period).value;
            if fast_path.origin == Origin::None || fast_path.value == value {
                (fast_path.origin, fast_path.value) = (Origin::Local, value);
            }
        }
        fast_path.origin == Origin::Local
    }

    /// Applies the rules in the general order. May leave the fast path, with rules still enabled.
    #[inline]
    pub(super) fn apply_fast_rules(&mut self, effects: &mut impl Effects) {
        loop {
            let has_value = self.fast_path.open_votes.observers.contains(self.index) || self.is_observation_due();
            if !self.fast_path.is_active {
                return;
            }
            if has_value && (self.fast_path.open_votes.committers.has_quorum() || self.is_unreplicated()) {
                self.decide_unanimous_value();
                continue;
            }
            self.vote_in_decided_slot(effects);
            if !has_value {
                return;
            }
            self.vote_in_open_slot(effects);
            if !self.fast_path.open_votes.committers.has_quorum() {
                return;
            }
        }
    }

    /// Rule O.4 for complete frames. Leaves the fast path if another part of rule O may be enabled.
    #[inline]
    fn is_observation_due(&mut self) -> bool {
        let (timing, period, has_value) = (self.settings.timing, self.period, self.fast_path.origin != Origin::None);
        if !has_value && period <= self.window.head_period {
            return false;
        }
        let is_current = !has_value || self.fast_path.value.period == period;
        if is_current && !self.local_frames.is_complete(period) && self.clock.now < timing.get_hop_time(period, 1) {
            return false;
        }
        let is_due = is_current
            && self.can_propose()
            && timing.is_proposal_timely(period, self.clock.now)
            && self.select_local_value();
        if !is_due {
            self.leave_fast_path();
        }
        is_due
    }

    #[inline]
    fn vote_in_open_slot(&mut self, effects: &mut impl Effects) {
        let (before, value) = (self.fast_path.open_votes, &self.fast_path.value);
        let get_input = || self.local_frames.get_input(value.period);
        let after = self.send_due_votes(before, self.window.head.slot + 1, value, get_input, effects);
        self.fast_path.open_votes = after;
        if after.observers != before.observers {
            (self.milestones.observed_at, self.fast_path.has_new_observation) = (self.clock.now, true);
            self.retransmission.note_vote(self.clock);
        }
        if after.committers != before.committers {
            self.milestones.committed_at = self.clock.now;
            self.retransmission.note_vote(self.clock);
        }
    }

    /// A replica that is late decides on its peers' votes alone, and still owes them its own.
    #[inline(always)]
    fn vote_in_decided_slot(&mut self, effects: &mut impl Effects) {
        if let Some(votes) = self.fast_path.decided_votes.filter(|votes| !votes.committers.contains(self.index)) {
            let entry = self.log.get_newest_entry();
            let votes =
                self.send_due_votes(votes, self.window.head.slot, &entry.value, || entry.input.get_input(), effects);
            self.fast_path.decided_votes = Some(votes);
        }
    }

    /// Rules O and C. Returns `votes` with this replica's new ones.
    #[inline]
    fn send_due_votes<'a>(
        &self,
        mut votes: UnanimousVotes,
        slot: SlotIndex,
        value: &Value,
        get_input: impl FnOnce() -> Input<'a>,
        effects: &mut impl Effects,
    ) -> UnanimousVotes {
        let peers = self.get_peers();
        let mut send = |recipients, body: Body| effects.send_message(recipients, &self.create_message(slot, body));
        if !votes.observers.contains(self.index) {
            votes.observers = votes.observers.add_replica(self.index);
            votes.digest_recipients = peers.remove_replicas(self.readings_policy.get_recipients());
            crate::readings::send_observation(peers, votes.digest_recipients, value, get_input, &mut send);
        }
        if votes.is_commit_due(self.index) {
            votes.committers = votes.committers.add_replica(self.index);
            send(peers, Body::Commit(0, *value));
        }
        votes
    }

    /// Repeats this replica's votes in `slot`, the last decided or the open one, if they are in the fast path.
    pub(super) fn resend_unanimous_votes(&self, slot: SlotIndex, send: &mut impl FnMut(Body)) {
        let (FastPath { open_votes, decided_votes, value, .. }, entry) = (&self.fast_path, self.log.get_newest_entry());
        let (votes, value, input) = if slot == self.window.head.slot {
            (decided_votes.unwrap_or_default(), &entry.value, entry.input.get_input())
        } else {
            (*open_votes, value, self.local_frames.get_input(value.period))
        };
        if votes.observers.contains(self.index) {
            send(Body::Observation(input));
        }
        if votes.committers.contains(self.index) {
            send(Body::Commit(0, *value));
        }
    }

    /// Rule D.
    #[inline]
    fn decide_unanimous_value(&mut self) {
        let (has_votes, milestones) = (!self.is_unreplicated(), self.take_milestones());
        let Self { fast_path, window, log, local_frames, .. } = self;
        let period = fast_path.value.period;
        fast_path.decided_votes = Some(std::mem::take(&mut fast_path.open_votes)).filter(|_| has_votes);
        (fast_path.origin, fast_path.has_new_observation) = (Origin::None, false);
        fast_path.previous_period = window.head_period;
        window.skip_slot(period);
        log.push_entry(&fast_path.value, true, milestones).copy_from(&local_frames.get_local_value(period).input);
        self.note_decision(period);
    }
}
