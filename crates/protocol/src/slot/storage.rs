//! Stores a slot's votes and readings, within a fixed size whatever a peer sends.

use super::Slot;
use crate::recovery::RecoveryPool;
use crate::unanimous::UnanimousVotes;
use crate::votes::{Tallies, ValueId};
use quorumloop_wire::{Body, Digest, Field, History, Input, Value};

impl Slot {
    /// Stores a vote whose frames fit the layout. Recovery messages are dropped if `pool` is empty.
    #[inline]
    pub fn store_message(&mut self, sender: usize, body: &Body, pool: &mut RecoveryPool) {
        self.is_empty = false;
        match body {
            Body::Observation(input) if self.votes.tallies.observations[sender].is_none() => {
                let id = self.votes.intern_value(&self.frames.store_input(input));
                self.store_observation(sender, id);
            }
            Body::Prepare(0, value) if self.votes.tallies.observations[sender].is_none() => {
                let id = self.votes.intern_value(value);
                self.store_observation(sender, id);
            }
            Body::Prepare(0, _) => {}
            Body::ShortObservation(value) => self.store_short_observation(sender, value),
            Body::ShortCommit => self.store_short_commit(sender),
            Body::Commit(ballot, value) if self.votes.accepts_commit(sender, *ballot) => {
                let id = self.votes.intern_value(value);
                self.votes.store_commit(sender, *ballot, id);
            }
            Body::Decided(value) => self.store_decision(sender, value),
            Body::Logged(input) if self.votes.tallies.decisions[sender].is_none() => {
                let value = self.frames.store_input(input);
                self.store_decision(sender, &value);
            }
            Body::Logged(input) => {
                self.store_decision(sender, &input.compute_value());
                self.store_needed_frames(input);
            }
            Body::Observation(input) | Body::Readings(input) => self.store_needed_frames(input),
            Body::Contested => self.is_contested = true,
            Body::Prepare(..) | Body::Status(..) | Body::Relay { .. } => {
                self.is_contested |= matches!(body, Body::Status(..));
                self.has_new_prepare |= matches!(body, Body::Prepare(..));
                if let Some(recovery) = pool.attach_recovery(&mut self.recovery) {
                    recovery.store_message(sender, body);
                }
            }
            Body::Commit(..) | Body::Fetch(_) | Body::Checkpoint(_) | Body::Report(_) => {}
        }
    }

    /// Drops what the peers of replica `index` have sent, as if it had been lost, except their votes for its decision. The
    /// readings of `candidates` stay.
    #[cold]
    pub(crate) fn forget_peer_votes<'a>(&mut self, index: usize, candidates: impl Iterator<Item = &'a Value> + Clone) {
        self.votes.forget_peer_votes(index);
        self.pending_votes.clear();
        self.recovery.iter_mut().for_each(|recovery| recovery.forget_peer_votes(index));
        let History { observation, commit, prepared } = self.get_history(index);
        let chosen = self.recovery.as_ref().and_then(|recovery| recovery.chosen);
        let needed = [
            Some(observation),
            commit.map(|(_, value)| value),
            self.find_decision().copied(),
            chosen,
            self.carried_value,
        ];
        self.frames.retain_frames(|source, &content| {
            needed.iter().flatten().any(|value| value.frames[source] == content)
                || candidates.clone().any(|value| value.frames[source] == content)
                || prepared.find_ballot(&Field { index: 1 + source as u8, content }).is_some()
        });
    }

    /// False if `body`, which has just been stored in a slot that was already contested, cannot have enabled a rule of
    /// replica `index`. Of the 3 messages of a round, usually only one does.
    #[inline]
    pub(crate) fn may_enable_rule(&self, index: usize, body: &Body) -> bool {
        let Tallies { decided, decision, .. } = &self.votes.tallies;
        match body {
            Body::Contested => false,
            Body::Commit(..) => decided.is_some() && decision.is_none(),
            Body::Decided(_) => decision.is_none() || self.is_settled(index),
            Body::Prepare(1.., _) => self.votes.accepts_commit(index, self.get_ballot()),
            Body::Status(..) | Body::Relay { .. } => {
                self.recovery.as_ref().is_some_and(|recovery| recovery.may_enable_rule(body))
            }
            _ => true,
        }
    }

    /// Fills an empty slot with votes that the fast path held. `input` has the readings of `value`, or none.
    pub(crate) fn restore_votes(&mut self, votes: UnanimousVotes, value: &Value, input: &Input, other_value: &Value) {
        self.frames.store_hashed_input(value, input);
        let id = self.votes.intern_value(value);
        votes.observers.iter().for_each(|sender| self.store_observation(sender, id));
        votes.committers.iter().for_each(|sender| self.votes.store_commit(sender, 0, id));
        for sender in votes.other_committer.iter() {
            let other_id = self.votes.intern_value(other_value);
            self.votes.store_commit(sender, 0, other_id);
        }
        (self.sent_observation, self.is_empty) = (votes.sent_observation, false);
    }

    #[inline]
    pub(crate) fn store_observation(&mut self, sender: usize, id: ValueId) {
        self.votes.store_observation(sender, id);
        if self.pending_votes.take_votes(sender) {
            self.store_short_commit(sender);
        }
        self.is_contested |= self.votes.tallies.has_conflict;
        (self.has_new_prepare, self.is_empty) = (true, false);
    }

    #[inline]
    fn store_decision(&mut self, sender: usize, value: &Value) {
        let id = self.votes.intern_value(value);
        self.votes.store_decision(sender, id);
        self.is_contested |= self.votes.tallies.has_conflict;
    }

    /// Keeps only frames that a stored observation or `DECIDED`, a commit quorum, this replica's next prepare or
    /// its carried value names, so that a peer cannot fill the table.
    fn store_needed_frames(&mut self, input: &Input) {
        let Tallies { observations, decisions, decided, .. } = self.votes.tallies;
        let chosen = self.recovery.as_ref().and_then(|recovery| recovery.chosen.as_ref());
        let needed = observations
            .into_iter()
            .chain(decisions)
            .chain([decided])
            .filter_map(|id| self.votes.find_value(id))
            .chain(chosen)
            .chain(&self.carried_value);
        for (source, readings) in input.frames.iter().enumerate().filter(|(_, readings)| !readings.is_empty()) {
            if self.frames.get_frames(source).any(|frame| (frame.0, frame.2) == (input.period, *readings)) {
                continue;
            }
            let digest = Digest::compute_for_frame(input.period, source, readings);
            if needed.clone().any(|value| value.frames[source] == digest) {
                self.frames.store_frame(input.period, source, readings);
            }
        }
    }
}
