//! Agreement on one slot: stored votes and the rules of ballot 0 (D, K, O, C).

use crate::frames::FrameTable;
use crate::quorum::find_matching;
use crate::recovery::{Recovery, RecoveryPool, store_highest};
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
    /// `voters` is exactly 2 peers, and both report the same set.
    pub is_degraded: bool,
    /// False while execution lags, so that an overloaded loop skips periods instead of queueing them.
    pub can_propose: bool,
    pub local_frames: &'a LocalFrames,
}

impl Context<'_> {
    pub(crate) fn get_peers(&self) -> ReplicaSet {
        ReplicaSet::ALL.remove_replica(self.index)
    }

    /// Returns the local value of `period`, which is not in the future, once it is complete or its cutoff has passed.
    pub(crate) fn find_ready_input(&self, period: Period) -> Option<Input<'_>> {
        let is_ready = self.local_frames.is_complete(period) || self.now >= self.timing.get_hop_time(period, 1);
        (is_ready && self.period - period < FRAME_PERIODS).then(|| self.local_frames.get_input(period))
    }
}

/// Each array holds one message per replica, this one included.
#[derive(Clone, Debug)]
pub struct Slot {
    /// The period of the slot before this one. Meaningful once the slot is open.
    pub(crate) previous_period: Period,
    earliest_period: Period,
    pub(crate) is_contested: bool,
    has_sent_contested: bool,
    /// A prepare was stored since the candidates were last selected.
    pub(crate) has_new_prepare: bool,
    is_empty: bool,
    pub(crate) decision: Option<Value>,
    pub(crate) observations: [Option<Value>; REPLICA_COUNT],
    pub(crate) commits: [Option<(Ballot, Value)>; REPLICA_COUNT],
    pub(crate) decisions: [Option<Value>; REPLICA_COUNT],
    /// Attached on first use, because it is large and rarely needed.
    pub(crate) recovery: Option<Box<Recovery>>,
    pub(crate) frames: FrameTable,
}

impl Slot {
    pub fn new(layout: FrameLayout) -> Self {
        Self {
            previous_period: 0,
            earliest_period: 0,
            is_contested: false,
            has_sent_contested: false,
            has_new_prepare: false,
            is_empty: true,
            decision: None,
            observations: [None; _],
            commits: [None; _],
            decisions: [None; _],
            recovery: None,
            frames: FrameTable::new(layout),
        }
    }

    pub(crate) fn clear(&mut self, pool: &mut RecoveryPool) {
        (self.is_contested, self.has_sent_contested, self.has_new_prepare, self.is_empty) = (false, false, false, true);
        self.decision = None;
        self.observations.fill(None);
        self.commits.fill(None);
        self.decisions.fill(None);
        pool.release_recovery(self.recovery.take());
        self.frames.clear();
    }

    /// Makes this the open slot. Skipping a period contests it, because peers that decided earlier may not skip.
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
            Body::Observation(input) if self.observations[sender].is_none() => {
                let value = self.frames.store_input(input);
                self.store_observation(sender, value);
            }
            Body::Commit(ballot, value) => store_highest(&mut self.commits[sender], *ballot, value),
            Body::Decided(value) => self.store_decision(sender, *value),
            Body::Logged(input) if self.decisions[sender].is_none() => {
                let value = self.frames.store_input(input);
                self.store_decision(sender, value);
            }
            Body::Logged(input) => {
                self.store_decision(sender, input.compute_value());
                self.store_needed_frames(input);
            }
            Body::Readings(input) => self.store_needed_frames(input),
            Body::Contested => self.is_contested = true,
            Body::Prepare(..) | Body::Status(..) | Body::Relay { .. } => {
                self.is_contested |= matches!(body, Body::Status(..));
                self.has_new_prepare |= matches!(body, Body::Prepare(..));
                if let Some(recovery) = pool.attach_recovery(&mut self.recovery) {
                    recovery.store_message(sender, body);
                }
            }
            Body::Observation(_) | Body::Fetch(_) | Body::Checkpoint(_) => {}
        }
    }

    fn store_observation(&mut self, sender: usize, value: Value) {
        self.is_contested = self.is_contested || self.observations.iter().flatten().any(|stored| *stored != value);
        self.observations[sender] = Some(value);
        (self.has_new_prepare, self.is_empty) = (true, false);
    }

    /// Conflicting `DECIDED`s contest the slot. A false first message is never replaced, so if another replica is down,
    /// only a recovery ballot can bring the liar's true vote here after it has stopped lying.
    fn store_decision(&mut self, sender: usize, value: Value) {
        self.is_contested |= self.decisions.iter().flatten().any(|stored| *stored != value);
        self.decisions[sender].get_or_insert(value);
    }

    /// Keeps only frames that a stored `DECIDED`, a commit quorum or this replica's next prepare names, so that a
    /// peer cannot fill the table.
    fn store_needed_frames(&mut self, input: &Input) {
        let chosen = self.recovery.as_ref().and_then(|recovery| recovery.chosen);
        for (source, readings) in input.frames.iter().enumerate().filter(|(_, readings)| !readings.is_empty()) {
            let digest = Digest::compute_for_frame(input.period, source, readings);
            let mut needed = self.decisions.iter().flatten().chain(self.find_commit_quorum()).chain(&chosen);
            if needed.any(|value| value.frames[source] == digest) {
                self.frames.store_frame(input.period, source, readings);
            }
        }
    }

    /// A `DECIDED` counts as its sender's `COMMIT` in every ballot.
    fn find_commit_quorum(&self) -> Option<&Value> {
        let voters = (0..REPLICA_COUNT).filter(|&i| self.commits[i].is_some() || self.decisions[i].is_some());
        if voters.clone().count() < 3 {
            return None;
        }
        let has_quorum = |commit: &&(Ballot, Value)| {
            let has_voted =
                |&i: &usize| self.commits[i].as_ref() == Some(commit) || self.decisions[i].as_ref() == Some(&commit.1);
            voters.clone().filter(has_voted).count() >= 3
        };
        self.commits.iter().flatten().find(has_quorum).map(|(_, value)| value)
    }

    /// Rule D. Returns the value once it is decided and its readings are here.
    #[inline]
    pub fn decide_value(&mut self, context: &Context) -> Option<Value> {
        let trusted_voters = if self.is_degraded(context) { context.voters } else { ReplicaSet::EMPTY };
        let value = (self.find_commit_quorum())
            .or_else(|| find_matching(&self.decisions, 2))
            .or_else(|| trusted_voters.iter().find_map(|voter| self.decisions[voter].as_ref()))?;
        self.frames.find_input(value)?;
        self.decision = Some(*value);
        self.decision
    }

    /// Decides the local value without votes, for the unreplicated baseline.
    pub(crate) fn decide_local_value(&mut self, context: &Context) -> Option<Value> {
        let input = self.find_proposal(context)?;
        self.decision = Some(self.frames.store_input(&input));
        self.decision
    }

    /// The replica may have voted in this slot before a restart.
    pub(crate) fn is_fenced(&self, context: &Context) -> bool {
        self.previous_period < context.fence
    }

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
        if !is_fenced && self.observations[context.index].is_none() {
            return self.send_observation(context, send);
        }
        self.send_commit(context, send) || self.advance_recovery(context, pool, send)
    }

    /// Rule K.
    fn announce_contest(&mut self, context: &Context, send: &mut impl FnMut(ReplicaSet, Body)) -> bool {
        if !self.is_contested {
            return false;
        }
        if !self.has_sent_contested {
            self.has_sent_contested = true;
            send(context.get_peers(), Body::Contested);
            return true;
        }
        let Some(value) = self.decision.filter(|_| self.decisions[context.index].is_none()) else { return false };
        self.decisions[context.index] = Some(value);
        send(context.get_peers(), Body::Decided(value));
        true
    }

    /// Rule O.
    fn send_observation(&mut self, context: &Context, send: &mut impl FnMut(ReplicaSet, Body)) -> bool {
        let value = match self.decision {
            Some(value) => Some(value).filter(|value| value.period <= context.period),
            None => (self.find_adoption(context).copied())
                .or_else(|| self.find_proposal(context).map(|input| self.frames.store_input(&input))),
        };
        let Some((value, input)) = value.and_then(|value| Some((value, self.frames.find_input(&value)?))) else {
            return false;
        };
        send(context.get_peers(), Body::Observation(input));
        self.store_observation(context.index, value);
        true
    }

    /// Rules O.2 and O.3.
    fn find_adoption(&self, context: &Context) -> Option<&Value> {
        let is_allowed = |value: &&Value| (self.earliest_period..=context.period).contains(&value.period);
        let is_local = |value: &&Value| {
            context.find_ready_input(value.period).is_some_and(|input| self.frames.find_input(value) == Some(input))
        };
        (find_matching(&self.observations, 2).filter(is_allowed))
            .or_else(|| self.observations.iter().flatten().filter(is_allowed).filter(is_local).max())
    }

    /// Rule O.4. A proposal in the last Δ of a period could reach peers after they have proposed the next period.
    fn find_proposal<'a>(&self, context: &'a Context) -> Option<Input<'a>> {
        let is_allowed = context.can_propose
            && context.period >= self.earliest_period
            && context.now <= context.timing.get_hop_time(context.period + 1, -1);
        is_allowed.then(|| context.find_ready_input(context.period))?
    }

    /// Rule C. Sending a `STATUS` promises not to commit in any earlier ballot.
    fn send_commit(&mut self, context: &Context, send: &mut impl FnMut(ReplicaSet, Body)) -> bool {
        let ballot = self.get_ballot();
        if self.commits[context.index].as_ref().is_some_and(|commit| commit.0 == ballot) {
            return false;
        }
        let value = match &self.recovery {
            Some(recovery) if ballot > 0 => recovery.find_prepared_value(3),
            _ => find_matching(&self.observations, 3).filter(|_| !self.is_fenced(context)),
        };
        let Some(&value) = value else { return false };
        self.commits[context.index] = Some((ballot, value));
        send(context.get_peers(), Body::Commit(ballot, value));
        true
    }

    /// The ballot of this replica's last `STATUS`, or 0.
    pub(crate) fn get_ballot(&self) -> Ballot {
        self.recovery.as_ref().map_or(0, |recovery| recovery.ballot)
    }

    /// Two peers have announced the decision, so every correct replica can learn it without this one.
    pub(crate) fn is_settled(&self, index: usize) -> bool {
        let peer_decisions: [_; REPLICA_COUNT] =
            std::array::from_fn(|i| self.decisions[i].as_ref().filter(|_| i != index));
        find_matching(&peer_decisions, 2).is_some()
    }

    /// True if no timer can enable a rule of this decided slot.
    pub(crate) fn is_finished(&self, index: usize) -> bool {
        self.observations[index].is_some()
            && (!self.is_contested || (self.recovery.is_none() && self.is_settled(index)))
    }

    /// True if no message has been stored or is due.
    pub(crate) fn is_unused(&self) -> bool {
        self.is_empty && !self.is_contested
    }

    /// Repeats this replica's votes, other than `DECIDED`.
    pub fn resend_votes(&self, index: usize, recipient: usize, send: &mut impl FnMut(Body)) {
        if let Some(input) = self.observations[index].and_then(|value| self.frames.find_input(&value)) {
            send(Body::Observation(input));
        }
        if let Some((ballot, value)) = self.commits[index] {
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
