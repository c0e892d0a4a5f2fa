//! Control steps that a worker has claimed, and how long each loop's step is expected to take.
//!
//! A batch ends after one time slice, whatever its steps were expected to take. A step that outlasts the slice is suspended, and
//! those that have not started are *deferred*: they return to their shard, where any worker can claim them.

use super::suspended_steps::{SuspendedStep, SuspensionToken, get_candidate_slice};
use crate::constants::{
    SHORT_STEP_DURATION, SLOW_STEP_DURATION, STEP_BATCH_DURATION, STEP_BATCH_SIZE_MAX, UNSPECULATED_PERIODS,
};
use crate::visit_log::{EntryReader, EntryWriter};
use crate::{Host, Node, Work};
use arrayvec::ArrayVec;
use quorumloop_controller::{Preemption, Step, StepContext, StepError, StepLimits, Suspension};
use quorumloop_protocol::{Priority, Settings, StepFailure, StepJob, Timing};
use quorumloop_wire::{Period, Time};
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
    timed_out_step: Option<(Period, u64)>,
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
    fn was_short(&self) -> bool {
        self.last_duration.is_some_and(|duration| duration <= SHORT_STEP_DURATION)
    }

    pub fn is_slow(&self) -> bool {
        self.duration > SLOW_STEP_DURATION || self.was_aborted
    }
}

#[cold]
fn hash_arguments(job: &mut StepJob) -> u64 {
    let (input, state, _) = job.get_arguments();
    input.frames.iter().fold(xxh3_64(state), |hash, frame| xxh3_64_with_seed(frame, hash))
}

pub struct ClaimedStep {
    pub loop_index: usize,
    pub job: StepJob,
    pub error: Option<StepError>,
    pub duration: Time,
    /// The loop's, when the step was claimed.
    pub estimate: StepEstimate,
    suspension: Option<Box<dyn Suspension>>,
    /// See [`Self::create_suspension_token`].
    token: Option<Arc<SuspensionToken>>,
    pub was_suspended: bool,
    is_deferred: bool,
    /// It has ended, and its suspension was not dropped.
    has_result: bool,
}

impl ClaimedStep {
    fn new(job: StepJob) -> Self {
        Self {
            loop_index: 0,
            job,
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

    #[inline]
    fn store_outcome(&mut self, (result, duration, suspension, is_deferred): Outcome, estimated_duration: Time) {
        (self.duration, self.suspension) = (duration.unwrap_or(estimated_duration), suspension);
        (self.is_deferred, self.was_suspended) = (is_deferred, false);
        self.has_result = self.suspension.is_none() && !is_deferred;
        if let (Err(error), false) = (result, is_deferred) {
            (self.job.failure, self.error) = (Some(classify_step_error(&error)), Some(error));
        }
    }
}

/// What a [`Step`] holds besides its borrowed arguments.
type Outcome = (Result<(), StepError>, Option<Time>, Option<Box<dyn Suspension>>, bool);

#[inline]
fn take_outcome(step: &mut Step) -> Outcome {
    (std::mem::replace(&mut step.result, Ok(())), step.duration, step.suspension.take(), step.is_deferred)
}

#[inline]
fn create_step<'a>(job: &'a mut StepJob, node: &Node) -> Step<'a> {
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

/// Returns the run time after which steps that should take `expected_duration` may be hung.
pub fn compute_allowance(expected_duration: Time, timing: Timing) -> Time {
    // A step that takes a whole period has no deadline to meet.
    let duration = if expected_duration < timing.period_ns { expected_duration } else { 0 };
    (timing.delay_bound_ns / 2 + 2 * duration).min((duration + timing.delay_bound_ns).max(timing.period_ns / 2))
}

pub struct StepBatch {
    steps: Vec<ClaimedStep>,
    step_count: usize,
    /// The lane of the steps, once they have been executed.
    lane_index: usize,
    time_slice: Time,
    expected_duration: Time,
    /// Some step may not be short, so each is timed.
    needs_timing: bool,
    /// The steps that [`Self::clear`] has removed unfinished.
    pub suspended_steps: Vec<SuspendedStep>,
}

impl StepBatch {
    pub fn new(settings: &Settings) -> Self {
        Self {
            steps: (0..STEP_BATCH_SIZE_MAX).map(|_| ClaimedStep::new(StepJob::new(settings))).collect(),
            step_count: 0,
            lane_index: 0,
            time_slice: 0,
            expected_duration: 0,
            needs_timing: false,
            suspended_steps: Vec::new(),
        }
    }

    /// A suspended step without a token ends, because its shard does not know it and will repeat it.
    pub fn clear(&mut self) {
        for step in &mut self.steps[..self.step_count] {
            if step.suspension.is_some() {
                let mut step = std::mem::replace(step, ClaimedStep::new(step.job.clone()));
                if let Some(token) = step.token.take() {
                    self.suspended_steps.push(SuspendedStep::new(step, token, self.lane_index, self.time_slice));
                }
            }
        }
        (self.step_count, self.expected_duration, self.needs_timing) = Default::default();
    }

    /// Makes a suspended step that has ended the only one of the batch, which must be empty.
    pub fn set_result(&mut self, step: ClaimedStep) {
        (self.steps[0], self.step_count) = (step, 1);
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

    pub fn get_expected_duration(&self) -> Time {
        self.expected_duration
    }

    /// `claim` fills in the job. The batch must not be full.
    #[inline]
    pub fn add_step(&mut self, loop_index: usize, estimate: StepEstimate, claim: impl FnOnce(&mut StepJob) -> bool) {
        let step = &mut self.steps[self.step_count];
        if claim(&mut step.job) {
            (step.loop_index, step.estimate) = (loop_index, estimate);
            if let Some((period, hash)) = estimate.timed_out_step
                && period == step.job.period
                && hash == hash_arguments(&mut step.job)
            {
                step.store_outcome((Err(StepError::Timeout), None, None, false), 0);
            }
            self.step_count += 1;
            self.expected_duration += estimate.duration;
            self.needs_timing |= !estimate.was_short();
        }
    }

    pub fn get_steps(&mut self) -> &mut [ClaimedStep] {
        &mut self.steps[..self.step_count]
    }

    #[inline]
    pub fn get_results(&mut self) -> impl Iterator<Item = &mut ClaimedStep> {
        self.get_steps().iter_mut().filter(|step| step.has_result)
    }

    /// Returns the loop index and the candidate id of each deferred step.
    #[inline]
    pub fn get_deferred_steps(&self) -> impl Iterator<Item = (usize, u64)> {
        let steps = self.steps[..self.step_count].iter().filter(|step| step.is_deferred);
        steps.map(|step| (step.loop_index, step.job.candidate_id))
    }

    /// Writes the results without the causes of failures, which only the records need. Only a failed step is remembered with its readings.
    pub fn write_results(&mut self, writer: &mut EntryWriter) {
        writer.write_word(self.get_results().count() as u64);
        for ClaimedStep { loop_index, job, duration, was_suspended, .. } in self.get_results() {
            writer.write_words([*loop_index as u64, *duration as u64, u64::from(*was_suspended)]);
            writer.write_words(job.encode_header());
            if job.failure.is_some() {
                writer.write_bytes(job.get_readings());
            }
            let (_, state, setpoints) = job.get_arguments();
            writer.write_bytes(state);
            setpoints.iter().for_each(|setpoint| writer.write_word(setpoint.to_bits().into()));
        }
        writer.write_word(self.get_deferred_steps().count() as u64);
        self.get_deferred_steps().for_each(|(index, candidate_id)| writer.write_words([index as u64, candidate_id]));
    }

    pub fn read_results(&mut self, reader: &mut EntryReader) {
        self.step_count = reader.read_size();
        for step in self.get_steps() {
            let ([loop_index, duration, was_suspended], job) = (reader.read_words(), &mut step.job);
            (step.loop_index, step.duration, step.has_result) = (loop_index as usize, duration as Time, true);
            (step.was_suspended, step.is_deferred) = (was_suspended != 0, false);
            job.decode_header(reader.read_words());
            if job.failure.is_some() {
                reader.read_bytes(job.get_readings());
            }
            let (_, state, setpoints) = job.get_arguments();
            reader.read_bytes(state);
            setpoints.fill_with(|| f32::from_bits(reader.read_size() as u32));
        }
        for _ in 0..reader.read_size() {
            let ([loop_index, candidate_id], step) = (reader.read_words(), &mut self.steps[self.step_count]);
            (step.loop_index, step.job.candidate_id) = (loop_index as usize, candidate_id);
            (step.has_result, step.is_deferred) = (false, true);
            self.step_count += 1;
        }
    }

    /// Passes all steps, which are from `lane_index`, to `host` in one call. `preemption` applies unless they are decided.
    pub fn execute_steps(&mut self, node: &Node, lane_index: usize, preemption: Preemption, host: &mut dyn Host) {
        let (timing, claimed_steps) = (node.cluster.settings.timing, &mut self.steps[..self.step_count]);
        let preemption = if claimed_steps[0].job.priority < Priority::Carried { preemption } else { Preemption::Never };
        let time_slice_max = match node.worker_count {
            // No other worker can serve the lanes.
            1 => timing.period_ns / 2,
            _ if preemption == Preemption::TimeSlices => get_candidate_slice(timing),
            _ => Time::MAX,
        };
        let time_slice = compute_allowance(self.expected_duration, timing).min(time_slice_max);
        (self.lane_index, self.time_slice) = (lane_index, time_slice);
        let can_defer = claimed_steps.iter().all(|step| step.job.priority != Priority::Carried);
        let limits = StepLimits {
            time_slice,
            batch_duration: if can_defer { time_slice } else { Time::MAX },
            timeout: node.cluster.get_step_timeout(),
            needs_durations: self.needs_timing,
            preemption,
        };
        let is_pending = |step: &&mut ClaimedStep| step.job.failure.is_none();
        let mut steps = ArrayVec::<_, STEP_BATCH_SIZE_MAX>::new();
        for step in claimed_steps.iter_mut().filter(is_pending) {
            steps.push(create_step(&mut step.job, node));
        }
        let started_at = host.read_clock().monotonic;
        host.execute_steps(&node.cluster.program, &limits, &mut steps);
        let total = host.read_clock().monotonic - started_at;
        if limits.preemption == Preemption::Interrupt {
            self.time_slice = time_slice.min(total);
        }
        let executed_count = steps.iter().filter(|step| !step.is_deferred).count();
        // If the mean is not short, any one of the steps may have taken all the time. The next sample tells which.
        let duration =
            Some(total / executed_count.max(1) as Time).filter(|&mean| mean <= SHORT_STEP_DURATION).unwrap_or(total);
        let mut outcomes = ArrayVec::<_, STEP_BATCH_SIZE_MAX>::new();
        steps.iter_mut().for_each(|step| outcomes.push(take_outcome(step)));
        drop(steps);
        claimed_steps
            .iter_mut()
            .filter(is_pending)
            .zip(outcomes.drain(..))
            .for_each(|(step, outcome)| step.store_outcome(outcome, duration));
    }
}

#[cold]
pub fn classify_step_error(error: &StepError) -> StepFailure {
    match error {
        StepError::NonFiniteSetpoint { .. } => StepFailure::NonFiniteSetpoint,
        StepError::Panic { .. } | StepError::Trap { .. } | StepError::OutOfFuel => StepFailure::Panic,
        StepError::Crash { .. } => StepFailure::Crash,
        StepError::Timeout => StepFailure::Timeout,
    }
}
