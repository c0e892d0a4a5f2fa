//! Makes control steps fail, or take longer.

use crate::WorkerState;
use crate::origin::get_scenario_time;
use quorumloop_controller::{Preemption, Program, Step, StepContext, StepError, StepLimits, Suspension};
use quorumloop_engine::{Host, StepFailure, Work};
use quorumloop_scenario::FaultKind;
use quorumloop_wire::Time;
use std::time::Instant;

/// No interrupt reaches a delay, so an interruptible one is suspended after this long. Unlike a step process, it loses no time by that.
const INTERRUPTIBLE_SLICE: Time = 100_000;

/// A step that has its result, but must first use up some time. It is suspended and resumed like a real one.
pub struct DelayedResult {
    pub result: Result<(), StepError>,
    pub duration: Time,
    /// The time is not spent, but returned for a simulator's clock.
    pub is_virtual: bool,
}

struct Delay {
    delayed: DelayedResult,
    remaining_time: Time,
}

impl DelayedResult {
    /// Gives `step` its first time slice, as [`Suspension::resume_step`] does a later one.
    pub fn start_delay(self, step: &mut Step, limits: &StepLimits) -> Time {
        let is_interruptible = limits.preemption == Preemption::Interrupt;
        let time_slice = limits.time_slice.min(if is_interruptible { INTERRUPTIBLE_SLICE } else { Time::MAX });
        Delay { remaining_time: self.duration, delayed: self }.run_slice(step, time_slice)
    }
}

impl Delay {
    fn run_slice(mut self, step: &mut Step, time_slice: Time) -> Time {
        let (time, is_virtual) = (self.remaining_time.min(time_slice), self.delayed.is_virtual);
        if !is_virtual {
            let started_at = Instant::now();
            while started_at.elapsed().as_nanos() < time as u128 {}
        }
        self.remaining_time -= time;
        if self.remaining_time > 0 {
            step.result = Ok(());
            step.suspension = Some(Box::new(self));
        } else {
            (step.result, step.duration) = (self.delayed.result, Some(self.delayed.duration));
        }
        if is_virtual { time } else { 0 }
    }
}

impl Suspension for Delay {
    fn resume_step(self: Box<Self>, step: &mut Step, time_slice: Time) -> Time {
        self.run_slice(step, time_slice)
    }
}

impl WorkerState {
    /// Executes `steps` on `host`, but those that a fault makes fail.
    pub(crate) fn execute_steps(
        &self,
        program: &Program,
        limits: &StepLimits,
        steps: &mut [Step],
        host: &mut dyn Host,
    ) {
        // The time that this function has added to the batch.
        let (mut rest, mut added_time) = (steps, 0);
        while !rest.is_empty() && added_time < limits.batch_duration {
            let mut failures = rest.iter().enumerate();
            let failure = failures.find_map(|(index, step)| Some((index, self.find_step_failure(step.context, host)?)));
            let intact = rest.split_off_mut(..failure.map_or(rest.len(), |(index, _)| index)).expect("it is in range");
            if !intact.is_empty() {
                host.execute_steps(program, limits, intact);
                for step in intact.iter_mut() {
                    step.is_deferred |= added_time >= limits.batch_duration && step.suspension.is_none();
                    if !step.is_deferred {
                        added_time += self.alter_result(program, limits, step, host);
                    }
                }
            }
            if let (Some((_, failure)), Some(step)) = (failure, rest.split_off_first_mut()) {
                let (error, duration) = match failure {
                    StepFailure::NonFiniteSetpoint => (StepError::NonFiniteSetpoint { index: 0, value: f32::NAN }, 0),
                    StepFailure::Panic => (StepError::Panic { message: "injected fault".into() }, 0),
                    StepFailure::Crash | StepFailure::MissingArtifact => {
                        (StepError::Crash { signal: "an injected fault" }, 0)
                    }
                    StepFailure::Timeout => (StepError::Timeout, limits.timeout),
                };
                // A step that does not call the controller cannot fail. The state after an abort is discarded.
                let result =
                    program.execute_failed_step(&step.context, &step.frames, step.state, step.setpoints, error);
                let duration = if result.is_err() { duration } else { 0 };
                let delayed = DelayedResult { result, duration, is_virtual: self.injector.is_simulated };
                host.note_work(Work::TimeSlice(delayed.start_delay(step, limits)));
                added_time += duration.min(limits.time_slice);
            }
        }
        rest.iter_mut().for_each(|step| step.is_deferred = true);
    }

    /// Adds the scenario's extra step time, unless a simulator has, and corrupts the state. Returns the time spent.
    fn alter_result(&self, program: &Program, limits: &StepLimits, step: &mut Step, host: &mut dyn Host) -> Time {
        let (injector, loop_id) = (&self.injector, step.context.loop_id);
        // A simulator's suspended step already has its state. That of a real one is overwritten when it finishes.
        for fault in self.active.0.iter().filter(|fault| fault.loops.contains(loop_id)) {
            if let FaultKind::CorruptState { interval_periods } = fault.kind {
                let start = self.origin + fault.interval.start + host.read_clock().get_offset();
                injector.corrupter.corrupt_state(program, step, start, interval_periods);
            }
        }
        // Reading the clock costs a noticeable part of a quick step.
        let has_load = injector.scenario.loads.iter().any(|load| load.loops.contains(loop_id));
        if has_load && !injector.is_simulated && step.suspension.is_none() {
            let now = get_scenario_time((injector.origin)(), host.read_clock().monotonic);
            let duration = injector.scenario.get_extra_step_time(loop_id, now);
            if duration > 0 {
                DelayedResult { result: step.result.clone(), duration, is_virtual: false }.start_delay(step, limits);
                return duration.min(limits.time_slice);
            }
        }
        0
    }

    fn find_step_failure(&self, context: StepContext, host: &mut dyn Host) -> Option<StepFailure> {
        let own_faults =
            self.active.0.iter().filter(|fault| fault.node.is_some() && fault.loops.contains(context.loop_id));
        let own_failure = own_faults.filter_map(|fault| fault.kind.find_step_failure()).next();
        own_failure.or_else(|| {
            let scenario = &self.injector.scenario;
            let origin = self.injector.has_common_step_failures.then(|| (self.injector.origin)())??;
            let first_tick = origin + host.read_clock().get_offset();
            let first_period = scenario.timing.get_period(first_tick + scenario.timing.period_ns / 2);
            scenario.find_common_failure(context.loop_id, context.period - first_period)
        })
    }
}
