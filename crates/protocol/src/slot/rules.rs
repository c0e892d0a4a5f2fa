//! The order of a slot's rules, and those of ballot 0 (D, K, O, C).

use super::{Context, Slot};
use crate::readings::SentObservation;
use crate::recovery::RecoveryPool;
use crate::votes::{Tallies, ValueId};
use quorumloop_wire::{Body, QUORUM_SIZE, ReplicaSet};

impl Slot {
    /// Rule D. Returns true once a value is decided and its readings are here.
    #[inline]
    pub fn decide_value(&mut self, context: &Context) -> bool {
        let decided = self.votes.tallies.decided;
        self.votes.tallies.decision =
            decided.filter(|&id| self.frames.complete_value(self.votes.get_value(id), context.local_frames));
        self.votes.tallies.decision.is_some()
    }

    /// Applies the first enabled rule after D, in the order K, O, C, S, R, V. Returns false if none is enabled.
    #[inline]
    pub fn apply_next_rule(
        &mut self,
        context: &Context,
        pool: &mut RecoveryPool,
        send: &mut impl FnMut(ReplicaSet, Body),
    ) -> bool {
        if self.announce_contest(context, send) {
            return true;
        }
        if self.is_fenced(context) {
            return false;
        }
        if self.votes.tallies.observations[context.index].is_none() {
            return self.send_observation(context, send);
        }
        self.send_commit(context, send)
            || self.send_readings(context, send)
            || self.advance_recovery(context, pool, send)
    }

    /// Rule K.
    #[inline]
    fn announce_contest(&mut self, context: &Context, send: &mut impl FnMut(ReplicaSet, Body)) -> bool {
        if !self.is_contested {
            return false;
        }
        if !self.has_sent_contested {
            self.has_sent_contested = true;
            send(context.get_peers(), Body::Contested);
            return true;
        }
        let Some(id) = self.votes.tallies.decision.filter(|_| self.votes.tallies.decisions[context.index].is_none())
        else {
            return false;
        };
        self.votes.store_decision(context.index, id);
        send(context.get_peers(), Body::Decided(*self.votes.get_value(id)));
        true
    }

    /// Rule O.
    #[inline]
    fn send_observation(&mut self, context: &Context, send: &mut impl FnMut(ReplicaSet, Body)) -> bool {
        let id = match self.votes.tallies.decision {
            Some(id) => Some(id).filter(|&id| self.votes.get_value(id).period <= context.period),
            None => self.find_adoption(context).or_else(|| self.intern_proposal(context)),
        };
        let Some((id, input)) = id.and_then(|id| Some((id, self.frames.find_input(self.votes.get_value(id))?))) else {
            return false;
        };
        let (value, may_shorten) = (self.votes.get_value(id), context.sends_short_votes && !self.is_contested);
        let find_short_value = || may_shorten.then(|| context.local_frames.shorten_value(value))?;
        let (peers, recipients) = (context.get_peers(), context.readings_recipients);
        let is_late = context.timing.is_observation_late(value.period, context.now);
        self.sent_observation =
            SentObservation::send_observation(peers, recipients, value, is_late, find_short_value, || input, send);
        self.store_observation(context.index, id);
        true
    }

    /// Repeats the observation, with its readings, for each peer that turns out to have observed something else.
    ///
    /// Once ballot 0 is over, a peer without an observation gets them too. It lags, and if it had to `FETCH` the
    /// readings of each slot, it would always decide too late to observe in the next.
    #[inline]
    fn send_readings(&mut self, context: &Context, send: &mut impl FnMut(ReplicaSet, Body)) -> bool {
        if !self.is_contested || self.sent_observation.digest_recipients.is_empty() {
            return false;
        }
        let Tallies { observations, decision, .. } = &self.votes.tallies;
        let is_running = decision.is_none() && self.get_ballot() == 0;
        let differing_observers = self.find_differing_observers(context.index);
        let lacks_readings = |peer| differing_observers.contains(peer) || (!is_running && observations[peer].is_none());
        let digest_recipients = self.sent_observation.digest_recipients;
        let recipients = ReplicaSet::from_predicate(|peer| digest_recipients.contains(peer) && lacks_readings(peer));
        self.sent_observation.digest_recipients = digest_recipients.remove_replicas(recipients);
        let observation = self.find_observation(context.index).filter(|_| !recipients.is_empty());
        let input = observation.and_then(|value| self.frames.find_input(value));
        input.map(|input| send(recipients, Body::Observation(input))).is_some()
    }

    /// Rules O.2 and O.3. Only a value whose readings are here can be adopted.
    #[inline]
    fn find_adoption(&mut self, context: &Context) -> Option<ValueId> {
        let (votes, frames, allowed_periods) = (&self.votes, &mut self.frames, self.earliest_period..=context.period);
        let mut is_adoptable = |id: ValueId, must_be_local: bool| {
            let value = votes.get_value(id);
            allowed_periods.contains(&value.period)
                && frames.complete_value(value, context.local_frames)
                && (!must_be_local || context.find_ready_input(value.period) == frames.find_input(value))
        };
        let observed = votes.tallies.observations.into_iter().flatten();
        (votes.tallies.observed_twice.filter(|&id| is_adoptable(id, false)))
            .or_else(|| observed.filter(|&id| is_adoptable(id, true)).max_by_key(|&id| votes.get_value(id).period))
    }

    /// Rule O.4.
    #[inline]
    fn intern_proposal(&mut self, context: &Context) -> Option<ValueId> {
        let is_allowed = context.can_propose
            && context.period >= self.earliest_period
            && context.timing.is_proposal_timely(context.period, context.now);
        let input = is_allowed.then(|| context.find_ready_input(context.period))??;
        let value = context.local_frames.get_value(context.period);
        self.frames.store_hashed_input(&value, &input);
        Some(self.votes.intern_value(&value))
    }

    /// Rule C. Sending a `STATUS` promises not to commit in any earlier ballot.
    #[inline]
    fn send_commit(&mut self, context: &Context, send: &mut impl FnMut(ReplicaSet, Body)) -> bool {
        let ballot = self.get_ballot();
        if !self.votes.accepts_commit(context.index, ballot) {
            return false;
        }
        let id = match &self.recovery {
            Some(recovery) if ballot > 0 => {
                recovery.find_prepared_value(QUORUM_SIZE).map(|value| self.votes.intern_value(value))
            }
            _ => self.votes.tallies.observed_by_quorum,
        };
        let Some(id) = id else { return false };
        self.votes.store_commit(context.index, ballot, id);
        // Without a conflict, the ballot is 0 and the value is this replica's observation.
        let is_short = self.sent_observation.is_short && !self.is_contested;
        send(
            context.get_peers(),
            if is_short { Body::ShortCommit } else { Body::Commit(ballot, *self.votes.get_value(id)) },
        );
        true
    }

    /// Repeats this replica's votes, other than `DECIDED`.
    pub fn resend_votes(&self, index: usize, recipient: usize, send: &mut impl FnMut(Body)) {
        if self.has_sent_contested {
            send(Body::Contested);
        }
        // Two correct replicas have logged such a slot, and their `DECIDED`s suffice.
        if self.find_decision().is_some() && self.is_settled(index) {
            return;
        }
        if let Some(input) = self.find_observation(index).and_then(|value| self.frames.find_input(value)) {
            send(Body::Observation(input));
        }
        if let Some((ballot, &value)) = self.votes.find_commit(index) {
            send(Body::Commit(ballot, value));
        }
        if let Some(recovery) = &self.recovery {
            recovery.resend_votes(index, recipient, &self.frames, send);
        }
    }
}
