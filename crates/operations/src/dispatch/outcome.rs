//! Derives a command's outcome from what its 4 replicas say, one of which may lie.

use super::messages::Progress;
use super::{LEAD_TIME_MAX_S, REQUEST_TIMEOUT};
use quorumloop_controller::Command;
use quorumloop_engine::Timing;
use quorumloop_wire::{Period, QUORUM_SIZE, Time, WEAK_QUORUM_SIZE};
use std::time::{Duration, Instant};

/// From a command's effect until it counts as not saved.
const SAVE_TIMEOUT: Duration = Duration::from_secs(3);
/// The periods that a certificate and its transfer to a replica can add to either timeout.
const CERTIFICATE_PERIOD_COUNT: Period = 32;

/// Each `replies` has one line per replica that has not saved the command, if there is anything to say about it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outcome {
    /// The step of this period was the first with the command, and 3 replicas report it on their disks. So it
    /// survives a power loss on all replicas, even if one of them is faulty or loses its disk.
    InEffect { period: Period },
    /// Two replicas report that it took effect, but fewer than 3 that they have saved it.
    Unsaved { period: Period, replies: Vec<String> },
    /// At least 3 replicas refused it, and none accepted it.
    Refused { replies: Vec<String> },
    /// No 2 replicas reported it in effect. It may be in effect if replicas did not answer.
    Unconfirmed { replies: Vec<String> },
}

/// What one replica has said about one command.
#[derive(Clone, Debug, Default)]
pub(super) struct ReplicaView {
    pub name: String,
    pub has_accepted: bool,
    pub refusal: Option<String>,
    /// Why the last request failed.
    pub failure: Option<String>,
    pub progress: Progress,
}

impl ReplicaView {
    pub fn has_answered(&self) -> bool {
        self.has_accepted || self.refusal.is_some()
    }

    fn describe_state(&self) -> Option<String> {
        let state = match (self.progress, &self.failure, &self.refusal) {
            (Progress::Saved(_), ..) => return None,
            (_, Some(failure), _) => format!("did not answer: {}", failure.escape_debug()),
            (Progress::InEffect(_), ..) => "has not saved it; `status` shows whether its disk has failed".into(),
            (_, _, Some(refusal)) if !self.has_accepted => format!("refused: {}", refusal.escape_debug()),
            (Progress::Replaced, ..) => "has a later command in effect".into(),
            _ if self.has_accepted => "accepted it, but has not reported it in effect".into(),
            _ => "did not answer".into(),
        };
        Some(format!("{} {state}", self.name))
    }
}

/// One command on its way.
pub(super) struct Tracker {
    pub activates_at: Instant,
    /// False if no correct replica accepts the command, because its activation is too far ahead.
    is_within_lead_time: bool,
    accept_deadline: Instant,
    effect_deadline: Instant,
    save_timeout: Duration,
    /// Set once 2 replicas report the effect.
    save_deadline: Option<Instant>,
    pub views: Vec<ReplicaView>,
    pub outcome: Option<Outcome>,
}

impl Tracker {
    /// `loop_time` is the time of the command's loop at `now`.
    pub fn new(command: &Command, timing: Timing, loop_time: Time, now: Instant, views: Vec<ReplicaView>) -> Self {
        let measure_until =
            |period| Duration::from_nanos(timing.get_tick(period).saturating_sub(loop_time).max(0) as u64);
        let (periods, slack) = (command.get_entry_periods(), timing.get_tick(CERTIFICATE_PERIOD_COUNT) as u64);
        let lead_time = measure_until(periods.start);
        let is_within_lead_time = lead_time <= Duration::from_secs(LEAD_TIME_MAX_S as u64) + REQUEST_TIMEOUT;
        let activates_at = if is_within_lead_time { now + lead_time } else { now };
        let effect_timeout = measure_until(periods.end) + Duration::from_nanos(slack) + REQUEST_TIMEOUT;
        Self {
            activates_at,
            is_within_lead_time,
            accept_deadline: activates_at + REQUEST_TIMEOUT,
            effect_deadline: now + effect_timeout,
            save_timeout: SAVE_TIMEOUT + Duration::from_nanos(slack),
            save_deadline: None,
            views,
            outcome: None,
        }
    }

    /// Returns the effect period that `quorum` replicas report, of those that have saved it if `must_be_saved`.
    fn find_agreed_period(&self, quorum: usize, must_be_saved: bool) -> Option<Period> {
        let periods = self.views.iter().filter_map(|view| match view.progress {
            Progress::Saved(period) => Some(period),
            Progress::InEffect(period) if !must_be_saved => Some(period),
            _ => None,
        });
        periods.clone().find(|&period| periods.clone().filter(|&other| other == period).count() >= quorum)
    }

    /// Sets `outcome` if waiting beyond `now` is of no use.
    pub fn update_outcome(&mut self, now: Instant) {
        if self.outcome.is_none() {
            self.outcome = self.find_outcome(now);
        }
    }

    fn find_outcome(&mut self, now: Instant) -> Option<Outcome> {
        let list_replies = |views: &[ReplicaView]| views.iter().filter_map(ReplicaView::describe_state).collect();
        if let Some(period) = self.find_agreed_period(QUORUM_SIZE, true) {
            return Some(Outcome::InEffect { period });
        }
        // A replay of a command that is in effect is refused, so progress counts only after an acceptance.
        // Even one acceptance is worth waiting for, because a faulty replica can refuse a command and then offer it.
        if !(self.is_within_lead_time && self.views.iter().any(|view| view.has_accepted)) {
            let is_complete = self.views.iter().all(|view| view.has_answered() || view.failure.is_some());
            let refusal_count = self.views.iter().filter(|view| view.refusal.is_some()).count();
            if refusal_count >= QUORUM_SIZE && (is_complete || now >= self.accept_deadline) {
                return Some(Outcome::Refused { replies: list_replies(&self.views) });
            }
            return (now >= self.accept_deadline).then(|| Outcome::Unconfirmed { replies: list_replies(&self.views) });
        }
        match self.find_agreed_period(WEAK_QUORUM_SIZE, false) {
            Some(period) => (now >= *self.save_deadline.get_or_insert(now + self.save_timeout))
                .then(|| Outcome::Unsaved { period, replies: list_replies(&self.views) }),
            None => (now >= self.effect_deadline).then(|| Outcome::Unconfirmed { replies: list_replies(&self.views) }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Progress::{Absent, InEffect, Saved};
    use super::*;

    /// Returns the outcome at once and after every timeout, if all replicas accepted the command.
    fn find_outcomes(progress: [Progress; 4]) -> [Option<Outcome>; 2] {
        let values = [0.0].into_iter().collect();
        let command = Command { sequence: 1, activation_period: 7, expiry_period: i64::MAX, values, fallback: None };
        let timing = Timing { period_ns: 2_000_000, delay_bound_ns: 200_000, sensor_delay_ns: 0 };
        let views = progress.map(|progress| ReplicaView { has_accepted: true, progress, ..ReplicaView::default() });
        let now = Instant::now();
        let mut tracker = Tracker::new(&command, timing, 0, now, views.into());
        [now, now + Duration::from_secs(10)].map(|now| tracker.find_outcome(now))
    }

    #[test]
    fn success_needs_three_replicas_that_saved_the_same_effect() {
        assert_eq!(find_outcomes([Saved(7), Absent, Saved(7), Saved(7)])[0], Some(Outcome::InEffect { period: 7 }));
        for progress in [[Saved(7), Saved(7), InEffect(7), InEffect(7)], [Saved(7), Saved(7), Saved(8), Absent]] {
            assert!(
                matches!(find_outcomes(progress), [None, Some(Outcome::Unsaved { period: 7, .. })]),
                "{progress:?}"
            );
        }
        assert!(matches!(find_outcomes([Saved(7), Absent, Absent, Absent]), [None, Some(Outcome::Unconfirmed { .. })]));
    }
}
