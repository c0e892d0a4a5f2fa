//! Control steps that a worker has claimed, and how long each loop's step is expected to take.

use super::step_timeouts::StepTimeouts;
use crate::constants::{SHORT_STEP_DURATION, SLOW_STEP_DURATION, STEP_BATCH_DURATION, STEP_BATCH_SIZE_MAX};
use crate::{Host, Node, Step};
use quorumloop_controller::{StepContext, StepError};
use quorumloop_protocol::{Settings, StepFailure, StepJob};
use quorumloop_wire::Time;
use std::sync::Arc;

/// The lower of a loop's last two step durations, which ignores a single preemption.
#[derive(Clone, Copy, Default)]
pub struct StepEstimate {
    pub duration: Time,
    last_duration: Option<Time>,
    /// The last step timed out.
    has_timed_out: bool,
    /// The monotonic time until which the loop has the short timeout.
    restricted_until: Time,
}

impl StepEstimate {
    #[inline]
    pub fn add_result(&mut self, step: &ClaimedStep) {
        self.has_timed_out = step.job.failure == Some(StepFailure::Timeout);
        self.restricted_until = self.restricted_until.max(step.estimate.restricted_until);
        if let Some(duration) = step.duration {
            self.duration = self.last_duration.replace(duration).map_or(duration, |last| last.min(duration));
        }
    }

    /// An undecided value may have caused the loop's timeout, and a quick step gains little from running early.
    pub fn allows_speculation(&self, now: Time) -> bool {
        now >= self.restricted_until || self.duration > SLOW_STEP_DURATION
    }

    /// Reading the clock would add a tenth to such a step.
    fn was_short(&self) -> bool {
        self.last_duration.is_some_and(|duration| duration <= SHORT_STEP_DURATION)
    }

    pub fn is_slow(&self) -> bool {
        self.duration > SLOW_STEP_DURATION || self.has_timed_out
    }
}

pub struct ClaimedStep {
    pub loop_index: usize,
    pub job: StepJob,
    pub error: Option<StepError>,
    estimate: StepEstimate,
    /// Measured when the job is executed, unless a timeout is part of the measurement.
    duration: Option<Time>,
}

pub struct StepBatch {
    timeouts: Arc<StepTimeouts>,
    steps: Vec<ClaimedStep>,
    step_count: usize,
    expected_duration: Time,
    is_slow: bool,
    /// Some step may not be short, so each is timed.
    needs_timing: bool,
}

impl StepBatch {
    pub fn new(settings: &Settings, timeouts: Arc<StepTimeouts>) -> Self {
        let steps = (0..STEP_BATCH_SIZE_MAX).map(|_| ClaimedStep {
            loop_index: 0,
            job: StepJob::new(settings),
            error: None,
            estimate: StepEstimate::default(),
            duration: None,
        });
        Self {
            timeouts,
            steps: steps.collect(),
            step_count: 0,
            expected_duration: 0,
            is_slow: false,
            needs_timing: false,
        }
    }

    pub fn clear(&mut self) {
        (self.step_count, self.expected_duration, self.is_slow, self.needs_timing) = Default::default();
    }

    pub fn is_empty(&self) -> bool {
        self.step_count == 0
    }

    pub fn get_step_count(&self) -> usize {
        self.step_count
    }

    pub fn is_full(&self) -> bool {
        self.step_count == STEP_BATCH_SIZE_MAX || self.expected_duration >= STEP_BATCH_DURATION
    }

    pub fn is_slow(&self) -> bool {
        self.is_slow
    }

    pub fn get_expected_duration(&self) -> Time {
        self.expected_duration
    }

    /// `claim` fills in the job. The batch must not be full.
    #[inline]
    pub fn add_step(&mut self, loop_index: usize, estimate: StepEstimate, claim: impl FnOnce(&mut StepJob) -> bool) {
        let step = &mut self.steps[self.step_count];
        if claim(&mut step.job) {
            (step.loop_index, step.estimate) = (loop_index, estimate);
            self.step_count += 1;
            self.expected_duration += if estimate.has_timed_out {
                self.timeouts.get_short_timeout(estimate.duration)
            } else {
                estimate.duration
            };
            self.is_slow |= estimate.is_slow();
            self.needs_timing |= !estimate.was_short();
        }
    }

    pub fn get_steps(&mut self) -> &mut [ClaimedStep] {
        &mut self.steps[..self.step_count]
    }

    pub fn execute_steps(&mut self, node: &Node, host: &mut dyn Host) {
        let (program, period_ns) = (&node.cluster.program, node.cluster.settings.timing.period_ns);
        let group_size = if self.needs_timing { 1 } else { STEP_BATCH_SIZE_MAX };
        let mut started_at = host.read_clock().monotonic;
        for group in self.steps[..self.step_count].chunks_mut(group_size) {
            let mut has_timed_out = false;
            for ClaimedStep { job, error, estimate, .. } in &mut *group {
                let StepJob { loop_id, previous_period, is_state_lost, .. } = *job;
                let (input, state, setpoints) = job.get_arguments();
                let context = StepContext { loop_id, period: input.period, previous_period, period_ns, is_state_lost };
                let timeout = self.timeouts.get_timeout(estimate.duration, estimate.restricted_until, started_at);
                let mut step = Step { program, context, frames: &input.frames, state, setpoints, timeout };
                if let Err(cause) = host.execute_step(&mut step) {
                    if cause == StepError::Timeout {
                        let now = host.read_clock().monotonic;
                        estimate.restricted_until = self.timeouts.note_timeout(estimate.restricted_until, now);
                        has_timed_out = true;
                    }
                    (job.failure, *error) = (Some(classify_error(&cause)), Some(cause));
                }
            }
            let ended_at = host.read_clock().monotonic;
            let total = ended_at - std::mem::replace(&mut started_at, ended_at);
            // If the mean is not short, any one of the steps may have taken all the time. The next sample tells which.
            let mean = total / group.len() as Time;
            let duration = (!has_timed_out).then_some(if mean <= SHORT_STEP_DURATION { mean } else { total });
            group.iter_mut().for_each(|step| step.duration = duration);
        }
    }
}

#[cold]
fn classify_error(error: &StepError) -> StepFailure {
    match error {
        StepError::NonFiniteSetpoint { .. } => StepFailure::NonFiniteSetpoint,
        StepError::Panic { .. } => StepFailure::Panic,
        StepError::Crash { .. } => StepFailure::Crash,
        StepError::Timeout => StepFailure::Timeout,
    }
}
