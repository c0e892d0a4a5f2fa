//! Control steps that a worker has claimed, and how long each loop's step is expected to take.
//!
//! A step that outlasts its time slice is suspended. A worker resumes it in idle time until it has
//! finished or timed out, so neither a slow step nor a hung one holds up other loops.

use crate::constants::{
    SHORT_STEP_DURATION, SLOW_STEP_DURATION, STEP_BATCH_DURATION, STEP_BATCH_SIZE_MAX, UNSPECULATED_PERIODS,
};
use crate::visit_log::{EntryReader, EntryWriter};
use crate::{Host, Node, Work};
use arrayvec::ArrayVec;
use quorumloop_controller::{Step, StepContext, StepError, StepLimits, Suspension};
use quorumloop_protocol::{Settings, StepFailure, StepJob};
use quorumloop_wire::{Period, Time};
use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError, Weak};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The lower of a loop's last two step durations, which ignores a single preemption.
#[derive(Clone, Copy, Default)]
pub struct StepEstimate {
    pub duration: Time,
    last_duration: Option<Time>,
    /// The last step crashed or timed out.
    was_aborted: bool,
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
        }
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
    duration: Time,
    /// The loop's step before this one was aborted, so this one will probably be too.
    is_retry: bool,
    suspension: Option<Box<dyn Suspension>>,
    /// See [`Self::create_suspension_token`].
    token: Option<Arc<()>>,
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
            is_retry: false,
            suspension: None,
            token: None,
            has_result: false,
        }
    }

    #[inline]
    pub fn is_suspended(&self) -> bool {
        self.suspension.is_some()
    }

    /// Returns a reference that is dead once the suspended step has ended or has been dropped.
    pub fn create_suspension_token(&mut self) -> Weak<()> {
        Arc::downgrade(self.token.insert(Arc::new(())))
    }

    pub fn has_token(&self) -> bool {
        self.token.is_some()
    }

    /// Ends the step without a result.
    pub fn drop_suspension(&mut self) {
        self.suspension = None;
    }

    #[inline]
    fn store_outcome(&mut self, (result, duration, suspension): Outcome, estimated_duration: Time) {
        (self.duration, self.suspension) = (duration.unwrap_or(estimated_duration), suspension);
        self.has_result = self.suspension.is_none();
        if let Err(error) = result {
            (self.job.failure, self.error) = (Some(classify_step_error(&error)), Some(error));
        }
    }
}

/// What a [`Step`] holds besides its borrowed arguments.
type Outcome = (Result<(), StepError>, Option<Time>, Option<Box<dyn Suspension>>);

#[inline]
fn take_outcome(step: &mut Step) -> Outcome {
    (std::mem::replace(&mut step.result, Ok(())), step.duration, step.suspension.take())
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

struct SuspendedStep {
    lane_index: usize,
    slice_count: u32,
    step: ClaimedStep,
}

/// The suspended steps of a node that any worker may take. Quick steps share a batch, so those that turn slow in the same
/// period would otherwise all stay on one worker.
#[derive(Default)]
pub struct OfferedSteps {
    steps: Mutex<VecDeque<SuspendedStep>>,
    has_steps: AtomicBool,
}

impl OfferedSteps {
    fn update_steps<T>(&self, update: impl FnOnce(&mut VecDeque<SuspendedStep>) -> T) -> T {
        let mut steps = self.steps.lock().unwrap_or_else(PoisonError::into_inner);
        let result = update(&mut steps);
        self.has_steps.store(!steps.is_empty(), Relaxed);
        result
    }
}

pub struct StepBatch {
    steps: Vec<ClaimedStep>,
    step_count: usize,
    /// The lane of the steps, once they have been executed.
    lane_index: usize,
    expected_duration: Time,
    is_slow: bool,
    /// Some step may not be short, so each is timed.
    needs_timing: bool,
    suspended_steps: Vec<SuspendedStep>,
    offered_steps: Arc<OfferedSteps>,
    /// The monotonic time before which no retry is resumed. Retries so take half of the idle time at most, and a loop
    /// that keeps hanging cannot make the kernel throttle a real-time worker.
    retry_at: Time,
}

impl StepBatch {
    pub fn new(settings: &Settings, offered_steps: Arc<OfferedSteps>) -> Self {
        Self {
            steps: (0..STEP_BATCH_SIZE_MAX).map(|_| ClaimedStep::new(StepJob::new(settings))).collect(),
            step_count: 0,
            lane_index: 0,
            expected_duration: 0,
            is_slow: false,
            needs_timing: false,
            suspended_steps: Vec::new(),
            offered_steps,
            retry_at: Time::MIN,
        }
    }

    /// Keeps the first suspended step and the retries, which have no deadline to meet, and offers the others.
    pub fn clear(&mut self) {
        for step in &mut self.steps[..self.step_count] {
            if step.suspension.is_some() {
                let step = std::mem::replace(step, ClaimedStep::new(step.job.clone()));
                let suspended = SuspendedStep { lane_index: self.lane_index, slice_count: 0, step };
                match suspended.step.is_retry || self.suspended_steps.is_empty() {
                    true => self.suspended_steps.push(suspended),
                    false => self.offered_steps.update_steps(|steps| steps.push_back(suspended)),
                }
            }
        }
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
            (step.loop_index, step.is_retry) = (loop_index, estimate.was_aborted);
            if let Some((period, hash)) = estimate.timed_out_step
                && period == step.job.period
                && hash == hash_arguments(&mut step.job)
            {
                step.store_outcome((Err(StepError::Timeout), None, None), 0);
            }
            self.step_count += 1;
            self.expected_duration += estimate.duration;
            self.is_slow |= estimate.is_slow();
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

    /// Writes the results without the causes of failures, which only the records need. Only a failed step is remembered with its readings.
    pub fn write_results(&mut self, writer: &mut EntryWriter) {
        writer.write_word(self.get_results().count() as u64);
        for ClaimedStep { loop_index, job, duration, .. } in self.get_results() {
            writer.write_words([*loop_index as u64, *duration as u64]);
            writer.write_words(job.encode_header());
            if job.failure.is_some() {
                writer.write_bytes(job.get_readings());
            }
            let (_, state, setpoints) = job.get_arguments();
            writer.write_bytes(state);
            setpoints.iter().for_each(|setpoint| writer.write_word(setpoint.to_bits().into()));
        }
    }

    pub fn read_results(&mut self, reader: &mut EntryReader) {
        self.step_count = reader.read_size();
        for step in self.get_steps() {
            let ([loop_index, duration], job) = (reader.read_words(), &mut step.job);
            (step.loop_index, step.duration, step.has_result) = (loop_index as usize, duration as Time, true);
            job.decode_header(reader.read_words());
            if job.failure.is_some() {
                reader.read_bytes(job.get_readings());
            }
            let (_, state, setpoints) = job.get_arguments();
            reader.read_bytes(state);
            setpoints.fill_with(|| f32::from_bits(reader.read_size() as u32));
        }
    }

    /// Passes all steps, which are from `lane_index`, to `host` in one call.
    pub fn execute_steps(&mut self, node: &Node, lane_index: usize, host: &mut dyn Host) {
        self.lane_index = lane_index;
        let (timing, claimed_steps) = (node.cluster.settings.timing, &mut self.steps[..self.step_count]);
        // A step that takes a whole period has no deadline to meet.
        let allowance = if self.expected_duration < timing.period_ns { 2 * self.expected_duration } else { 0 };
        // Only a sole worker suspends a step within its expected duration, because no other can serve its lanes.
        let uninterrupted = if node.worker_count > 1 { self.expected_duration + timing.delay_bound_ns } else { 0 };
        let limits = StepLimits {
            time_slice: (timing.delay_bound_ns / 2 + allowance).min(uninterrupted.max(timing.period_ns / 2)),
            timeout: node.cluster.get_step_timeout(),
            needs_durations: self.needs_timing,
        };
        let is_pending = |step: &&mut ClaimedStep| step.job.failure.is_none();
        let mut steps = ArrayVec::<_, STEP_BATCH_SIZE_MAX>::new();
        for step in claimed_steps.iter_mut().filter(is_pending) {
            steps.push(create_step(&mut step.job, node));
        }
        let started_at = host.read_clock().monotonic;
        host.execute_steps(&node.cluster.program, &limits, &mut steps);
        let total = host.read_clock().monotonic - started_at;
        // If the mean is not short, any one of the steps may have taken all the time. The next sample tells which.
        let duration =
            Some(total / steps.len().max(1) as Time).filter(|&mean| mean <= SHORT_STEP_DURATION).unwrap_or(total);
        let mut outcomes = ArrayVec::<_, STEP_BATCH_SIZE_MAX>::new();
        steps.iter_mut().for_each(|step| outcomes.push(take_outcome(step)));
        drop(steps);
        claimed_steps
            .iter_mut()
            .filter(is_pending)
            .zip(outcomes.drain(..))
            .for_each(|(step, outcome)| step.store_outcome(outcome, duration));
    }

    /// Gives a time slice to the suspended step that has had the fewest, so that one which is only a little slow does not
    /// wait behind hung ones. If that ends it, it becomes the batch, which must be empty, and the result is its lane.
    /// The error is the time at which there will be a step to resume.
    #[cold]
    pub fn resume_step(&mut self, node: &Node, now: Time, host: &mut dyn Host) -> Result<Option<usize>, Time> {
        // A worker's own step gets a slice first, during which idle workers take the offered ones.
        let has_new_step = self.suspended_steps.iter().any(|own| own.slice_count == 0 && !own.step.is_retry);
        if !has_new_step && self.has_offered_steps() {
            self.suspended_steps.extend(self.offered_steps.update_steps(VecDeque::pop_front));
        }
        let wake_at = if self.suspended_steps.is_empty() { Time::MAX } else { self.retry_at };
        let steps = self.suspended_steps.iter_mut().enumerate();
        let ready = steps.filter(|(_, suspended)| !suspended.step.is_retry || now >= self.retry_at);
        let (index, SuspendedStep { slice_count, step: claimed, .. }) =
            ready.min_by_key(|(_, suspended)| suspended.slice_count).ok_or(wake_at)?;
        // In a long period, the polls between thousands of short slices would cost a step its deadline.
        let timing = node.cluster.settings.timing;
        let (time_slice, suspension) =
            ((timing.delay_bound_ns / 2).max(timing.period_ns / 20), claimed.suspension.take());
        let mut step = create_step(&mut claimed.job, node);
        host.note_work(Work::TimeSlice(suspension.expect("the step is suspended").resume_step(&mut step, time_slice)));
        let outcome = take_outcome(&mut step);
        drop(step);
        claimed.store_outcome(outcome, 0);
        *slice_count += 1;
        if claimed.is_retry {
            self.retry_at = host.read_clock().monotonic + time_slice;
        }
        if claimed.suspension.is_some() {
            return Ok(None);
        }
        let SuspendedStep { lane_index, step, .. } = self.suspended_steps.remove(index);
        (self.steps[0], self.step_count) = (ClaimedStep { token: None, ..step }, 1);
        Ok(Some(lane_index))
    }

    pub fn has_suspended_steps(&self) -> bool {
        !self.suspended_steps.is_empty() || self.has_offered_steps()
    }

    #[inline]
    pub fn has_offered_steps(&self) -> bool {
        self.offered_steps.has_steps.load(Relaxed)
    }
}

#[cold]
pub fn classify_step_error(error: &StepError) -> StepFailure {
    match error {
        StepError::NonFiniteSetpoint { .. } => StepFailure::NonFiniteSetpoint,
        StepError::Panic { .. } => StepFailure::Panic,
        StepError::Crash { .. } => StepFailure::Crash,
        StepError::Timeout => StepFailure::Timeout,
    }
}
