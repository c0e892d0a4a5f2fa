//! Rules O, C and D for the usual slot, in which all votes name the complete local value of the current period.
//!
//! This is a representation, not a protocol: a vote is one bit, and the window's slots stay empty. Any other input or
//! an expired timer moves the votes into those slots, and the general rules continue. The swarm runs its schedules with
//! and without the fast path, and requires the same messages at the same times. See `journal/fast-path.md`.

use super::Replica;
use crate::readings::SentObservation;
use crate::suspicion::Evidence;
use crate::unanimous::UnanimousVotes;
use crate::{Effects, LocalFrames, Slot};
use quorumloop_wire::{Body, Input, Message, Period, ShortValue, SlotIndex, Value};

/// Where the open slot's value came from.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum ValueOrigin {
    #[default]
    None,
    /// A peer's short observation, which arrived before the frames. Only the short value is known.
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
    origin: ValueOrigin,
    /// The observation has not been scheduled as a candidate.
    has_new_observation: bool,
    /// A peer's observation in the open slot carried the readings.
    has_peer_readings: bool,
    open_votes: UnanimousVotes,
    /// Present if the last slot was decided here. Its value and readings are the log's newest entry.
    decided_votes: Option<UnanimousVotes>,
    /// The period of the slot before that one.
    previous_period: Period,
    /// Valid if `origin` is [`ValueOrigin::Peer`].
    short_value: ShortValue,
    value: Value,
    /// By slot index modulo 2: the value of [`UnanimousVotes::other_committer`].
    other_values: [Value; 2],
}

impl FastPath {
    /// Forgets every vote.
    pub fn clear(&mut self) {
        (self.is_active, self.origin, self.has_new_observation) = (false, ValueOrigin::None, false);
        (self.open_votes, self.decided_votes, self.has_peer_readings) = Default::default();
    }

    /// Call after storing a frame. As [`Slot::expand_local_values`].
    #[inline]
    pub fn expand_short_value(&mut self, local_frames: &LocalFrames) {
        if self.origin == ValueOrigin::Peer
            && let Some(value) = local_frames.expand_value(&self.short_value)
        {
            (self.origin, self.value) = (ValueOrigin::Local, *value);
        }
    }

    /// Returns the observation once, for the executor.
    #[inline]
    pub fn take_candidate(&mut self) -> Option<&Value> {
        std::mem::take(&mut self.has_new_observation).then_some(&self.value)
    }

    #[inline]
    pub fn has_observed(&self, index: usize) -> bool {
        self.open_votes.observers.contains(index)
    }

    /// The open slot's value, if replica `index` has committed it.
    #[inline]
    pub fn find_commit(&self, index: usize) -> Option<&Value> {
        self.open_votes.committers.contains(index).then_some(&self.value)
    }

    /// Returns the evidence of the last decided slot, if it was decided in the fast path.
    #[inline]
    pub fn collect_evidence(&self) -> Option<Evidence> {
        self.decided_votes.map(|votes| votes.collect_evidence())
    }

    /// The period whose local frames are the open slot's readings.
    #[inline]
    pub fn find_readings_period(&self) -> Option<Period> {
        (self.origin == ValueOrigin::Local).then_some(self.value.period)
    }
}

impl Replica {
    /// Runs every slot through the general rules, which takes more time and changes nothing else. For verification.
    pub fn disable_fast_path(&mut self) {
        self.leave_fast_path();
        self.fast_path.is_disabled = true;
    }

    /// True if the last slot was decided in the fast path and the open one is there too. Otherwise a period takes
    /// several times the CPU time.
    #[inline]
    pub fn is_in_fast_path(&self) -> bool {
        self.fast_path.is_active && self.fast_path.decided_votes.is_some()
    }

    /// Loads the buffers that the next period will use. Most were last used 3, 8 or 64 periods ago.
    #[inline]
    pub fn prefetch_next_period(&self) {
        let (local, entry) =
            (self.local_frames.get_local_value(self.window.head_period + 1), self.log.get_next_entry());
        std::hint::black_box((local.value, entry.value, entry.milestones));
        local.input.prefetch_readings();
        entry.input.prefetch_readings();
        // The wake time after the next decision depends on the frames of the period after it.
        std::hint::black_box(self.local_frames.is_complete(self.window.head_period + 2));
        self.executor.prefetch_states();
    }

    /// Call when no rule is enabled.
    pub(super) fn enter_fast_path(&mut self) {
        // A late frame could still expand a short observation of the last decided slot.
        let has_pending_votes =
            self.window.previous.as_ref().is_some_and(|slot| !slot.pending_votes.observers.is_empty());
        self.fast_path.is_active = !self.fast_path.is_disabled
            && self.is_voting()
            && self.window.slots.len() == 1
            && self.is_window_idle()
            && !has_pending_votes;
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
                slot.restore_votes(votes, value, &input, get_other_value(head_slot));
                slot.votes.tallies.decision = slot.votes.tallies.decided;
            });
        }
        window.open_slot(0);
        let (slot, votes) = (&mut window.slots[0], fast_path.open_votes);
        match fast_path.origin {
            ValueOrigin::None => {}
            ValueOrigin::Peer => {
                let mut store = |sender, body| slot.store_message(sender, &body, &mut window.recovery_pool);
                votes.observers.iter().for_each(|sender| store(sender, Body::ShortObservation(fast_path.short_value)));
                votes.committers.iter().for_each(|sender| store(sender, Body::ShortCommit));
            }
            ValueOrigin::Local => {
                // A slot holds the readings only if a peer sent them or this replica observed them.
                let has_readings = fast_path.has_peer_readings || votes.observers.contains(self.index);
                let input =
                    if has_readings { local_frames.get_input(fast_path.value.period) } else { Input::default() };
                slot.restore_votes(votes, &fast_path.value, &input, get_other_value(head_slot + 1));
            }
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
            Body::ShortCommit => true,
            Body::ShortObservation(short_value) if is_decided => {
                self.local_frames.expand_value(short_value) == Some(&self.log.get_newest_entry().value)
            }
            Body::ShortObservation(short_value) => self.match_short_value(short_value),
            Body::Prepare(0, value) | Body::Commit(0, value) if is_decided => {
                *value == self.log.get_newest_entry().value
            }
            Body::Observation(input) if is_decided => *input == self.log.get_newest_entry().input.get_input(),
            Body::Prepare(0, value) | Body::Commit(0, value) if self.select_local_value() => {
                *value == self.fast_path.value
            }
            Body::Observation(input) if self.select_local_value() => {
                let is_match = *input == self.local_frames.get_input(self.fast_path.value.period);
                self.fast_path.has_peer_readings |= is_match;
                is_match
            }
            _ => return false,
        };
        let FastPath { open_votes, decided_votes, other_values, .. } = &mut self.fast_path;
        let votes = decided_votes.as_mut().filter(|_| is_decided).unwrap_or(open_votes);
        let stored_other_value = &mut other_values[message.slot as usize % 2];
        let is_stored = match &message.body {
            Body::Commit(_, value) => votes.store_commit(sender, (!is_match).then_some(value), stored_other_value),
            Body::ShortCommit => {
                votes.observers.contains(sender) && votes.store_commit(sender, None, stored_other_value)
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

    /// Returns true if `short_value` names the open slot's value, or if the slot had none and now takes it.
    #[inline(always)]
    fn match_short_value(&mut self, short_value: &ShortValue) -> bool {
        if self.select_local_value() {
            return self.local_frames.get_local_value(self.fast_path.value.period).get_short_value() == short_value;
        }
        // No rule can use it before the local frames are complete or their cutoff has passed.
        let is_current = short_value.period == self.period && self.period > self.window.head_period;
        if self.fast_path.origin == ValueOrigin::None && is_current {
            (self.fast_path.origin, self.fast_path.short_value) = (ValueOrigin::Peer, *short_value);
        }
        self.fast_path.origin == ValueOrigin::Peer && self.fast_path.short_value == *short_value
    }

    /// Returns true if the open slot's value is, or now becomes, the complete local one.
    #[inline(always)]
    fn select_local_value(&mut self) -> bool {
        let fast_path = &mut self.fast_path;
        if fast_path.origin == ValueOrigin::None
            && self.period > self.window.head_period
            && let Some(local) = self.local_frames.find_complete_value(self.period)
        {
            (fast_path.origin, fast_path.value) = (ValueOrigin::Local, local.value);
        }
        fast_path.origin == ValueOrigin::Local
    }

    /// Applies the rules in the general order. May leave the fast path, with rules still enabled.
    #[inline]
    pub(super) fn apply_fast_rules(&mut self, effects: &mut impl Effects) {
        loop {
            let has_value = self.fast_path.has_observed(self.index) || self.is_observation_due();
            if !self.fast_path.is_active {
                return;
            }
            if has_value && self.fast_path.open_votes.committers.has_quorum() {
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
        let (timing, period) = (self.settings.timing, self.period);
        if self.fast_path.origin == ValueOrigin::None && period <= self.window.head_period {
            return false;
        }
        let is_current = match self.fast_path.origin {
            ValueOrigin::None => true,
            ValueOrigin::Peer => self.fast_path.short_value.period == period,
            ValueOrigin::Local => self.fast_path.value.period == period,
        };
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

    /// A replica that is late decides on its peers' votes alone, and must still send its own.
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
        &'a self,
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
            let find_short_value = || self.sends_short_votes.then(|| self.local_frames.shorten_value(value))?;
            let recipients = self.readings_policy.get_recipients();
            let is_late = self.settings.timing.is_observation_late(value.period, self.clock.now);
            votes.sent_observation = SentObservation::send_observation(
                peers,
                recipients,
                value,
                is_late,
                find_short_value,
                get_input,
                &mut send,
            );
        }
        if votes.is_commit_due(self.index) {
            votes.committers = votes.committers.add_replica(self.index);
            send(peers, if votes.sent_observation.is_short { Body::ShortCommit } else { Body::Commit(0, *value) });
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
        self.update_evidence();
        let milestones = self.take_milestones();
        let Self { fast_path, window, log, local_frames, .. } = self;
        let period = fast_path.value.period;
        fast_path.decided_votes = Some(std::mem::take(&mut fast_path.open_votes));
        (fast_path.origin, fast_path.has_new_observation, fast_path.has_peer_readings) =
            (ValueOrigin::None, false, false);
        fast_path.previous_period = window.head_period;
        window.skip_slot(period);
        log.push_entry(&fast_path.value, true, milestones).copy_from(&local_frames.get_local_value(period).input);
        self.note_decision(period);
    }
}
