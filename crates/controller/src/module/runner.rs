//! Executes a module's steps on one worker, and suspends those that outlast their time slice.
//!
//! A step first gets a little fuel on the worker's stack, which needs no allocation. If that is not enough, it starts again as a
//! resumable call. Both give the same result, because each starts from the snapshot.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use quorumloop_controller_api::module_abi::Function;
use quorumloop_sandbox::{CallResult, Instance, ResumableCall, ResumableInstance};

use super::compute_step_fuel;
use super::exchange::INSTANCE_ERROR;
use super::image::Image;
use crate::control_law::ControlLaw;
use crate::isolation::{execute_in_sequence, lock_mutex, read_monotonic_time};
use crate::module_interface::ModuleRunner;
use crate::warm_up::visit_first_steps;
use crate::{Input, LoopProfile, Preemption, Step, StepError, StepLimits, Suspension};

/// The fuel of a step's first attempt, which lasts 5 to 20 microseconds.
const QUICK_STEP_FUEL: u64 = 1 << 16;
/// Up to this many steps can be suspended at once before a worker waits for a new instance.
const SPARE_COUNT: usize = 4;

type Arguments<'a> = (&'a mut [u8], &'a Input<'a>, &'a mut [f32]);

/// What a runner shares with its suspended steps, which any worker may resume.
struct SharedParts {
    law: Arc<ControlLaw>,
    image: Arc<Image>,
    fuel_limit: u64,
    idle_instances: Mutex<Vec<ResumableInstance>>,
}

impl SharedParts {
    fn start_call(&self, (state, input, setpoints): &Arguments) -> Result<ResumableCall, StepError> {
        let idle_instance = lock_mutex(&self.idle_instances).pop();
        let instance = idle_instance.map_or_else(|| self.image.create_resumable_instance(), Ok);
        let mut resumable = instance.map_err(|_| INSTANCE_ERROR)?;
        resumable.instance.restore_snapshot();
        self.image.layout.write_step_arguments(&mut resumable.instance, state, input, setpoints);
        Ok(resumable.start_call(Function::Step as u32, self.fuel_limit))
    }

    /// Returns the fuel used.
    fn finish_call(
        &self,
        (result, resumable): (CallResult, ResumableInstance),
        state: &mut [u8],
        setpoints: &mut [f32],
    ) -> Result<u64, StepError> {
        let result = self.image.layout.read_step_results(&resumable.instance, result, state, setpoints);
        lock_mutex(&self.idle_instances).push(resumable);
        result
    }
}

/// What only the runner's own worker uses.
struct Worker {
    instance: Instance,
    /// The loop's state before the running step. A suspended step must leave its arguments unchanged.
    saved_state: Vec<u8>,
    /// The last step has used more than [`QUICK_STEP_FUEL`], so the next one skips the first attempt.
    was_slow: bool,
}

pub struct Runner {
    shared: Arc<SharedParts>,
    worker: Mutex<Worker>,
    is_interrupted: AtomicBool,
}

impl Runner {
    pub fn new(law: Arc<ControlLaw>, image: Arc<Image>, period_ns: i64) -> io::Result<Self> {
        let spares = (0..SPARE_COUNT).map(|_| image.create_resumable_instance()).collect::<io::Result<Vec<_>>>()?;
        let (mut instance, fuel_limit) = (image.create_instance()?, compute_step_fuel(period_ns));
        // The worker's first step would otherwise take these page faults, in a period that also switches its loops.
        visit_first_steps(&law, period_ns, |state, input, setpoints| {
            _ = image.layout.execute_step(&mut instance, QUICK_STEP_FUEL, (state, input, setpoints));
            instance.restore_snapshot();
        });
        let worker = Worker { instance, saved_state: vec![0; law.state_size], was_slow: false };
        let shared = Arc::new(SharedParts { law, image, fuel_limit, idle_instances: spares.into() });
        Ok(Self { shared, worker: worker.into(), is_interrupted: false.into() })
    }

    #[inline]
    fn execute_step(&self, worker: &mut Worker, limits: &StepLimits, step: &mut Step) {
        let (shared, Step { context, frames, state, setpoints, profile, .. }) = (&*self.shared, &mut *step);
        let (profile, mut suspended_step) = (shared.law.select_profile(context, profile), None);
        worker.saved_state.copy_from_slice(state);
        step.result =
            shared.law.execute_step_with(profile, context, frames, state, setpoints, |state, input, setpoints| {
                if !worker.was_slow {
                    worker.instance.restore_snapshot();
                    match shared.image.layout.execute_step(
                        &mut worker.instance,
                        QUICK_STEP_FUEL,
                        (state, input, setpoints),
                    ) {
                        Err(StepError::OutOfFuel) => {}
                        result => return result.map(drop),
                    }
                }
                let result = self.execute_slow_step(limits, (state, input, setpoints), &mut suspended_step);
                worker.was_slow = !result.as_ref().is_ok_and(|&fuel| fuel <= QUICK_STEP_FUEL);
                result.map(drop)
            });
        if let Some(mut suspended_step) = suspended_step {
            suspended_step.profile = step.profile.take();
            step.state.copy_from_slice(&worker.saved_state);
            step.suspension = Some(suspended_step);
            step.result = Ok(());
        }
    }

    /// Returns the fuel used. The result is meaningless if `suspended_step` has been set.
    #[inline(never)]
    fn execute_slow_step(
        &self,
        limits: &StepLimits,
        arguments: Arguments,
        suspended_step: &mut Option<Box<SuspendedStep>>,
    ) -> Result<u64, StepError> {
        let (started_at, call) = (read_monotonic_time(), self.shared.start_call(&arguments)?);
        let is_interrupted = || limits.preemption == Preemption::Interrupt && self.is_interrupted.load(Relaxed);
        match call.continue_call(|| is_interrupted() || read_monotonic_time() - started_at >= limits.time_slice) {
            Ok(output) => self.shared.finish_call(output, arguments.0, arguments.2),
            Err(call) => {
                let run_time = (read_monotonic_time() - started_at).min(limits.time_slice);
                *suspended_step = Some(Box::new(SuspendedStep {
                    shared: self.shared.clone(),
                    call: Some(call),
                    run_time,
                    profile: None,
                }));
                Err(StepError::Timeout)
            }
        }
    }
}

impl ModuleRunner for Runner {
    fn execute_steps(&self, limits: &StepLimits, steps: &mut [Step]) {
        let worker = &mut *lock_mutex(&self.worker);
        self.is_interrupted.store(false, Relaxed);
        execute_in_sequence(limits, steps, |step| {
            self.execute_step(worker, limits, step);
            worker.was_slow
        });
    }

    fn interrupt_step(&self) {
        self.is_interrupted.store(true, Relaxed);
    }
}

/// It has no timeout. Its fuel ends it, at the same instruction on every replica.
struct SuspendedStep {
    shared: Arc<SharedParts>,
    /// `None` while it runs, and once it has ended.
    call: Option<ResumableCall>,
    /// A pause of the thread counts only up to the end of the time slice.
    run_time: i64,
    /// [`Step::profile`] of the first time slice.
    profile: Option<Arc<LoopProfile>>,
}

impl Suspension for SuspendedStep {
    fn resume_step(mut self: Box<Self>, step: &mut Step, time_slice: i64) -> i64 {
        let (started_at, call) = (read_monotonic_time(), self.call.take().expect("the step is suspended"));
        let result = call.continue_call(|| read_monotonic_time() - started_at >= time_slice);
        self.run_time += (read_monotonic_time() - started_at).min(time_slice);
        match result {
            Ok(output) => {
                let (shared, Step { context, frames, state, setpoints, .. }) = (&self.shared, &mut *step);
                let profile = shared.law.select_profile(context, &self.profile);
                step.result =
                    shared.law.execute_step_with(profile, context, frames, state, setpoints, |state, _, setpoints| {
                        shared.finish_call(output, state, setpoints).map(drop)
                    });
                step.duration = Some(self.run_time);
            }
            Err(call) => {
                self.call = Some(call);
                step.suspension = Some(self);
            }
        }
        0
    }
}

impl Drop for SuspendedStep {
    fn drop(&mut self) {
        if let Some(instance) = self.call.take().map(ResumableCall::abandon_call) {
            lock_mutex(&self.shared.idle_instances).push(instance);
        }
    }
}
