//! Agreement on one slot: stored votes and the rules of ballot 0 (D, K, O, C).

use crate::frames::FrameTable;
use crate::readings::SentObservation;
use crate::recovery::{Recovery, RecoveryPool};
use crate::short_votes::PendingVotes;
use crate::unanimous::UnanimousVotes;
use crate::votes::{Tallies, ValueId, Votes};
use crate::{FRAME_PERIODS, FrameLayout, LocalFrames, Timing};
use quorumloop_wire::{Ballot, Body, Digest, Input, Period, REPLICA_COUNT, ReplicaSet, Time, Value};

/// The state of the replica that a slot's rules read.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    pub timing: Timing,
    /// This replica's index.
    pub index: usize,
    pub now: Time,
    /// The period that contains `now`.
    pub period: Period,
    pub fence: Period,
    pub voters: ReplicaSet,
    /// Peers that have just been caught lying.
    pub suspects: ReplicaSet,
    /// The peers that get the observation with its readings.
    pub readings_recipients: ReplicaSet,
    pub sends_short_votes: bool,
    /// See [`Replica::set_retries`](crate::Replica::set_retries).
    pub may_retry: bool,
    /// `voters` is exactly 2 peers, and both report the same set.
    pub is_degraded: bool,
    /// False while execution lags.
    pub can_propose: bool,
    pub local_frames: &'a LocalFrames,
}

impl Context<'_> {
    #[inline]
    pub(crate) fn get_peers(&self) -> ReplicaSet {
        ReplicaSet::ALL.remove_replica(self.index)
    }

    /// Returns the local value of `period`, which is not in the future, once it is complete or its cutoff has passed.
    #[inline]
    pub(crate) fn find_ready_input(&self, period: Period) -> Option<Input<'_>> {
        let is_ready = self.local_frames.is_complete(period) || self.now >= self.timing.get_hop_time(period, 1);
        (is_ready && self.period - period < FRAME_PERIODS).then(|| self.local_frames.get_input(period))
    }
}

/// The fields are in order of use, so that an uncontested slot touches few cache lines.
#[derive(Clone, Debug)]
#[repr(C)]
pub struct Slot {
    /// The period of the slot before this one. Meaningful once the slot is open.
    pub(crate) previous_period: Period,
    earliest_period: Period,
    /// Attached on first use, because it is large and rarely needed.
    pub(crate) recovery: Option<Box<Recovery>>,
    pub(crate) is_contested: bool,
    has_sent_contested: bool,
    /// A prepare was stored since the candidates were last selected.
    pub(crate) has_new_prepare: bool,
    is_empty: bool,
    pub(crate) sent_observation: SentObservation,
    pub(crate) pending_votes: PendingVotes,
    pub(crate) votes: Votes,
    pub(crate) frames: FrameTable,
}

impl Slot {
    pub fn new(layout: FrameLayout) -> Self {
        Self {
            previous_period: 0,
            earliest_period: 0,
            recovery: None,
            is_contested: false,
            has_sent_contested: false,
            has_new_prepare: false,
            is_empty: true,
            sent_observation: SentObservation::default(),
            pending_votes: PendingVotes::default(),
            votes: Votes::default(),
            frames: FrameTable::new(layout),
        }
    }

    #[inline]
    pub(crate) fn clear(&mut self, pool: &mut RecoveryPool) {
        (self.is_contested, self.has_sent_contested, self.has_new_prepare, self.is_empty) = (false, false, false, true);
        (self.votes.tallies, self.sent_observation) = Default::default();
        self.pending_votes.clear();
        pool.release_recovery(self.recovery.take());
        self.frames.clear();
    }

    /// Makes this the open slot. Skipping a period contests it, because peers that decided earlier may not skip.
    #[inline]
    pub fn open(&mut self, previous_period: Period, earliest_period: Period) {
        self.previous_period = previous_period;
        self.earliest_period = earliest_period.max(previous_period + 1);
        self.is_contested |= earliest_period > previous_period + 1;
    }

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
            Body::Commit(..) | Body::Fetch(_) | Body::Checkpoint(_) => {}
        }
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

    /// Keeps only frames that a stored observation or `DECIDED`, a commit quorum or this replica's next prepare names,
    /// so that a peer cannot fill the table.
    fn store_needed_frames(&mut self, input: &Input) {
        let Tallies { observations, decisions, decided, .. } = self.votes.tallies;
        let chosen = self.recovery.as_ref().and_then(|recovery| recovery.chosen.as_ref());
        let needed = observations
            .into_iter()
            .chain(decisions)
            .chain([decided])
            .filter_map(|id| self.votes.find_value(id))
            .chain(chosen);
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

    /// Rule D. Returns true once a value is decided and its readings are here.
    #[inline]
    pub fn decide_value(&mut self, context: &Context) -> bool {
        let tallies = &self.votes.tallies;
        let find_single = || context.voters.iter().find_map(|voter| tallies.decisions[voter]);
        let decided = tallies.decided.or_else(|| self.is_degraded(context).then(find_single)?);
        self.votes.tallies.decision =
            decided.filter(|&id| self.frames.complete_value(self.votes.get_value(id), context.local_frames));
        self.votes.tallies.decision.is_some()
    }

    /// Decides the local value without votes, for the unreplicated baseline.
    pub(crate) fn decide_local_value(&mut self, context: &Context) -> bool {
        self.votes.tallies.decision = self.intern_proposal(context);
        self.votes.tallies.decision.is_some()
    }

    #[inline]
    pub fn find_decision(&self) -> Option<&Value> {
        self.votes.find_value(self.votes.tallies.decision)
    }

    #[inline]
    pub(crate) fn find_observation(&self, index: usize) -> Option<&Value> {
        self.votes.find_value(self.votes.tallies.observations[index])
    }

    /// The value that replica `index` committed in ballot 0, unless it has committed in a later one.
    #[inline]
    pub fn find_initial_commit(&self, index: usize) -> Option<&Value> {
        self.votes.find_commit(index).filter(|&(ballot, _)| ballot == 0).map(|(_, value)| value)
    }

    /// The replica may have voted in this slot before a restart.
    #[inline]
    pub(crate) fn is_fenced(&self, context: &Context) -> bool {
        self.previous_period < context.fence
    }

    #[inline]
    fn is_degraded(&self, context: &Context) -> bool {
        context.is_degraded && self.is_fenced(context)
    }

    /// Applies the first enabled rule after D, in the order K, O, C, S, R, V. Returns false if none is enabled.
    #[inline]
    pub fn apply_next_rule(
        &mut self,
        context: &Context,
        pool: &mut RecoveryPool,
        send: &mut impl FnMut(ReplicaSet, Body),
    ) -> bool {
        let (is_fenced, is_degraded) = (self.is_fenced(context), self.is_degraded(context));
        self.is_contested |= is_degraded;
        if self.announce_contest(context, send) {
            return true;
        }
        if is_fenced && !is_degraded {
            return false;
        }
        if !is_fenced && self.votes.tallies.observations[context.index].is_none() {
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
        self.sent_observation =
            SentObservation::send_observation(peers, recipients, value, find_short_value, || input, send);
        self.sent_observation.is_late = context.timing.is_observation_late(value.period, context.now);
        self.store_observation(context.index, id);
        true
    }

    /// The replicas whose observation differs from that of replica `index`.
    #[inline]
    pub(crate) fn find_differing_observers(&self, index: usize) -> ReplicaSet {
        let observations = self.votes.tallies.observations;
        let differs = |i: usize| observations[i].is_some() && observations[i] != observations[index];
        ReplicaSet::from_predicate(|i| differs(i) || self.pending_votes.differing_observers.contains(i))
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
            Some(recovery) if ballot > 0 => recovery.find_prepared_value(3).map(|value| self.votes.intern_value(value)),
            _ => self.votes.tallies.observed_by_quorum.filter(|_| !self.is_fenced(context)),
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

    /// The ballot of this replica's last `STATUS`, or 0.
    #[inline]
    pub(crate) fn get_ballot(&self) -> Ballot {
        self.recovery.as_ref().map_or(0, |recovery| recovery.ballot)
    }

    /// Two peers have announced the decision, so every correct replica can learn it without this one.
    #[inline]
    pub(crate) fn is_settled(&self, index: usize) -> bool {
        let [first, second, third] =
            [1, 2, 3].map(|offset| self.votes.tallies.decisions[(index + offset) % REPLICA_COUNT]);
        (first.is_some() && (first == second || first == third)) || (second.is_some() && second == third)
    }

    /// True if no timer can enable a rule of this decided slot.
    #[inline]
    pub(crate) fn is_finished(&self, index: usize) -> bool {
        self.find_observation(index).is_some() && (!self.is_contested || self.is_settled(index))
    }

    /// True if no message has been stored or is due.
    #[inline]
    pub(crate) fn is_unused(&self) -> bool {
        self.is_empty && !self.is_contested
    }

    /// Repeats this replica's votes, other than `DECIDED`.
    pub fn resend_votes(&self, index: usize, recipient: usize, send: &mut impl FnMut(Body)) {
        if let Some(input) = self.find_observation(index).and_then(|value| self.frames.find_input(value)) {
            send(Body::Observation(input));
        }
        if let Some((ballot, &value)) = self.votes.find_commit(index) {
            send(Body::Commit(ballot, value));
        }
        if self.has_sent_contested {
            send(Body::Contested);
        }
        if let Some(recovery) = &self.recovery {
            recovery.resend_votes(index, recipient, &self.frames, send);
        }
    }
}
