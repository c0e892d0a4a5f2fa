//! The control steps that a worker executes together.
//!
//! A batch ends after one time slice, whatever its steps were expected to take. A step that outlasts the slice is suspended, and
//! those that have not started are *deferred*: they return to their shard, where any worker can claim them.

use super::claimed_step::{ClaimedStep, Outcome, StepEstimate, create_step, hash_arguments, take_outcome};
use super::suspended_steps::SuspendedStep;
use super::time_slices::{compute_allowance, get_candidate_slice};
use crate::constants::{SHORT_STEP_DURATION, STEP_BATCH_DURATION, STEP_BATCH_SIZE_MAX};
use crate::visit_log::{EntryReader, EntryWriter};
use crate::{Host, Node};
use arrayvec::ArrayVec;
use quorumloop_controller::{Preemption, StepError, StepLimits};
use quorumloop_protocol::{Priority, Settings, StepJob};
use quorumloop_wire::Time;

pub struct StepBatch {
    steps: Vec<ClaimedStep>,
    step_count: usize,
    /// Empty outside [`Self::execute_steps`].
    outcomes: Vec<Outcome>,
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
            outcomes: Vec::with_capacity(STEP_BATCH_SIZE_MAX),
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
    #[inline(always)]
    pub fn add_step(&mut self, loop_index: usize, estimate: &StepEstimate, claim: impl FnOnce(&mut StepJob) -> bool) {
        let step = &mut self.steps[self.step_count];
        if claim(&mut step.job) {
            (step.loop_index, step.estimate) = (loop_index, *estimate);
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
        let total = {
            // The steps are dropped where they are, because moving them would copy the whole array.
            let mut steps = ArrayVec::<_, STEP_BATCH_SIZE_MAX>::new();
            for ClaimedStep { job, upcoming_rows, .. } in claimed_steps.iter_mut().filter(is_pending) {
                steps.push(create_step(job, node));
                steps.last_mut().expect("one was pushed").prefetcher = Some(upcoming_rows);
            }
            let started_at = host.read_clock().monotonic;
            host.execute_steps(&node.cluster.program, &limits, &mut steps);
            let total = host.read_clock().monotonic - started_at;
            self.outcomes.extend(steps.iter_mut().map(take_outcome));
            total
        };
        if limits.preemption == Preemption::Interrupt {
            self.time_slice = time_slice.min(total);
        }
        let executed_count = self.outcomes.iter().filter(|(.., is_deferred)| !is_deferred).count();
        // If the mean is not short, any one of the steps may have taken all the time. The next sample tells which.
        let duration =
            Some(total / executed_count.max(1) as Time).filter(|&mean| mean <= SHORT_STEP_DURATION).unwrap_or(total);
        for (step, outcome) in claimed_steps.iter_mut().filter(is_pending).zip(self.outcomes.drain(..)) {
            step.store_outcome(outcome, duration);
        }
    }
}
