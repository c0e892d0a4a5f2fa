//! One replica of one control loop.

mod construction;
mod execution;
mod fast_path;
mod rejoin;

use crate::ballots::find_ballot_timer;
use crate::checkpoints::Checkpoints;
use crate::executor::Executor;
use crate::lateness::{Lateness, OBSERVATION_HOP_COUNT};
use crate::log::{Entry, Log};
use crate::membership::Membership;
use crate::readings::ReadingsPolicy;
use crate::retransmission::{Request, Retransmission};
use crate::suspicion::Suspicion;
use crate::transfer::Transfer;
use crate::window::Window;
use crate::{
    Clock, Context, Effects, ExecutionMode, FRAME_PERIODS, LocalFrames, Milestones, Rejection, RestartCause, Settings,
    Slot, Timing,
};
use fast_path::FastPath;
use quorumloop_wire::{
    Body, CheckpointId, Digest, Epoch, LoopId, Message, OutputStatement, Period, REPLICA_COUNT, ReplicaSet, SlotIndex,
    Time,
};
use std::ops::Range;

/// Setpoints that the replica vouches for.
#[derive(Clone, Copy, Debug)]
pub struct Output<'a> {
    pub epoch: Epoch,
    pub period: Period,
    /// The undecided slot, in an early vote.
    pub early_slot: Option<SlotIndex>,
    pub setpoints: &'a [f32],
}

impl Output<'_> {
    /// Appends the statement to sign.
    #[inline]
    pub fn encode(&self, loop_id: LoopId, bytes: &mut Vec<u8>) {
        OutputStatement::encode(loop_id, self.epoch, self.period, self.early_slot, self.setpoints, bytes);
    }
}

/// The state machine of one replica.
///
/// Call order: [`set_clock`](Self::set_clock); then the `store_*` methods and [`complete_step`](Self::complete_step)
/// for all pending input; then [`apply_rules`](Self::apply_rules). Repeat on new input and at
/// [`get_wake_time`](Self::get_wake_time). After `apply_rules`, the caller takes the work that is too slow to do under
/// a lock: steps to run, outputs and checkpoints to sign, certificates to verify and requests to answer.
#[derive(Clone)]
pub struct Replica {
    settings: Settings,
    loop_id: LoopId,
    index: usize,
    /// Shifts the periods in which checkpoints are taken.
    checkpoint_phase: Period,
    clock: Clock,
    period: Period,
    /// The times of `period`.
    interval: Range<Time>,
    /// The result of [`Self::get_wake_time`].
    wake_at: Time,
    highest_time: Time,
    fence: Period,
    membership: Membership,
    suspicion: Suspicion,
    lateness: Lateness,
    readings_policy: ReadingsPolicy,
    fast_path: FastPath,
    window: Window,
    milestones: Milestones,
    local_frames: LocalFrames,
    log: Log,
    executor: Executor,
    /// The executor's setpoints may be signed.
    has_output: bool,
    /// The open slot's early vote has been taken.
    has_voted_early: bool,
    retransmission: Retransmission,
    checkpoints: Box<Checkpoints>,
    transfers: Box<[Transfer; REPLICA_COUNT]>,
    /// The rules of checkpoints and epochs may be enabled. They rarely are, and their state is not in the cache.
    needs_rejoin_rules: bool,
    /// One of them waits for the next period.
    has_deferred_rejoin_rule: bool,
    has_new_background_work: bool,
    /// A rule of agreement may be enabled. A finished step alone enables none.
    needs_agreement: bool,
    /// A finished step may yield an output, or a prepare a candidate.
    needs_execution: bool,
    speculates_widely: bool,
    /// The last slot needed a recovery ballot, and decided another value than this replica observed.
    was_observation_discarded: bool,
    sends_short_votes: bool,
    may_retry: bool,
    /// Period and signers of the checkpoint from which the state derives.
    origin: (Period, ReplicaSet),
    has_rejoined: bool,
    /// Monotonic time at which the stall alarm is raised.
    alarm_at: Time,
}

impl Replica {
    #[inline(always)]
    pub fn set_clock(&mut self, clock: Clock, effects: &mut impl Effects) {
        if clock == self.clock {
            return;
        }
        let last_clock = std::mem::replace(&mut self.clock, clock);
        self.highest_time = self.highest_time.max(clock.now);
        if self.lateness.waiver_count > 0 {
            self.review_lateness(last_clock);
        }
        if !self.interval.contains(&clock.now) || clock.get_offset() != last_clock.get_offset() {
            self.enter_interval(last_clock, effects);
        }
    }

    #[inline(never)]
    fn enter_interval(&mut self, last_clock: Clock, effects: &mut impl Effects) {
        let (timing, clock) = (self.settings.timing, self.clock);
        // Time during which this process was stopped says nothing about the loop.
        self.alarm_at += (clock.monotonic - last_clock.monotonic - 2 * timing.period_ns).max(0);
        self.interval = get_period_interval(timing, clock.now);
        if clock.get_offset() != last_clock.get_offset() {
            self.leave_fast_path();
            self.fence = self.membership.get_fence(clock);
        }
        self.membership.expire_voters(clock);
        self.needs_agreement = true;
        let period = timing.get_period(clock.now);
        if std::mem::replace(&mut self.period, period) != period {
            self.needs_rejoin_rules |= self.has_deferred_rejoin_rule || self.get_voters().len() < 2;
            self.review_decided_slot();
            self.suspicion.update_suspects(period, self.window.head_period);
            self.readings_policy.review_slot(self.window.previous.as_deref(), self.index);
        }
        if self.has_clock_stepped_back() {
            self.restart(RestartCause::ClockSteppedBack, effects);
        }
    }

    /// Renews the waivers if the votes that were stored by 3Δ show that no correct replica skips the period. One
    /// that does contests the slot and sends no observation.
    #[cold]
    fn review_lateness(&mut self, last_clock: Clock) {
        let (window, period) = (&self.window, self.period);
        let due_at = self.settings.timing.get_hop_time(period, OBSERVATION_HOP_COUNT);
        if !(last_clock.now < due_at && due_at <= self.clock.now) {
            return;
        }
        let is_decided = window.head_period == period;
        let slot = if is_decided { window.previous.as_deref() } else { Some(window.get_open_slot()) };
        let peers = self.membership.get_recent_voters(last_clock).remove_replicas(self.suspicion.suspects);
        let is_joined = (slot.filter(|slot| slot.is_contested))
            .map_or(is_decided, |slot| slot.has_observations(peers.add_replica(self.index), period));
        if is_joined {
            self.lateness = Lateness::default();
        }
    }

    /// Returns true, once, if there may be a new request, certificate or checkpoint for the caller to take.
    #[inline]
    pub fn take_background_notice(&mut self) -> bool {
        std::mem::take(&mut self.has_new_background_work)
    }

    /// Lets the replica send short votes. It understands them in any case, but a peer of version 0.1.0 does not.
    pub fn set_short_votes(&mut self, sends_short_votes: bool) {
        self.sends_short_votes = sends_short_votes;
    }

    /// Without `may_retry`, a loop that has missed a period sends no `FETCH` and starts no ballot, so its last ballot goes
    /// on. An overloaded caller lets its loops take turns in this way. A change takes effect by the next tick.
    #[inline]
    pub fn set_retries(&mut self, may_retry: bool) {
        self.may_retry = may_retry;
    }

    #[inline]
    fn may_fetch(&self) -> bool {
        !self.is_unreplicated() && (self.may_retry || self.window.head_period + 1 >= self.period)
    }

    /// The last decided slot and its period.
    pub fn get_head(&self) -> (CheckpointId, Period) {
        (self.window.head, self.window.head_period)
    }

    /// True if neither the open slot nor the last decided one is fenced.
    #[inline]
    pub fn is_voting(&self) -> bool {
        let get_period = || self.window.previous.as_ref().map_or(self.window.head_period, |slot| slot.previous_period);
        self.fast_path.is_active || get_period() >= self.fence || self.is_unreplicated()
    }

    #[inline]
    pub fn get_voters(&self) -> ReplicaSet {
        self.membership.get_voters(self.is_voting())
    }

    /// The peers whose dissent is ignored, because a recent vote proved them faulty.
    pub fn get_suspects(&self) -> ReplicaSet {
        self.suspicion.suspects
    }

    fn is_unreplicated(&self) -> bool {
        self.settings.mode == ExecutionMode::Unreplicated
    }

    pub fn store_frame(&mut self, period: Period, source: usize, readings: &[u8]) -> Result<(), Rejection> {
        self.store_hashed_frame(period, source, readings, &Digest::compute_for_frame(period, source, readings))
    }

    /// For a caller that hashes many frames at once, which is faster.
    #[inline(always)]
    pub fn store_hashed_frame(
        &mut self,
        period: Period,
        source: usize,
        readings: &[u8],
        digest: &Digest,
    ) -> Result<(), Rejection> {
        self.settings.frame_layout.check_frame(source, readings)?;
        if period <= self.period - FRAME_PERIODS || period > self.period + 1 {
            return Err(Rejection::OutOfRange);
        }
        if self
            .fast_path
            .find_readings_period()
            .is_some_and(|stored| self.local_frames.would_change(stored, period, source))
        {
            self.leave_fast_path();
        }
        self.local_frames.store_hashed_frame(period, source, readings, digest);
        if self.fast_path.is_active {
            self.fast_path.expand_short_value(&self.local_frames);
        } else {
            self.window.expand_local_values(&self.local_frames);
        }
        self.needs_agreement = true;
        Ok(())
    }

    /// `sender` must be an authenticated peer.
    #[inline(always)]
    pub fn store_message(&mut self, sender: usize, message: &Message) -> Result<(), Rejection> {
        if !self.fast_path.is_active {
            self.needs_agreement |= self.membership.is_report_new(sender, message.voters);
        }
        self.membership.store_report(sender, message.voters, self.clock);
        if !message.voters.contains(sender) {
            self.suspicion.forgive_lies(ReplicaSet::from_replica(sender));
        }
        let is_unanimous = self.fast_path.is_active && message.slot != self.window.head.slot;
        let is_ignored = self.suspicion.is_ignored(sender, &message.body, &self.local_frames, || {
            !is_unanimous && self.window.is_contested(message.slot)
        });
        if is_ignored || (self.fast_path.is_active && self.store_unanimous_vote(sender, message)) {
            return Ok(());
        }
        self.store_other_message(sender, message)
    }

    #[inline(never)]
    fn store_other_message(&mut self, sender: usize, message: &Message) -> Result<(), Rejection> {
        let position = CheckpointId { epoch: message.epoch, slot: message.slot };
        match &message.body {
            Body::Fetch(certified) => {
                let request = Request { open_slot: position, certified: *certified };
                self.retransmission.store_request(sender, request, self.clock);
                self.has_new_background_work = true;
                return Ok(());
            }
            Body::Checkpoint(part) if position > self.checkpoints.certified.id => {
                self.has_new_background_work = true;
                return self.transfers[sender].store_part(position, part);
            }
            Body::Checkpoint(_) => return Ok(()),
            // The local value may be gone by the time that the slot opens.
            Body::ShortObservation(short_value) => {
                if let Some(&value) = self.local_frames.expand_value(short_value) {
                    return self.store_other_message(sender, &Message { body: Body::Prepare(0, value), ..*message });
                }
            }
            Body::Observation(input) | Body::Logged(input) | Body::Readings(input) => {
                self.settings.frame_layout.check_frames(&input.frames)?;
            }
            body if body.get_ballot() > Some(self.period + 1) => return Err(Rejection::OutOfRange),
            _ => {}
        }
        let distance = self.window.get_distance(message)?;
        self.leave_fast_path();
        self.needs_agreement |= self.window.store_message(self.index, sender, distance, &message.body);
        self.needs_execution |= self.window.get_open_slot().has_new_prepare;
        Ok(())
    }

    /// False if the input since the last [`Self::apply_rules`] has enabled nothing, so that the call can be skipped.
    #[inline]
    pub fn needs_rules(&self) -> bool {
        self.needs_agreement | self.needs_execution | self.needs_rejoin_rules | self.has_new_background_work
    }

    /// Applies every enabled rule.
    #[inline]
    pub fn apply_rules(&mut self, effects: &mut impl Effects) {
        if std::mem::take(&mut self.needs_rejoin_rules) || !self.has_rejoined {
            self.apply_rejoin_rules(effects);
            self.needs_agreement = true;
        }
        self.needs_agreement |= self.clock.now >= self.wake_at;
        loop {
            if self.needs_agreement {
                self.apply_agreement_rules(effects);
            }
            (self.needs_agreement, self.needs_execution) = (false, false);
            self.advance_execution(effects);
            if !self.needs_agreement {
                break;
            }
        }
        if self.may_fetch() && self.retransmission.start_fetch(self.window.head_period, self.clock) {
            let body = Body::Fetch(self.checkpoints.certified.id);
            effects.send_message(self.get_peers(), &self.create_message(self.window.head.slot + 1, body));
        }
        self.report_liveness(effects);
        if !self.fast_path.is_active {
            self.enter_fast_path();
        }
        self.wake_at = self.find_next_timer();
    }

    #[inline]
    fn apply_agreement_rules(&mut self, effects: &mut impl Effects) {
        if self.fast_path.is_active {
            self.apply_fast_rules(effects);
        }
        while !self.fast_path.is_active && self.advance_agreement(effects) {
            self.log_decision();
        }
    }

    /// False while execution lags, so that an overloaded loop skips periods instead of queueing them.
    #[inline]
    fn can_propose(&self) -> bool {
        self.window.head.slot - self.executor.position.slot < 2
    }

    /// Applies rules until the open slot is decided or none is enabled. Returns true in the first case.
    #[inline(never)]
    fn advance_agreement(&mut self, effects: &mut impl Effects) -> bool {
        let (voters, head) = (self.get_voters(), self.window.head);
        let execution_lag = head.slot - self.executor.position.slot;
        let context = Context {
            timing: self.settings.timing,
            index: self.index,
            now: self.clock.now,
            period: self.period,
            fence: self.fence,
            voters,
            readings_recipients: self.readings_policy.get_recipients(),
            sends_short_votes: self.sends_short_votes,
            may_retry: self.may_retry,
            suspects: self.suspicion.suspects,
            is_degraded: self.membership.is_degraded(voters),
            can_propose: self.can_propose(),
            local_frames: &self.local_frames,
        };
        let is_unreplicated = self.is_unreplicated();
        let decide_value = |slot: &mut Slot| {
            slot.expand_short_observations(&context);
            if is_unreplicated {
                return slot.decide_local_value(&context);
            }
            execution_lag < Log::CAPACITY && slot.decide_value(&context)
        };
        let Window { previous, slots, recovery_pool, .. } = &mut self.window;
        let (open_slot, loop_id, epoch) = (&mut *slots[0], self.loop_id, head.epoch);
        previous.iter_mut().for_each(|slot| slot.expand_short_observations(&context));
        let mut is_decided = decide_value(open_slot);
        if is_decided || is_unreplicated {
            return is_decided;
        }
        let mut send = |slot, recipients, body: Body| {
            effects.send_message(recipients, &Message { loop_id, voters, epoch, slot, body });
        };
        // No rule of one slot enables a rule of the other.
        if let Some(slot) = previous {
            while slot.apply_next_rule(&context, recovery_pool, &mut |peers, body| send(head.slot, peers, body)) {
                slot.expand_short_observations(&context);
            }
        }
        let (milestones, retransmission, clock) = (&mut self.milestones, &mut self.retransmission, self.clock);
        let mut send_vote = |recipients, body: Body| {
            match body {
                Body::Observation(_) | Body::Prepare(0, _) | Body::ShortObservation(_)
                    if milestones.observed_at == 0 =>
                {
                    milestones.observed_at = context.now
                }
                Body::Commit(..) | Body::ShortCommit => milestones.committed_at = context.now,
                Body::Status(..) => milestones.needed_recovery = true,
                _ => {}
            }
            retransmission.note_vote(clock);
            send(head.slot + 1, recipients, body);
        };
        while !is_decided && open_slot.apply_next_rule(&context, recovery_pool, &mut send_vote) {
            is_decided = decide_value(open_slot);
        }
        is_decided
    }

    /// Call at each tick, and before the slot leaves the window, because votes keep arriving until then.
    #[inline]
    fn review_decided_slot(&mut self) {
        let collect_from_slot = || self.window.previous.as_ref().map(|slot| slot.votes.collect_evidence());
        if let Some(evidence) = self.fast_path.collect_evidence().or_else(collect_from_slot) {
            self.suspicion.store_evidence(evidence, self.window.head_period);
        }
    }

    #[inline(never)]
    fn log_decision(&mut self) {
        self.review_decided_slot();
        let (slot, timing) = (self.window.get_open_slot(), self.settings.timing);
        let period = slot.find_decision().expect("the slot is decided").period;
        let is_timely = |entry: &Entry| timing.is_proposal_timely(entry.value.period, entry.milestones.decided_at);
        let earliest_period = if slot.is_contested {
            let was_timely = self.log.find_entry(self.window.head.slot).is_some_and(is_timely);
            self.lateness.note_decision(timing, period, self.clock.now, was_timely)
        } else {
            0
        };
        self.window.advance_head(period, earliest_period);

        let (is_voted, milestones) = (self.is_voting(), self.take_milestones());
        let slot = self.window.previous.as_ref().expect("the decided slot stays in the window");
        let value = slot.find_decision().expect("the slot is decided");
        let input = slot.frames.find_input(value).expect("a slot is decided only with its readings");
        let is_discarded = slot.get_ballot() > 0 && slot.find_observation(self.index) != Some(value);
        self.log.push_entry(value, is_voted, milestones).set_input(&input);
        self.note_decision(period);
        self.was_observation_discarded = is_discarded;
    }

    #[inline]
    fn take_milestones(&mut self) -> Milestones {
        Milestones { decided_at: self.clock.now, ..std::mem::take(&mut self.milestones) }
    }

    #[inline]
    fn note_decision(&mut self, period: Period) {
        (self.has_voted_early, self.was_observation_discarded) = (false, false);
        self.retransmission.note_decision(period, self.clock);
        self.postpone_alarm(self.period - period);
    }

    /// Returns the time on the shared clock at which [`Self::apply_rules`] is due if no input arrives.
    #[inline]
    pub fn get_wake_time(&self) -> Time {
        self.wake_at
    }

    /// A stalled loop wakes only for the timers that it has. Waking at every Δ would take most of a loaded worker's time.
    #[inline]
    fn find_next_timer(&self) -> Time {
        let (timing, now, period) = (self.settings.timing, self.clock.now, self.period);
        let is_fast = self.fast_path.is_active;
        if self.window.head_period == period && (is_fast || self.is_window_idle()) && self.has_rejoined {
            let is_next_complete = self.local_frames.is_complete(period + 1);
            return if is_next_complete { self.interval.end } else { timing.get_hop_time(period + 1, 1) };
        }
        let has_observed =
            self.fast_path.has_observed(self.index) || (!is_fast && self.window.has_observed(self.index));
        let cutoff = Some(timing.get_hop_time(period, 1)).filter(|&time| !has_observed && time > now);
        let ballot_timer =
            (!is_fast && self.window.may_recover(self.index)).then(|| find_ballot_timer(timing, period, now));
        let fetch_at = self.retransmission.get_fetch_time(self.window.head_period, self.clock).max(now + 1);
        let wake_at = [cutoff, ballot_timer.flatten()].into_iter().flatten().fold(self.interval.end, Time::min);
        if fetch_at < wake_at && self.may_fetch() { timing.get_next_boundary(fetch_at - 1) } else { wake_at }
    }

    /// True if the open slot has no message, and no timer can enable a rule of the last decided one.
    fn is_window_idle(&self) -> bool {
        self.window.get_open_slot().is_unused()
            && self.window.previous.as_ref().is_none_or(|slot| self.is_unreplicated() || slot.is_finished(self.index))
    }

    fn get_peers(&self) -> ReplicaSet {
        ReplicaSet::ALL.remove_replica(self.index)
    }

    fn create_message<'a>(&self, slot: SlotIndex, body: Body<'a>) -> Message<'a> {
        Message { loop_id: self.loop_id, voters: self.get_voters(), epoch: self.window.head.epoch, slot, body }
    }
}

fn get_period_interval(timing: Timing, now: Time) -> Range<Time> {
    let period = timing.get_period(now);
    timing.get_tick(period)..timing.get_tick(period + 1)
}
