//! A control step that a worker has claimed, and how long each loop's step is expected to take.

use super::suspension_token::SuspensionToken;
use crate::constants::{SHORT_STEP_DURATION, SLOW_STEP_DURATION, UNSPECULATED_PERIODS};
use crate::{Host, Node, Work};
use quorumloop_controller::{Prefetcher, Step, StepContext, StepError, Suspension};
use quorumloop_protocol::{StepFailure, StepJob, Timing};
use quorumloop_wire::{Period, PrefetchRange, Time};
use std::sync::{Arc, Weak};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The lower of a loop's last two step durations, which ignores a single preemption.
#[derive(Clone, Copy, Default)]
pub struct StepEstimate {
    pub duration: Time,
    last_duration: Option<Time>,
    /// The longest processor time of a step that was suspended.
    suspended_duration_max: Time,
    /// The last step crashed or timed out.
    pub was_aborted: bool,
    /// The monotonic time until which the loop executes only decided values.
    unspeculated_until: Time,
    /// The period and a hash of the arguments of the last step that timed out. If a rejoin replays it, it fails at once.
    /// Replicas would otherwise keep rejoining from those that are still busy with it, and never start a new epoch.
    pub timed_out_step: Option<(Period, u64)>,
}

impl StepEstimate {
    #[inline]
    pub fn add_result(&mut self, step: &mut ClaimedStep, now: Time, period_ns: Time) {
        if step.job.failure == Some(StepFailure::Timeout) {
            self.timed_out_step = Some((step.job.period, hash_arguments(&mut step.job)));
        }
        self.was_aborted = step.job.failure.is_some_and(StepFailure::is_abort);
        if self.was_aborted {
            self.unspeculated_until = now + UNSPECULATED_PERIODS * period_ns;
        } else {
            self.duration = self.last_duration.replace(step.duration).unwrap_or(step.duration).min(step.duration);
            if step.was_suspended {
                self.suspended_duration_max = self.suspended_duration_max.max(step.duration);
            }
        }
    }

    pub fn get_duration_max(&self) -> Time {
        self.duration.max(self.suspended_duration_max)
    }

    /// True if the step may miss its deadline unless it starts before a recovery ballot has ended.
    #[inline]
    pub fn needs_early_start(&self, timing: Timing) -> bool {
        self.get_duration_max() > (timing.period_ns - timing.get_hop_time(0, 8)).max(timing.delay_bound_ns)
    }

    /// An undecided value may have aborted the loop's step, and a quick step gains little from running early.
    pub fn allows_speculation(&self, now: Time) -> bool {
        now >= self.unspeculated_until || self.duration > SLOW_STEP_DURATION
    }

    /// Reading the clock would add a tenth to such a step.
    pub fn was_short(&self) -> bool {
        self.last_duration.is_some_and(|duration| duration <= SHORT_STEP_DURATION)
    }

    pub fn is_slow(&self) -> bool {
        self.duration > SLOW_STEP_DURATION || self.was_aborted
    }
}

#[cold]
pub fn hash_arguments(job: &mut StepJob) -> u64 {
    let (input, state, _) = job.get_arguments();
    input.frames.iter().fold(xxh3_64(state), |hash, frame| xxh3_64_with_seed(frame, hash))
}

/// The rows that the visit after a batch copies. They were last used a period or more ago; see `journal/replica-work.md`.
#[derive(Default)]
pub struct UpcomingRows {
    /// Takes the result of this step.
    pub result: PrefetchRange,
    /// The state for a step of the next batch.
    pub state: PrefetchRange,
}

impl Prefetcher for UpcomingRows {
    fn prefetch_memory(&self) {
        self.result.prefetch_lines();
        self.state.prefetch_lines();
    }
}

pub struct ClaimedStep {
    pub loop_index: usize,
    pub job: StepJob,
    pub upcoming_rows: UpcomingRows,
    pub error: Option<StepError>,
    pub duration: Time,
    /// The loop's, when the step was claimed.
    pub estimate: StepEstimate,
    pub suspension: Option<Box<dyn Suspension>>,
    /// See [`Self::create_suspension_token`].
    pub token: Option<Arc<SuspensionToken>>,
    pub was_suspended: bool,
    pub is_deferred: bool,
    /// It has ended, and its suspension was not dropped.
    pub has_result: bool,
}

impl ClaimedStep {
    pub fn new(job: StepJob) -> Self {
        Self {
            loop_index: 0,
            job,
            upcoming_rows: UpcomingRows::default(),
            error: None,
            duration: 0,
            estimate: StepEstimate::default(),
            suspension: None,
            token: None,
            was_suspended: false,
            is_deferred: false,
            has_result: false,
        }
    }

    #[inline]
    pub fn is_suspended(&self) -> bool {
        self.suspension.is_some()
    }

    /// Returns a reference that is dead once the suspended step has ended or has been dropped.
    pub fn create_suspension_token(&mut self, overdue_at: Time) -> Weak<SuspensionToken> {
        Arc::downgrade(self.token.insert(Arc::new(SuspensionToken::new(self.job.priority, overdue_at))))
    }

    pub fn has_token(&self) -> bool {
        self.token.is_some()
    }

    /// Ends the step without a result.
    pub fn drop_suspension(&mut self) {
        self.suspension = None;
    }

    /// Continues the suspended step for `time_slice`.
    pub fn resume_step(&mut self, node: &Node, time_slice: Time, host: &mut dyn Host) {
        let suspension = self.suspension.take().expect("the step is suspended");
        let mut step = create_step(&mut self.job, node);
        host.note_work(Work::TimeSlice(suspension.resume_step(&mut step, time_slice)));
        let outcome = take_outcome(&mut step);
        drop(step);
        self.store_outcome(outcome, 0);
        self.was_suspended = true;
    }

    #[inline(always)]
    pub fn store_outcome(&mut self, (result, duration, suspension, is_deferred): Outcome, estimated_duration: Time) {
        (self.duration, self.suspension) = (duration.unwrap_or(estimated_duration), suspension);
        (self.is_deferred, self.was_suspended) = (is_deferred, false);
        self.has_result = self.suspension.is_none() && !is_deferred;
        if let (Err(error), false) = (result, is_deferred) {
            (self.job.failure, self.error) = (Some(classify_step_error(&error)), Some(error));
        }
    }
}

/// What a [`Step`] holds besides its borrowed arguments.
pub type Outcome = (Result<(), StepError>, Option<Time>, Option<Box<dyn Suspension>>, bool);

#[inline]
pub fn take_outcome(step: &mut Step) -> Outcome {
    (std::mem::replace(&mut step.result, Ok(())), step.duration, step.suspension.take(), step.is_deferred)
}

#[inline(always)]
pub fn create_step<'a>(job: &'a mut StepJob, node: &Node) -> Step<'a> {
    let (StepJob { loop_id, period, previous_period, is_state_lost, .. }, timing) =
        (&*job, node.cluster.settings.timing);
    let context = StepContext {
        loop_id: *loop_id,
        period: *period,
        previous_period: *previous_period,
        period_ns: timing.period_ns,
        is_state_lost: *is_state_lost,
    };
    let (input, state, setpoints) = job.get_arguments();
    Step::new(context, input.frames, state, setpoints)
}

#[cold]
pub fn classify_step_error(error: &StepError) -> StepFailure {
    match error {
        StepError::NonFiniteSetpoint { .. } => StepFailure::NonFiniteSetpoint,
        StepError::Panic { .. } | StepError::Trap { .. } | StepError::OutOfFuel => StepFailure::Panic,
        StepError::MissingArtifact => StepFailure::MissingArtifact,
        StepError::Crash { .. } => StepFailure::Crash,
        StepError::Timeout => StepFailure::Timeout,
    }
}
