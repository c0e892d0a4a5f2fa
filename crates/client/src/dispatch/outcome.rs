//! Derives a command's outcome from what its 4 replicas say, one of which may lie.

use super::messages::{Progress, Refusal, RefusalScope};
use super::{BUSY_TIMEOUT, LEAD_TIME_MAX_S, REQUEST_TIMEOUT};
use quorumloop_controller::Command;
use quorumloop_engine::Timing;
use quorumloop_wire::{Period, QUORUM_SIZE, Time, WEAK_QUORUM_SIZE};
use std::time::{Duration, Instant};

/// From a command's effect until it counts as not saved.
const SAVE_TIMEOUT: Duration = Duration::from_secs(3);
/// The periods that a certificate and its transfer to a replica can add to either timeout.
const CERTIFICATE_PERIOD_COUNT: Period = 32;
/// From the activation until a command counts as not confirmed. A loop recovers from any outage in fewer periods.
const EFFECT_PERIOD_COUNT: Period = 256;
/// From the second refusal as late until a command that some replica may have accepted is given up for a repetition.
const LATE_TIMEOUT: Duration = Duration::from_millis(250);
/// The periods that the decision and its certificate add to that.
const LATE_PERIOD_COUNT: Period = 8;

/// Each `replies` has one line per replica that has not saved the command, if there is anything to say about it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outcome {
    /// The step of this period was the first with the command, and 3 replicas report it or a later one on their
    /// disks. So it survives a power loss on all replicas, even if one of them is faulty or loses its disk.
    InEffect {
        /// The period of the first step with the command.
        period: Period,
    },
    /// Two replicas report that it took effect, but fewer than 3 that they have saved it.
    Unsaved {
        /// The period of the first step with the command.
        period: Period,
        /// What the replicas that have not saved it said.
        replies: Vec<String>,
    },
    /// It is not in force and never will be: no replica accepted it, and no 2 can.
    Refused {
        /// What the replicas that have not saved it said.
        replies: Vec<String>,
    },
    /// No 2 replicas reported it in effect. It may be in effect if replicas did not answer.
    Unconfirmed {
        /// What the replicas that have not saved it said.
        replies: Vec<String>,
    },
}

/// The result of one command of [`dispatch_commands`](super::dispatch_commands).
#[derive(Clone, Debug)]
pub struct DispatchResult {
    /// What became of the command.
    pub outcome: Outcome,
    /// The command reached the replicas after its activation, so a repetition can succeed. That must keep the time of
    /// issue and set `is_repetition`, because this attempt may still take effect unless it was refused.
    pub is_late: bool,
}

/// What one replica has said about one command.
#[derive(Clone, Debug, Default)]
pub(super) struct ReplicaView {
    pub name: String,
    pub has_accepted: bool,
    pub refusal: Option<Refusal>,
    /// Why the last request failed.
    pub failure: Option<String>,
    pub is_busy: bool,
    /// Some request did not find its port closed.
    pub is_running: bool,
    /// A request that failed may have reached the replica.
    pub has_lost_response: bool,
    pub progress: Progress,
    /// From [`Progress::ReplacedOnDisk`].
    pub successor_period: Option<Period>,
}

impl ReplicaView {
    pub fn has_answered(&self) -> bool {
        self.has_accepted || self.refusal.is_some()
    }

    /// True if it needs the resubmission signature.
    pub fn has_restarted(&self) -> bool {
        self.refusal.as_ref().is_some_and(|refusal| refusal.scope == RefusalScope::Process)
    }

    /// Stores the answer to a submission.
    pub fn store_answer(&mut self, mut refusal: Option<Refusal>) {
        if let Some(refusal) =
            refusal.as_mut().filter(|refusal| refusal.has_invalid_signature && self.has_lost_response)
        {
            refusal.scope = RefusalScope::Process;
        }
        self.has_accepted |= refusal.is_none();
        self.refusal = refusal;
    }

    pub fn store_progress(&mut self, mut progress: Progress) {
        if let Progress::ReplacedOnDisk(period) = progress {
            (self.successor_period, progress) = (Some(period), Progress::Replaced);
        }
        self.progress = self.progress.max(progress);
    }

    /// Stores a failure of the client, which says nothing about the replica's process.
    pub fn store_failure(&mut self, failure: String) {
        (self.failure, self.is_running) = (Some(failure), true);
    }

    fn describe_state(&self) -> Option<String> {
        let state = match (self.progress, &self.failure, &self.refusal) {
            (Progress::Saved(_), ..) => return None,
            (_, Some(failure), _) => format!("did not answer: {}", failure.escape_debug()),
            (Progress::InEffect(_), ..) => "has not saved it; `status` shows whether its disk has failed".into(),
            (_, _, Some(refusal)) if !self.has_accepted => format!("refused: {}", refusal.reason.escape_debug()),
            (_, _, Some(refusal)) => format!("refused its resubmission: {}", refusal.reason.escape_debug()),
            (Progress::Lost, ..) => "has lost it in a restart".into(),
            (Progress::Replaced, ..) => "has a command with a later activation or a higher sequence in effect".into(),
            _ if self.has_accepted => "accepted it, but has not reported it in effect".into(),
            _ => "did not answer".into(),
        };
        Some(format!("{} {state}", self.name))
    }
}

/// One command on its way.
pub(super) struct Tracker {
    pub activates_at: Instant,
    /// An earlier attempt may take effect before the activation.
    pub is_repetition: bool,
    /// False if no correct replica accepts the command, because its activation is too far ahead.
    is_within_lead_time: bool,
    accept_deadline: Instant,
    effect_deadline: Instant,
    save_timeout: Duration,
    /// Set once 2 replicas report the effect.
    save_deadline: Option<Instant>,
    late_timeout: Duration,
    /// Set once the command is late and 3 replicas have answered.
    late_deadline: Option<Instant>,
    pub views: Vec<ReplicaView>,
    pub result: Option<DispatchResult>,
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
        let effect_timeout = measure_until(periods.end.min(periods.start.saturating_add(EFFECT_PERIOD_COUNT)))
            + Duration::from_nanos(slack)
            + REQUEST_TIMEOUT;
        Self {
            activates_at,
            is_within_lead_time,
            accept_deadline: activates_at + BUSY_TIMEOUT,
            effect_deadline: now + effect_timeout,
            save_timeout: SAVE_TIMEOUT + Duration::from_nanos(slack),
            save_deadline: None,
            is_repetition: command.issue.is_some_and(|issue| issue.is_repetition),
            late_timeout: LATE_TIMEOUT + Duration::from_nanos(timing.get_tick(LATE_PERIOD_COUNT) as u64),
            late_deadline: None,
            views,
            result: None,
        }
    }

    /// Returns the effect period that 2 replicas report.
    fn find_agreed_period(&self) -> Option<Period> {
        let periods = self.views.iter().filter_map(|view| match view.progress {
            Progress::Saved(period) | Progress::InEffect(period) => Some(period),
            _ => None,
        });
        periods.clone().find(|&period| periods.clone().filter(|&other| other == period).count() >= WEAK_QUORUM_SIZE)
    }

    /// Sets `result` if waiting beyond `now` is of no use.
    pub fn update_result(&mut self, now: Instant) {
        if self.result.is_none() {
            self.result = self.find_outcome(now).map(|outcome| DispatchResult { outcome, is_late: self.is_late() });
        }
    }

    fn count_views(&self, is_counted: impl Fn(&ReplicaView) -> bool) -> usize {
        self.views.iter().filter(|view| is_counted(view)).count()
    }

    /// Once this is true, the outcome is never [`Outcome::Refused`]. Even one acceptance counts, because a faulty
    /// replica can refuse a command and then offer it.
    pub fn has_acceptance(&self) -> bool {
        self.is_within_lead_time && self.count_views(|view| view.has_accepted) > 0
    }

    fn count_refusals(&self, scope_min: RefusalScope) -> usize {
        self.count_views(|view| view.refusal.as_ref().is_some_and(|refusal| refusal.scope >= scope_min))
    }

    /// A replica that has not refused may offer the command together with a faulty one. That is ruled out if its process
    /// is down, which makes it the faulty one, or if a correct replica has given a reason that holds for all.
    fn is_refused(&self) -> bool {
        let refusal_count = self.count_refusals(RefusalScope::Replica);
        let down_count = self.count_views(|view| view.failure.is_some() && !view.is_running);
        !self.has_acceptance()
            && refusal_count >= QUORUM_SIZE
            && (refusal_count + down_count == self.views.len()
                || self.count_refusals(RefusalScope::Cluster) >= WEAK_QUORUM_SIZE)
    }

    /// True if a correct replica found the command late or has lost it in a restart, and too few report its effect.
    fn is_late(&self) -> bool {
        self.count_views(|view| {
            view.progress == Progress::Lost || view.refusal.as_ref().is_some_and(|refusal| refusal.is_late)
        }) >= WEAK_QUORUM_SIZE
            && self.count_views(|view| matches!(view.progress, Progress::InEffect(_) | Progress::Saved(_)))
                < WEAK_QUORUM_SIZE
    }

    fn find_outcome(&mut self, now: Instant) -> Option<Outcome> {
        let list_replies = |views: &[ReplicaView]| views.iter().filter_map(ReplicaView::describe_state).collect();
        // Later commands can evict its record before a replica writes or reports it.
        if let Some(period) = self.find_agreed_period()
            && self.count_views(|view| view.progress == Progress::Saved(period) || view.successor_period > Some(period))
                >= QUORUM_SIZE
        {
            return Some(Outcome::InEffect { period });
        }
        let is_accepted = self.has_acceptance();
        let is_complete = self.views.iter().all(|view| view.has_answered() || view.failure.is_some());
        if is_complete && self.is_refused() {
            return Some(Outcome::Refused { replies: list_replies(&self.views) });
        }
        if !is_accepted {
            // An acceptance whose response is delayed leaves time to ask for the progress.
            self.effect_deadline = self.effect_deadline.max(now + REQUEST_TIMEOUT);
        }
        // A replica that has not answered may have accepted the command, and the offers of two can make it take effect.
        let may_take_effect = self.count_views(|view| view.has_accepted || view.refusal.is_none()) >= WEAK_QUORUM_SIZE;
        let is_given_up = self.is_late()
            && self.count_views(ReplicaView::has_answered) >= QUORUM_SIZE
            && ((is_complete && !may_take_effect) || now >= *self.late_deadline.get_or_insert(now + self.late_timeout));
        let is_replaced = self.count_views(|view| view.progress == Progress::Replaced) >= QUORUM_SIZE;
        let is_unaccepted = !is_accepted
            && (now >= self.accept_deadline
                || (is_complete && self.count_refusals(RefusalScope::Process) >= QUORUM_SIZE));
        if is_given_up || (is_complete && is_replaced) || is_unaccepted {
            return Some(Outcome::Unconfirmed { replies: list_replies(&self.views) });
        }
        // A busy replica may have more to report.
        let extension = if self.count_views(|view| view.is_busy) > 0 { BUSY_TIMEOUT } else { Duration::ZERO };
        match self.find_agreed_period() {
            Some(period) => (now >= *self.save_deadline.get_or_insert(now + self.save_timeout) + extension)
                .then(|| Outcome::Unsaved { period, replies: list_replies(&self.views) }),
            None => (is_accepted && now >= self.effect_deadline + extension)
                .then(|| Outcome::Unconfirmed { replies: list_replies(&self.views) }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Progress::{Absent, InEffect, Saved};
    use super::*;

    /// All replicas have accepted the command.
    fn create_tracker(progress: [Progress; 4], now: Instant) -> Tracker {
        let values = [0.0].into_iter().collect();
        let command =
            Command { sequence: 1, activation_period: 7, expiry_period: i64::MAX, values, fallback: None, issue: None };
        let timing = Timing { period_ns: 2_000_000, delay_bound_ns: 200_000, sensor_delay_ns: 0 };
        let views = progress.map(|progress| ReplicaView { has_accepted: true, progress, ..ReplicaView::default() });
        Tracker::new(&command, timing, 0, now, views.into())
    }

    /// Returns the outcome at once and after every timeout.
    fn find_outcomes(progress: [Progress; 4]) -> [Option<Outcome>; 2] {
        let now = Instant::now();
        let mut tracker = create_tracker(progress, now);
        [now, now + Duration::from_secs(10)].map(|now| tracker.find_outcome(now))
    }

    #[test]
    fn a_command_whose_successor_is_on_three_disks_counts_as_saved_if_it_took_effect() {
        for (progress, successor_period, is_saved) in
            [(InEffect(7), 8, true), (InEffect(7), 6, false), (Absent, 8, false)]
        {
            let now = Instant::now();
            let mut tracker = create_tracker([Saved(7), progress, Absent, Absent], now);
            tracker.views[1..3]
                .iter_mut()
                .for_each(|view| view.store_progress(Progress::ReplacedOnDisk(successor_period)));
            assert_eq!(tracker.find_outcome(now), is_saved.then_some(Outcome::InEffect { period: 7 }));
        }
    }

    #[test]
    fn a_command_is_late_only_if_a_correct_replica_says_so() {
        let mut tracker = create_tracker([Absent; 4], Instant::now());
        for (late_count, is_late) in [(1, false), (2, false), (3, true)] {
            let refusal = Some(Refusal { reason: "late".into(), is_late: true, ..Refusal::default() });
            tracker.views[late_count] = ReplicaView { refusal, ..ReplicaView::default() };
            tracker.update_result(Instant::now());
            assert_eq!(tracker.result.as_ref().map(|result| result.is_late), is_late.then_some(true));
        }
    }

    #[test]
    fn a_command_that_two_silent_replicas_may_have_accepted_is_not_late_and_can_succeed() {
        let now = Instant::now();
        let mut tracker = create_tracker([Absent; 4], now);
        let refusal = Some(Refusal { reason: "late".into(), is_late: true, ..Refusal::default() });
        tracker.views[..2].fill(ReplicaView { refusal, ..ReplicaView::default() });
        tracker.views[2..].fill(ReplicaView { failure: Some("timeout".into()), ..ReplicaView::default() });
        let later = now + Duration::from_secs(5);
        assert_eq!(tracker.find_outcome(later), None);
        for index in [2, 3] {
            tracker.views[index].store_answer(None);
            tracker.views[index].progress = Saved(7);
            assert_eq!(tracker.find_outcome(later), None);
        }
        tracker.views[0].progress = Saved(7);
        assert_eq!(tracker.find_outcome(later), Some(Outcome::InEffect { period: 7 }));
    }

    #[test]
    fn three_refusals_are_final_only_if_the_fourth_replica_cannot_put_the_command_in_force() {
        for (scope, is_running, is_refused) in [
            (RefusalScope::Replica, true, false),
            (RefusalScope::Replica, false, true),
            (RefusalScope::Cluster, true, true),
            (RefusalScope::Process, false, false),
        ] {
            let mut tracker = create_tracker([Absent; 4], Instant::now());
            let refusal = Some(Refusal { scope, ..Refusal::default() });
            tracker.views.fill(ReplicaView { refusal, is_running: true, ..ReplicaView::default() });
            tracker.views[3] = ReplicaView { failure: Some("failed".into()), is_running, ..ReplicaView::default() };
            let outcome = tracker.find_outcome(Instant::now()).unwrap();
            assert_eq!(matches!(outcome, Outcome::Refused { .. }), is_refused, "{scope:?}, is_running={is_running}");
        }
    }

    #[test]
    fn an_invalid_signature_is_no_final_refusal_after_a_lost_response() {
        for has_lost_response in [false, true] {
            let mut tracker = create_tracker([Absent; 4], Instant::now());
            tracker.views.fill(ReplicaView { has_lost_response, ..ReplicaView::default() });
            let refusal = Refusal { scope: RefusalScope::Cluster, has_invalid_signature: true, ..Refusal::default() };
            tracker.views.iter_mut().for_each(|view| view.store_answer(Some(refusal.clone())));
            let outcome = tracker.find_outcome(Instant::now()).unwrap();
            assert_eq!(matches!(outcome, Outcome::Refused { .. }), !has_lost_response, "{outcome:?}");
        }
    }

    #[test]
    fn the_refusal_of_a_resubmission_is_reported() {
        let mut view = ReplicaView { name: "replica0".into(), ..ReplicaView::default() };
        view.store_answer(None);
        view.store_answer(Some(Refusal { reason: "nested too deeply".into(), ..Refusal::default() }));
        assert_eq!(view.describe_state().unwrap(), "replica0 refused its resubmission: nested too deeply");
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
