//! Follows one request through its attempts, from what its loop's 4 replicas say, one of which may lie.
//!
//! An attempt is followed by another only if 2 replicas have a state which proves that no step accepts it, and that no lost
//! step has. So a request takes effect at most once. An outcome is final only if no power loss and no replay can change it.

use super::clock::CONFIRMATION_PERIOD_COUNT;
use super::derivation::{Derivation, DerivedRequest};
use super::messages::{LoopView, Refusal, find_shared_view};
use super::request::{self, Activation, Plan, Request, SigningTime};
use super::{BATCHING_TIMEOUT, BUSY_TIMEOUT, DispatchResult, Outcome, REQUEST_TIMEOUT, to_duration, to_time};
use quorumloop_configuration::management::LOOKUP_TIMEOUT;
use quorumloop_controller::LoopTime;
use quorumloop_controller::commands::{
    self, Action, Command, CommandState, Effect, RANDOM_ID_BIT_COUNT, SequenceRule, SignerId, StepTime, Verdict,
    count_valid_periods,
};
use quorumloop_engine::Timing;
use quorumloop_wire::{Period, QUORUM_SIZE, REPLICA_COUNT, Time, WEAK_QUORUM_SIZE};
use std::time::{Duration, Instant};

/// From a command's effect until it counts as not saved.
const SAVE_TIMEOUT: Duration = Duration::from_secs(3);
/// The periods that a certificate and its transfer to a replica can add to a timeout.
const CERTIFICATE_PERIOD_COUNT: Period = 32;
/// Of concurrent commands for one loop, each round of attempts accepts one.
const ATTEMPT_COUNT_MAX: usize = 32;
/// The attempts that an outage or a new epoch may end. Each costs an epoch if the command makes the step crash.
const LAPSE_COUNT_MAX: usize = 4;
/// A replica loses a submission when it restarts, so a trip is sent again at this interval.
const RESUBMISSION_INTERVAL: Duration = Duration::from_millis(250);
/// Each timeout grows by this many of the shortest requests: a submission and a poll, and one repetition of each.
const EXTENSION_REQUEST_COUNT: u32 = 4;
/// A replica is asked again after a quarter of a period or of the distance to the expected change, within these limits.
const POLL_INTERVALS: [Duration; 2] = [Duration::from_millis(4), Duration::from_millis(250)];

/// Why the last request to a replica failed.
#[derive(Clone, Debug, Default)]
pub(super) struct Failure {
    pub reason: String,
    pub is_busy: bool,
    pub is_port_closed: bool,
}

/// What one replica has said about the loop and the present attempt.
#[derive(Clone, Debug, Default)]
struct ReplicaView {
    name: String,
    failure: Option<Failure>,
    polled_at: Option<Instant>,
    state: Option<Box<LoopView>>,
    /// To the submission; `Some(None)` is an acceptance.
    answer: Option<Option<Refusal>>,
    /// When a poll has last made the submission due again.
    resubmitted_at: Option<Instant>,
    needs_resubmission: bool,
    verdict: Option<Verdict>,
    saved_effect: Option<Effect>,
    /// [`LoopView::member_generation`] and [`LoopView::saved_epochs`] of its last report of `saved_effect`.
    member_generation: u32,
    saved_epochs: Vec<Period>,
}

impl ReplicaView {
    /// Orders the reports of `saved_effect`.
    fn get_report_order(&self) -> (u32, Option<&Period>) {
        (self.member_generation, self.saved_epochs.last())
    }

    fn find_refusal(&self) -> Option<&Refusal> {
        self.answer.as_ref()?.as_ref()
    }

    /// True if its state shows that no step has got `command`, not even one that a new epoch has lost.
    fn rules_out_lost_steps(&self, command: &Command) -> bool {
        let Some(state) = &self.state else { return false };
        // The state at the start of an epoch still names the one before.
        let epoch = if state.is_epoch_start { state.period } else { state.certified.epoch };
        let has_same_epoch = !state.is_epoch_start && command.base.is_some_and(|base| base.epoch == epoch);
        let is_ended = matches!(self.verdict, Some(Verdict::Conflict | Verdict::Lapsed));
        is_ended && (has_same_epoch || epoch <= *command.periods.start())
    }

    /// True if it has held `command` since before its first period, and has executed no step that accepted it.
    fn denies_execution(&self, command: &Command) -> bool {
        let last_change = self.state.as_ref().and_then(|state| state.last_executed_change);
        let is_ended = matches!(self.verdict, Some(Verdict::Conflict | Verdict::Lapsed));
        is_ended && self.answer == Some(None) && last_change.is_some_and(|period| period < *command.periods.start())
    }

    fn describe_state(&self, has_attempt: bool) -> Option<String> {
        let state = match (self.verdict, &self.failure, self.find_refusal()) {
            (Some(Verdict::Accepted(Effect::InEffect(_))), ..) if self.saved_effect.is_some() => return None,
            (_, Some(failure), _) => format!("did not answer: {}", failure.reason.escape_debug()),
            (Some(Verdict::Accepted(Effect::Pending)), ..) if self.saved_effect.is_some() => "has it pending".into(),
            (Some(Verdict::Accepted(_)), ..) => "has not saved it; `status` shows whether its disk has failed".into(),
            (_, _, Some(refusal)) => format!("refused: {}", refusal.reason.escape_debug()),
            (Some(Verdict::Unknown), ..) => "has a state that does not show what became of it".into(),
            (Some(Verdict::Conflict | Verdict::Lapsed), ..) => {
                "has a state in which it can no longer take effect".into()
            }
            _ if self.answer.is_some() => "accepted it, but has not reported it in effect".into(),
            _ if has_attempt && self.state.is_some() => "has not answered the submission".into(),
            _ if self.state.is_some() => {
                "answered, but too few agree with it, or its peers have not confirmed its time".into()
            }
            _ if self.polled_at.is_some() => {
                "has no certified state of the loop, or its peers have not confirmed its time, or the loop was removed"
                    .into()
            }
            _ => "did not answer".into(),
        };
        Some(format!("{} {state}", self.name))
    }
}

struct Attempt {
    command: Command,
    /// The ends of its first period and of that of its start, when their states are certified.
    due_at: [Instant; 2],
    /// When it counts as not confirmed, and when as still pending.
    deadlines: [Instant; 2],
    /// The period of a start for which the client does not wait. Being pending is then its effect.
    distant_period: Option<Period>,
    /// Set once 2 replicas report its effect.
    save_deadline: Option<Instant>,
    /// Set once 2 replicas report that a new epoch has ended it.
    denial_deadline: Option<Instant>,
}

/// One request on its way.
pub(super) struct Tracker {
    request: Request,
    timing: Timing,
    /// All attempts share it.
    id: u64,
    /// Whether the values and the fallback latch.
    pub latching_flags: [bool; 2],
    /// On this host's clock, if the request may have waited for its site since then.
    pub issued_at: Option<Time>,
    /// It gives each attempt its values.
    pub derived_request: Option<DerivedRequest>,
    /// Of the last [`Derivation`].
    is_renewal: bool,
    /// The last state that was read has a command or a schedule with the request's values.
    has_equal_command: bool,
    /// The replicas have corrected `latching_flags`.
    has_reported_flags: bool,
    sequence: Option<u64>,
    /// Of the last attempt's [`Plan`].
    requested_period: Option<Period>,
    /// That of the state which the first attempt has read.
    first_trip_count: Option<u32>,
    /// `None` while the next one waits for its base.
    attempt: Option<Attempt>,
    /// When that wait began.
    reading_since: Instant,
    pub attempt_count: usize,
    lapse_count: usize,
    /// A new epoch may have followed an attempt, which may so have been in force in steps that were lost.
    may_have_acted: bool,
    /// The shortest so far, which a faulty replica cannot prolong.
    request_duration: Option<Duration>,
    views: [ReplicaView; REPLICA_COUNT],
    pub result: Option<DispatchResult>,
}

/// Returns a value that at least `count` of `values` equal.
fn find_shared_value<T: PartialEq>(values: impl Iterator<Item = T> + Clone, count: usize) -> Option<T> {
    values.clone().find(|value| values.clone().filter(|other| other == value).count() >= count)
}

impl Tracker {
    pub fn new(request: Request, id: u64, timing: Timing, names: [String; REPLICA_COUNT], now: Instant) -> Self {
        Self {
            request,
            timing,
            id,
            latching_flags: [false; 2],
            issued_at: None,
            derived_request: None,
            is_renewal: false,
            has_equal_command: false,
            has_reported_flags: false,
            sequence: None,
            requested_period: None,
            first_trip_count: None,
            attempt: None,
            reading_since: now,
            attempt_count: 0,
            lapse_count: 0,
            may_have_acted: false,
            request_duration: None,
            views: names.map(|name| ReplicaView { name, ..ReplicaView::default() }),
            result: None,
        }
    }

    pub fn is_reading(&self) -> bool {
        self.result.is_none() && self.attempt.is_none()
    }

    /// Returns the command that `replica` has yet to answer.
    pub fn find_submission(&self, replica: usize) -> Option<&Command> {
        let is_due = self.views[replica].answer.is_none() || self.views[replica].needs_resubmission;
        Some(&self.attempt.as_ref().filter(|_| self.result.is_none() && is_due)?.command)
    }

    fn is_trip(&self) -> bool {
        self.request == Request::Trip || self.latching_flags[0]
    }

    pub fn needs_poll(&self, replica: usize, now: Instant) -> bool {
        self.find_poll_time(replica, now).is_some_and(|time| time <= now)
    }

    /// Returns when `replica` is to be asked for its state, unless that is no longer needed.
    pub fn find_poll_time(&self, replica: usize, now: Instant) -> Option<Instant> {
        let (view, due_at) =
            (&self.views[replica], self.attempt.as_ref().map_or([self.reading_since; 2], |attempt| attempt.due_at));
        let distance = due_at.iter().map(|&instant| instant.max(now) - instant.min(now)).min().unwrap_or_default();
        let interval =
            (distance.max(to_duration(self.timing.period_ns)) / 4).clamp(POLL_INTERVALS[0], POLL_INTERVALS[1]);
        let awaits_start = self.attempt.as_ref().is_some_and(|attempt| attempt.distant_period.is_none());
        let is_saved = view.saved_effect.is_some_and(|effect| effect != Effect::Pending || !awaits_start)
            && view.verdict == view.saved_effect.map(Verdict::Accepted)
            && self.views.iter().all(|other| other.get_report_order() <= view.get_report_order());
        (self.result.is_none() && !is_saved)
            .then(|| view.polled_at.map_or(due_at[0], |at| due_at[0].max(at + interval)))
    }

    pub fn store_answer(&mut self, replica: usize, refusal: Option<Refusal>) {
        let view = &mut self.views[replica];
        (view.answer, view.failure, view.needs_resubmission) = (Some(refusal), None, false);
    }

    pub fn store_failure(&mut self, replica: usize, failure: Failure) {
        let view = &mut self.views[replica];
        (view.failure, view.state) = (Some(failure), None);
    }

    /// An effect stays known after later commands have evicted its receipt.
    pub fn store_state(&mut self, replica: usize, state: Option<LoopView>, now: Instant) {
        let view = &mut self.views[replica];
        if let Some((state, Attempt { command, .. })) = state.as_ref().zip(self.attempt.as_ref()) {
            let verdict = state.certified.find_verdict(command, state.period);
            let has_effect = matches!(view.verdict, Some(Verdict::Accepted(effect)) if effect != Effect::Pending);
            view.verdict = if verdict == Verdict::Unknown && has_effect { view.verdict } else { Some(verdict) };
            let saved = state.saved.as_deref().unwrap_or(&state.certified);
            let saved_effect = saved.find_effect(command.compute_receipt_id());
            if saved_effect.is_some() {
                (view.saved_effect, view.member_generation) = (saved_effect, state.member_generation);
                view.saved_epochs.clone_from(&state.saved_epochs);
            }
            let is_missing = command.is_immediate_trip() && matches!(verdict, Verdict::Open | Verdict::Unknown);
            if is_missing && now >= *view.resubmitted_at.get_or_insert(now) + RESUBMISSION_INTERVAL {
                (view.needs_resubmission, view.resubmitted_at) = (true, Some(now));
            }
        }
        (view.state, view.failure, view.polled_at) = (state.map(Box::new), None, Some(now));
    }

    pub fn note_request_duration(&mut self, duration: Duration) {
        self.request_duration = Some(self.request_duration.map_or(duration, |shortest| shortest.min(duration)));
    }

    /// Returns what a slow link adds to each timeout.
    fn get_link_extension(&self) -> Duration {
        EXTENSION_REQUEST_COUNT * self.request_duration.unwrap_or_default()
    }

    fn count_views(&self, is_counted: impl Fn(&ReplicaView) -> bool) -> usize {
        self.views.iter().filter(|view| is_counted(view)).count()
    }

    /// Returns the state on which the next attempt can build. One that 3 replicas share has every confirmed command. One
    /// that 2 share is genuine, and if it is outdated, the attempt ends in a conflict.
    pub fn find_base(&self, now: Instant) -> Option<&LoopView> {
        let is_last_resort = now >= self.reading_since + BATCHING_TIMEOUT
            || self.count_views(|view| view.failure.is_some()) > REPLICA_COUNT - QUORUM_SIZE;
        let states = self.views.iter().filter_map(|view| view.state.as_deref());
        let base = find_shared_view(states, if is_last_resort { WEAK_QUORUM_SIZE } else { QUORUM_SIZE })?;
        // The new epoch would refuse a command for its first state. The next certificate names it, unless every step fails.
        let timeout = BATCHING_TIMEOUT + to_duration(self.timing.get_tick(CERTIFICATE_PERIOD_COUNT));
        (self.is_trip() || !base.is_epoch_start || now >= self.reading_since + timeout).then_some(base)
    }

    /// True if `state` has taken a request that was issued later than this one, and replaces its `action`.
    fn is_superseded(&self, state: &CommandState, action: &Action, time: &SigningTime) -> bool {
        let is_exempt = self.is_trip() || self.request == Request::Reset && !state.is_tripped;
        let (Some(issued_at), Some(latest_ms)) = (self.issued_at, state.order.find_issue_time(action)) else {
            return false;
        };
        // An issue in the future is from a wrong clock. It counts only if the loop has changed during the wait.
        let issue_period = self.timing.get_period(time.loop_time - (time.wall_time - issued_at));
        let is_recent = latest_ms as Time <= time.wall_time / 1_000_000 || state.change_period >= issue_period;
        let is_later = is_recent && latest_ms > self.id >> RANDOM_ID_BIT_COUNT;
        // Whatever the clock of its workstation says, a trip may have come between a reset's issue and its first read.
        let is_unread = self.request == Request::Reset && self.attempt_count == 0 && state.change_period > issue_period;
        !is_exempt && (is_later || is_unread)
    }

    /// A command for a fleet's common start is pending if it can be, so that no other request makes it late. One that may have
    /// waited is not, since it would then replace a later command that arrives before its start.
    fn select_plan(&self, state: &CommandState, mut loop_time: LoopTime, time: &SigningTime) -> Plan {
        let offset = loop_time.find_offset();
        let plan_attempt = |request: &Request| request.plan_attempt(time, offset, self.latching_flags, self.sequence);
        if let Request::Command(command @ request::Command { activation: Activation::CommonStart(utc), .. }) =
            &self.request
            && self.issued_at.is_none()
            && !self.is_trip()
        {
            let activation = Activation::Time(*utc);
            let plan = plan_attempt(&Request::Command(request::Command { activation, ..command.clone() }));
            let (period, period_ns) = (plan.first_period, self.timing.period_ns);
            let command = Command::from_action(self.id, period..=period, plan.action.clone());
            let command = Command { base: Some(state.get_base()), ..command };
            loop_time.advance(period, period_ns, false);
            let result = state.clone().apply_command(&command, &mut loop_time, StepTime { period, period_ns });
            if result.is_ok() && plan.timing_result.is_ok() {
                return plan;
            }
        }
        plan_attempt(&self.request)
    }

    /// Returns what has changed since the request was planned, if that rules it out. `state` is that of the first period.
    fn find_changed_precondition(&self, state: &CommandState, plan: &Plan) -> Option<String> {
        let has_later_start = |(period, utc): (Period, Time)| {
            state.order.start_ms as Time * 1_000_000 > utc.saturating_add(self.timing.period_ns * 3 / 2)
                && state.started.iter().any(|entry| entry.effect_period.is_none_or(|other| other > period))
        };
        match self.request {
            Request::Switch { previous: hash, .. } | Request::KeepProgram { hash } if hash != state.program.hash => {
                Some("another command has changed the controller or the parameters meanwhile".into())
            }
            Request::LoadSchedule { ref base, .. } => base.check_state(state).err().map(|error| error.to_string()),
            _ if !self.is_trip() && plan.requested_start.is_some_and(has_later_start) => {
                Some("its start has passed, and a command with a later start is in force".into())
            }
            _ => None,
        }
    }

    /// True if the loop has not run recently. It may resume in a new epoch, after which nothing shows whether a lost step has got
    /// an attempt, so none could follow. A request therefore waits for the loop as long as an attempt would.
    fn is_waiting_for_loop(&self, base_period: Period, time: &SigningTime) -> bool {
        let age = to_duration(time.loop_time - self.timing.get_tick(base_period + CERTIFICATE_PERIOD_COUNT));
        let is_stalled = age > BATCHING_TIMEOUT + self.get_link_extension();
        let timeout = to_duration(self.timing.get_tick(count_valid_periods(false, self.timing.period_ns)));
        is_stalled && !self.is_repeatable() && time.now < self.reading_since + timeout + REQUEST_TIMEOUT
    }

    /// True if it does no harm to take effect again after lost steps.
    fn is_repeatable(&self) -> bool {
        use Request::*;
        self.is_trip() || matches!(self.request, Reset | SetTime { .. } | CancelPending | KeepProgram { .. })
    }

    /// Derives the request's values, if it has a function for that, from `state` as the attempt's first step will have it. Returns
    /// the last period in which those values hold, since a start, an expiry or a row changes the values in force but not the
    /// state's version. Returns `None` if the attempt must wait.
    fn derive_values(
        &mut self,
        mut state: CommandState,
        mut loop_time: LoopTime,
        time: &SigningTime,
    ) -> anyhow::Result<Option<Period>> {
        let (Some(derived), Request::Command(command)) = (&self.derived_request, &mut self.request) else {
            return Ok(Some(Period::MAX));
        };
        let Some(first_period) = derived.select_first_period(time) else { return Ok(None) };
        let step @ StepTime { period_ns, .. } = StepTime { period: first_period, period_ns: self.timing.period_ns };
        loop_time.advance(first_period, period_ns, false);
        state.advance_to(&loop_time, step);
        let Some(Derivation { values, duration, is_renewal }) = (derived.derive_command)(&state, &loop_time, step)?
        else {
            return Ok(None);
        };
        (command.values, command.duration, self.is_renewal) = (values, Some(duration), is_renewal);
        command.activation = Activation::Period(first_period);
        let (start, schedule) = (loop_time.get_interval().earliest, state.schedule.as_ref());
        let row_start = schedule.filter(|_| state.started.is_empty()).and_then(|it| it.window.find_next_start(start));
        let change = state.find_next_change().into_iter().chain(row_start).min();
        let change_delay = change.filter(|_| loop_time.find_offset().is_some()).map(|change| change - start);
        let validity = change_delay.unwrap_or(Time::MAX).min(to_time(duration));
        Ok(Some(first_period + (validity - 1) / period_ns))
    }

    /// Creates the next attempt for the state of [`Self::find_base`], or ends the request if that state refuses it.
    /// `is_other_build` says that the replicas' controller may declare other values as latching than this host's.
    pub fn start_attempt(&mut self, time: &SigningTime, signer: SignerId, is_other_build: bool) {
        let base = self.find_base(time.now).filter(|base| !self.is_waiting_for_loop(base.period, time));
        let Some(LoopView { certified: mut state, time: mut loop_time, .. }) = base.cloned() else { return };
        let last_period = match self.derive_values(state.clone(), loop_time, time) {
            Ok(Some(last_period)) => last_period,
            Ok(None) => return,
            Err(error) => return self.finish(Outcome::Refused { replies: vec![format!("{error:#}")] }),
        };
        // A tripped loop takes only latching values, and the replicas say so if these are none.
        self.latching_flags[0] |= state.is_tripped && is_other_build && !self.has_reported_flags;
        let plan = self.select_plan(&state, loop_time, time);
        let (period_ns, mut first_state) = (self.timing.period_ns, state.clone());
        loop_time.advance(plan.first_period, period_ns, false);
        first_state.advance_to(&loop_time, StepTime { period: plan.first_period, period_ns });
        let changed_precondition = self.find_changed_precondition(&first_state, &plan);
        let Plan { first_period, requested_start, mut action, timing_result } = plan;
        self.requested_period = requested_start.map(|(period, _)| period);
        let mut start_period = first_period;
        if let Action::Set(setting) = &mut action {
            if self.is_renewal {
                setting.sequence_rule = SequenceRule::Renewal;
            }
            self.sequence = Some(setting.sequence);
            start_period = first_period.saturating_add_unsigned(setting.delay_period_count);
        }
        let base = Some(state.get_base());
        let mut command = Command { id: self.id, is_operator_request: true, signer, base, periods: 0..=0, action };
        let valid_period_count = count_valid_periods(command.is_immediate_trip(), period_ns);
        command.periods = first_period..=last_period.min(first_period.saturating_add(valid_period_count - 1));
        let has_new_trip = *self.first_trip_count.get_or_insert(state.trip_count) != state.trip_count;
        let is_superseded = self.is_superseded(&state, &command.action, time);
        self.has_equal_command = match &self.request {
            Request::Command(command) => state.list_entries().any(|entry| entry.target.values == command.values),
            Request::LoadSchedule { hash, .. } => state.schedule.as_ref().is_some_and(|it| it.hash == *hash),
            _ => false,
        };
        let result = state.apply_command(&command, &mut loop_time, StepTime { period: first_period, period_ns });
        // A scheduled trip starts before the first period. The attempt then ends in a conflict, or passes if that is cancelled.
        let result = if result == Err(commands::Refusal::OutdatedBase) { Ok(()) } else { result };
        let refusals = [result.as_ref().err(), timing_result.as_ref().err().and_then(|error| error.downcast_ref())];
        let needs_time =
            matches!(command.action, Action::SetTime(_)) || refusals.contains(&Some(&commands::Refusal::TimeUnknown));
        let reason = match (result, timing_result) {
            _ if is_superseded => "a later command, trip or reset has reached the loop first".into(),
            _ if needs_time && !time.is_precise => {
                // A third replica may still answer.
                if time.now < self.reading_since + REQUEST_TIMEOUT + self.get_link_extension() {
                    return;
                }
                "setting the loop's time needs prompt answers of 3 replicas that agree on the period".into()
            }
            (Err(refusal), _) if needs_time && time.utc.is_none() && refusal == commands::Refusal::TimeUnknown => {
                format!("{refusal} on a host whose clock is right. This host's differs from the replicas' by over 2 s")
            }
            (Err(refusal), _) => refusal.to_string(),
            _ if has_new_trip && !command.is_immediate_trip() => "an operator's trip has intervened".into(),
            _ if changed_precondition.is_some() => changed_precondition.unwrap_or_default(),
            (_, Err(error)) => error.to_string(),
            (Ok(()), Ok(())) => {
                let get_instant = |period| time.now + to_duration(self.timing.get_tick(period) - time.loop_time);
                let get_deadline =
                    |period| get_instant(period + valid_period_count + CERTIFICATE_PERIOD_COUNT) + REQUEST_TIMEOUT;
                let distant_period = time.is_distant(start_period).then_some(start_period);
                let start_period = if distant_period.is_some() { first_period } else { start_period };
                // After a new epoch, a loop that knows no time needs up to the whole delay again to reach the start.
                let deadlines = [first_period, 2 * start_period - first_period].map(get_deadline);
                let due_at = [first_period + 1, start_period + 1].map(get_instant);
                self.attempt = Some(Attempt {
                    command,
                    due_at,
                    deadlines,
                    distant_period,
                    save_deadline: None,
                    denial_deadline: None,
                });
                self.attempt_count += 1;
                for view in &mut self.views {
                    (view.answer, view.resubmitted_at, view.verdict, view.saved_effect) = (None, None, None, None);
                }
                return;
            }
        };
        self.finish(Outcome::Refused { replies: vec![reason] });
    }

    fn finish(&mut self, outcome: Outcome) {
        let outcome = match outcome {
            Outcome::Refused { mut replies } | Outcome::Unreachable { mut replies } if self.may_have_acted => {
                replies.push("it is not in force, but may have been in steps that a new epoch has lost".into());
                Outcome::Unconfirmed { replies }
            }
            _ => outcome,
        };
        let has_equal_command = self.has_equal_command && matches!(outcome, Outcome::Refused { .. });
        let late_period_count = match (&outcome, self.requested_period) {
            (&Outcome::InEffect { period }, Some(requested)) => Some(period - requested).filter(|&count| count > 0),
            _ => None,
        };
        self.result = Some(DispatchResult {
            outcome,
            sequence: self.sequence,
            late_period_count,
            has_equal_command,
            is_trip: self.is_trip(),
            warnings: Vec::new(),
        });
    }

    fn list_replies(&self) -> Vec<String> {
        self.views.iter().filter_map(|view| view.describe_state(self.attempt.is_some())).collect()
    }

    /// Sets `result` if waiting beyond `now` is of no use, or ends an attempt that another must follow.
    pub fn update_result(&mut self, now: Instant) {
        // A busy replica may have more to report.
        let is_busy = self.count_views(|view| view.failure.as_ref().is_some_and(|failure| failure.is_busy)) > 0;
        let extension = self.get_link_extension() + if is_busy { BUSY_TIMEOUT } else { Duration::ZERO };
        let outcome = match self.attempt {
            _ if self.result.is_some() => return,
            None => self.find_reading_failure(now, extension),
            Some(_) => self.find_outcome(now, extension),
        };
        outcome.into_iter().for_each(|outcome| self.finish(outcome));
    }

    fn count_closed_ports(&self) -> usize {
        self.count_views(|view| view.failure.as_ref().is_some_and(|failure| failure.is_port_closed))
    }

    fn find_reading_failure(&self, now: Instant, extension: Duration) -> Option<Outcome> {
        let timeout = REQUEST_TIMEOUT + BATCHING_TIMEOUT + to_duration(self.timing.get_tick(CONFIRMATION_PERIOD_COUNT));
        let has_all_results = self.views.iter().all(|view| view.failure.is_some() || view.polled_at.is_some());
        let is_down = self.attempt_count == 0 && self.count_closed_ports() >= QUORUM_SIZE && has_all_results;
        // A first request may still be waiting for DNS.
        let timeout = timeout + if has_all_results { Duration::ZERO } else { LOOKUP_TIMEOUT };
        // A request with a base may wait for a stalled loop.
        let wait = to_duration(self.timing.get_tick(count_valid_periods(false, self.timing.period_ns)));
        let timeout = timeout + if self.find_base(now).is_some() { wait } else { Duration::ZERO };
        (is_down || now >= self.reading_since + timeout + extension)
            .then(|| Outcome::Unreachable { replies: self.list_replies() })
    }

    /// Returns whether a step that a new epoch has lost may have got the attempt, or `None` while a replica may still rule that out.
    /// The equipment needs the votes of 2 replicas, so all must deny it, except one whose process is down and so the faulty one.
    fn may_have_lost_step(&mut self, now: Instant) -> Option<bool> {
        let command = &self.attempt.as_ref()?.command;
        let denial_count = self.count_views(|view| view.denies_execution(command));
        if self.count_views(|view| view.rules_out_lost_steps(command)) >= WEAK_QUORUM_SIZE
            || denial_count + self.count_closed_ports().min(1) == REPLICA_COUNT
        {
            return Some(false);
        }
        let is_repeatable = self.is_repeatable();
        let deadline = *self.attempt.as_mut()?.denial_deadline.get_or_insert(now + REQUEST_TIMEOUT);
        (is_repeatable || now >= deadline).then_some(true)
    }

    /// Returns the effect that 3 replicas have saved, and have held in one epoch and one generation of the members.
    fn find_saved_effect(&self) -> Option<Effect> {
        // An incoming member has only what 3 of the former ones had saved before they acknowledged its replacement.
        // An epoch between those of two reports may lack the command, and outranks the earlier disk.
        let count_reports = |view: &ReplicaView, epoch: &Period| {
            let is_equal = |other: &&ReplicaView| {
                (other.saved_effect, other.member_generation) == (view.saved_effect, view.member_generation)
                    && (other.saved_epochs.is_empty() || other.saved_epochs.contains(epoch))
            };
            self.views.iter().filter(is_equal).count()
        };
        let has_quorum = |view: &&ReplicaView| {
            view.saved_epochs.iter().chain([&0]).any(|epoch| count_reports(view, epoch) >= QUORUM_SIZE)
        };
        self.views.iter().filter(has_quorum).find_map(|view| view.saved_effect)
    }

    fn find_outcome(&mut self, now: Instant, extension: Duration) -> Option<Outcome> {
        let verdicts = self.views.each_ref().map(|view| view.verdict);
        let effects = verdicts.iter().filter_map(|verdict| match verdict {
            Some(Verdict::Accepted(effect)) => Some(*effect),
            _ => None,
        });
        let saved_effect = self.find_saved_effect();
        let distant_period = self.attempt.as_ref()?.distant_period;
        let is_final = |effect: &Effect| *effect != Effect::Pending || distant_period.is_some();
        let shared_effect = find_shared_value(effects.clone().filter(is_final), WEAK_QUORUM_SIZE);
        let save_timeout = SAVE_TIMEOUT + to_duration(self.timing.get_tick(CERTIFICATE_PERIOD_COUNT));
        let attempt = self.attempt.as_mut()?;
        if let Some(effect) = saved_effect.filter(is_final).or(shared_effect) {
            let is_saved = saved_effect == Some(effect);
            if !is_saved && now < *attempt.save_deadline.get_or_insert(now + save_timeout) + extension {
                return None;
            }
            return Some(match (effect, distant_period) {
                (Effect::InEffect(period), _) if is_saved => Outcome::InEffect { period },
                (Effect::InEffect(period), _) => Outcome::Unsaved { period, replies: self.list_replies() },
                // A power loss ends the epoch, and with it the switch.
                (Effect::Failed, _) => Outcome::Refused { replies: vec![super::CONVERSION_FAILURE.into()] },
                (Effect::Expired, _) if is_saved => Outcome::Expired,
                (Effect::Removed, _) if is_saved => Outcome::Cancelled,
                (Effect::Pending, Some(period)) if is_saved => Outcome::Scheduled { period },
                _ => Outcome::Unconfirmed { replies: self.list_replies() },
            });
        }
        let [entry_deadline, start_deadline] = attempt.deadlines.map(|deadline| deadline + extension);
        if effects.count() >= WEAK_QUORUM_SIZE {
            return (now >= start_deadline).then(|| match saved_effect {
                Some(_) => Outcome::Pending { replies: self.list_replies() },
                None => Outcome::Unconfirmed { replies: self.list_replies() },
            });
        }
        let count_verdicts = |verdict| verdicts.iter().filter(|&&other| other == Some(verdict)).count();
        let conflict_count = count_verdicts(Verdict::Conflict);
        let invalid_count = self.count_views(|view| view.find_refusal().is_some_and(|refusal| refusal.is_invalid));
        let is_invalid = invalid_count >= WEAK_QUORUM_SIZE;
        if conflict_count + count_verdicts(Verdict::Lapsed) >= WEAK_QUORUM_SIZE {
            // A trip outlasts its epoch, so a replay passes once a power loss has undone the trip that it conflicts with.
            let may_be_replayed = conflict_count > 0 && self.attempt.as_ref()?.command.is_immediate_trip();
            self.may_have_acted |= !is_invalid && (may_be_replayed || self.may_have_lost_step(now)?);
            self.lapse_count += usize::from(conflict_count < WEAK_QUORUM_SIZE);
            return self.repeat_attempt(now);
        }
        let reported_flags = self.views.iter().filter_map(|view| view.find_refusal()?.latching_flags);
        if let Some(flags) = find_shared_value(reported_flags, WEAK_QUORUM_SIZE) {
            (self.latching_flags, self.has_reported_flags) = (flags, true);
            self.views.iter_mut().for_each(|view| view.answer = None);
            return self.repeat_attempt(now);
        }
        // No replica remembers a refusal, and a faulty one can replay the command. So a reason that can pass is final only once
        // the command has lapsed.
        let has_all_answers = self.views.iter().all(|view| view.answer.is_some() || view.failure.is_some());
        let has_quorum = self.count_views(|view| view.find_refusal().is_some()) >= QUORUM_SIZE;
        if is_invalid && (has_quorum || has_all_answers || now >= entry_deadline) {
            return Some(Outcome::Refused { replies: self.list_replies() });
        }
        (now >= entry_deadline).then(|| Outcome::Unconfirmed { replies: self.list_replies() })
    }

    /// Ends an attempt that no step accepts. Returns the outcome if no other follows.
    fn repeat_attempt(&mut self, now: Instant) -> Option<Outcome> {
        let replies = if self.count_views(|view| view.find_refusal().is_some()) >= WEAK_QUORUM_SIZE {
            self.list_replies()
        } else if self.may_have_acted && !self.is_repeatable() {
            vec!["a new epoch has ended it; `status` shows whether the step fails".into()]
        } else if self.lapse_count >= LAPSE_COUNT_MAX {
            vec![format!(
                "an outage or a new epoch has ended {LAPSE_COUNT_MAX} attempts; `status` shows whether the step fails"
            )]
        } else if self.attempt_count >= ATTEMPT_COUNT_MAX {
            vec![format!("other commands have changed the loop during each of {ATTEMPT_COUNT_MAX} attempts")]
        } else {
            (self.attempt, self.reading_since) = (None, now);
            return None;
        };
        Some(Outcome::Refused { replies })
    }
}

#[cfg(test)]
mod model_tests;
#[cfg(test)]
mod tests;
