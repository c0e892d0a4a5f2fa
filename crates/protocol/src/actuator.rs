//! One loop's actuator: counts signed votes, and either applies before the deadline or signals the miss.

use crate::output_tally::{Quorum, Tally};
use crate::trip_guard::{Admission, TripGuard};
use crate::{ACTUATOR_SUSPICION_PERIODS, Clock, Rejection, SetpointClassifier, Settings, Timing};
use quorumloop_wire::{Epoch, OutputStatement, Period, ReplicaSet, Time, TripHistory};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action<'a> {
    /// `setpoints` are little-endian `f32`.
    Apply { epoch: Epoch, period: Period, setpoints: &'a [u8], voters: ReplicaSet },
    /// These periods ended without a quorum. There are several only after the node itself was stopped.
    SignalMiss { first_period: Period, period_count: i64 },
}

/// Call [`store_vote`](Self::store_vote) for verified votes, then [`poll_action`](Self::poll_action) with a fresh
/// clock reading until it returns `None`. Poll again at [`get_wake_time`](Self::get_wake_time). Every clock reading
/// must come from a [`Timeline`](crate::Timeline), and every vote must have passed its `check_voter`.
#[derive(Clone)]
pub struct Actuator {
    timing: Timing,
    /// The first period that has been neither applied nor signalled.
    open_period: Period,
    /// No period up to this one is ever applied.
    applied_period: Period,
    /// An earlier process may have applied periods up to this one.
    saved_period: Period,
    /// The monotonic time up to which a tick may have been that of a period that the earlier process applied.
    excluded_until: Time,
    /// The monotonic time 2 periods after the last action. No move of the timeline may delay the next action beyond it.
    action_due_at: Time,
    /// The clock's offset at the last poll.
    offset: Time,
    guard: TripGuard,
    /// The last period whose quorum lacked a trip that `guard` knows, or 0 after a later one that did not.
    refused_period: Period,
    /// At most one replica.
    suspects: ReplicaSet,
    suspected_until: Period,
    /// For the current period and the next, which a replica whose clock is ahead may already send.
    tallies: [Tally; 2],
}

impl Actuator {
    /// Skips the current period, which the process before a restart may have applied.
    pub fn new(settings: &Settings, clock: Clock) -> Self {
        let period = settings.timing.get_period(clock.now);
        Self {
            timing: settings.timing,
            open_period: period + 1,
            applied_period: 0,
            saved_period: 0,
            excluded_until: clock.monotonic + settings.timing.delay_bound_ns,
            action_due_at: Time::MAX,
            offset: clock.get_offset(),
            guard: TripGuard::default(),
            refused_period: 0,
            suspects: ReplicaSet::EMPTY,
            suspected_until: 0,
            tallies: std::array::from_fn(|_| Tally::new(settings)),
        }
    }

    /// Takes the last period that an earlier process may have applied. It matters only if all replicas have lost their timeline.
    #[must_use]
    pub fn with_saved_period(self, saved_period: Period) -> Self {
        Self { saved_period, ..self }
    }

    /// Takes the last [`Self::get_trips`] of an earlier process.
    #[must_use]
    pub fn with_saved_trips(mut self, trips: TripHistory) -> Self {
        self.guard.kept = trips;
        self
    }

    /// Takes the last [`Self::find_tripped_epoch`] of an earlier process.
    #[must_use]
    pub fn with_tripped_epoch(mut self, epoch: Option<Epoch>) -> Self {
        self.guard.tripped_epoch = epoch;
        self
    }

    /// `classifier` must be present if the controller has trips.
    #[must_use]
    pub fn with_classifier(mut self, classifier: Option<SetpointClassifier>) -> Self {
        self.guard.classifier = classifier;
        self
    }

    /// Takes the [`Self::get_trips`] of the site's other actuator node.
    pub fn add_partner_trips(&mut self, trips: TripHistory) {
        self.guard.kept = self.guard.kept.add_partner_history(trips);
    }

    /// `replica` must have signed `vote`. Returns false if the vote is repeated or for another period, and so has no effect.
    #[inline]
    pub fn store_vote(&mut self, replica: usize, vote: &OutputStatement, clock: Clock) -> Result<bool, Rejection> {
        let tally = &mut self.tallies[vote.period as usize % 2];
        tally.check_vote(vote)?;
        let times = self.timing.get_tick(vote.period - 1)..self.timing.get_tick(vote.period + 1);
        let is_open = vote.period >= self.open_period && vote.period > self.saved_period;
        // The quorum that was applied may have been that of a second history, which lacks the trip.
        let may_reveal_trip =
            vote.trips.is_tripped() && vote.period == self.applied_period && !self.guard.kept.is_tripped();
        let is_stored = (is_open || may_reveal_trip) && times.contains(&clock.now) && tally.store_vote(replica, vote);
        if is_stored
            && may_reveal_trip
            && let Some((epoch, trips)) = tally.find_agreed_trip()
        {
            self.guard.note_trip(epoch, trips);
        }
        Ok(is_stored)
    }

    /// Call it when another node has got the index `replica`.
    pub fn discard_votes(&mut self, replica: usize) {
        self.tallies.iter_mut().for_each(|tally| tally.discard_votes(replica));
        self.suspects = self.suspects.remove_replica(replica);
    }

    /// If this is false, [`Self::poll_action`] applies nothing, so its clock reading need not be fresh.
    #[inline]
    pub fn has_quorum(&self) -> bool {
        self.tallies.iter().any(|tally| tally.period > self.applied_period && tally.has_quorum())
    }

    /// The caller must carry out the action at once: `clock` is what shows that it is in time.
    #[inline]
    pub fn poll_action(&mut self, clock: Clock) -> Option<Action<'_>> {
        let period = self.timing.get_period(clock.now);
        if clock.get_offset() != self.offset {
            // Periods that the timeline jumps over took no time, so the open period only gets a new number.
            let jump = clock.get_offset() - std::mem::replace(&mut self.offset, clock.get_offset());
            // Rounding must not skip a period that has yet to begin, and an applied one has begun.
            let begun_period = period.max(self.applied_period);
            self.open_period = (self.open_period + self.timing.round_to_periods(jump)).min(begun_period + 1);
        }
        let action_due_at = clock.monotonic + 2 * self.timing.period_ns;
        if period > self.open_period || clock.monotonic >= self.action_due_at {
            let (first_period, period_count) = (self.open_period, (period - self.open_period).max(1));
            (self.open_period, self.action_due_at) = (first_period + period_count, action_due_at);
            self.suspects = ReplicaSet::EMPTY;
            return Some(Action::SignalMiss { first_period, period_count });
        }
        let tally = &self.tallies[period as usize % 2];
        let is_new =
            period > self.applied_period && self.timing.get_tick(period) - clock.get_offset() > self.excluded_until;
        if period != self.open_period || tally.period != period || !is_new {
            return None;
        }
        let Quorum { epoch, trips, setpoints, voters } = tally.find_quorum()?;
        let admission = self.guard.admit_quorum(epoch, trips, setpoints);
        self.refused_period = if admission == Admission::Granted { 0 } else { period };
        if admission == Admission::Refused {
            // The period stays open, because the other 2 replicas may have the trip.
            return None;
        }
        (self.open_period, self.applied_period, self.action_due_at) = (period + 1, period, action_due_at);
        if let Some(replica) = tally.find_differing_voter(voters) {
            self.suspects = ReplicaSet::from_replica(replica);
            self.suspected_until = period + ACTUATOR_SUSPICION_PERIODS;
        } else if period >= self.suspected_until {
            self.suspects = ReplicaSet::EMPTY;
        }
        Some(Action::Apply { epoch, period, setpoints, voters })
    }

    #[inline]
    pub fn get_applied_period(&self) -> Period {
        self.applied_period
    }

    /// Returns the first period that has been neither applied nor signalled.
    pub fn get_open_period(&self) -> Period {
        self.open_period
    }

    /// Returns the history whose last trip every untripped quorum must have. The caller saves each change.
    #[inline]
    pub fn get_trips(&self) -> TripHistory {
        self.guard.kept
    }

    /// While [`Self::get_trips`] requires a `reset`, returns the epoch in which an untripped quorum proves one.
    #[inline]
    pub fn find_tripped_epoch(&self) -> Option<Epoch> {
        self.guard.tripped_epoch.filter(|_| self.guard.kept.requires_reset())
    }

    /// Returns the last period whose quorum lacked that trip, unless a later one has had it.
    #[inline]
    pub fn find_refused_period(&self) -> Option<Period> {
        (self.refused_period != 0).then_some(self.refused_period)
    }

    /// Returns the replica, if any, whose votes the caller need not verify, because it has recently signed against an
    /// applied quorum. Even if it is correct again and another is faulty, 2 correct replicas remain. A miss ends the
    /// suspicion, so it costs at most one period when more replicas have failed.
    #[inline]
    pub fn get_suspects(&self) -> ReplicaSet {
        self.suspects
    }

    /// Returns the monotonic time of the next tick, or an earlier one after the timeline has moved back.
    #[inline]
    pub fn get_wake_time(&self, clock: Clock) -> Time {
        (self.timing.get_tick(self.timing.get_period(clock.now) + 1) - clock.get_offset()).min(self.action_due_at)
    }
}
