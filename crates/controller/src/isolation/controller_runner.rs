//! Executes one worker's steps of one controller: in step processes, in a module's instance, or on the calling thread.

use std::io;
use std::sync::Arc;

use super::function::Function;
use super::pool::{Pool, SharedPool, execute_batch};
use super::process::InterruptTarget;
use super::system::{lock_mutex, read_monotonic_time};
use super::zygote::ProcessFactory;
use crate::control_law::ControlLaw;
use crate::module_interface::{Module, ModuleRunner};
use crate::panics::silence_panics;
use crate::{Preemption, Step, StepLimits};

/// Steps on the calling thread between two checks of [`StepLimits::batch_duration`], unless each is timed anyway.
const UNTIMED_STEP_COUNT: usize = 8;

/// Its methods are documented at [`StepRunner`](crate::StepRunner). Clones share the processes.
#[derive(Clone)]
pub struct ControllerRunner {
    law: Arc<ControlLaw>,
    /// Present if the steps run in step processes.
    factory: Option<Arc<ProcessFactory>>,
    pool: SharedPool,
    interrupt_target: Arc<InterruptTarget>,
    module_runner: Option<Arc<dyn ModuleRunner>>,
}

impl ControllerRunner {
    pub fn new(
        law: Arc<ControlLaw>,
        factory: Option<Arc<ProcessFactory>>,
        module: Option<&dyn Module>,
        period_ns: i64,
    ) -> io::Result<Self> {
        let mut pool = Pool::default();
        factory.iter().try_for_each(|factory| pool.start_processes(factory))?;
        let module_runner = module.map(|module| module.create_runner(law.clone(), period_ns)).transpose()?;
        Ok(Self { law, factory, module_runner, pool: Arc::new(pool.into()), interrupt_target: Arc::default() })
    }

    #[inline]
    pub fn execute_steps(&self, limits: &StepLimits, steps: &mut [Step]) {
        if let Some(factory) = &self.factory {
            let interrupt_target = (limits.preemption == Preemption::Interrupt).then_some(&*self.interrupt_target);
            return execute_batch(factory, (&self.pool, interrupt_target), Function::Step, limits, steps);
        }
        silence_panics(|| match &self.module_runner {
            Some(runner) => runner.execute_steps(limits, steps),
            None => execute_in_sequence(limits, steps, |step| {
                Function::Step.call_directly(&self.law, step);
                false
            }),
        });
    }

    pub fn interrupt_step(&self) {
        match &self.module_runner {
            Some(runner) => runner.interrupt_step(),
            None => self.interrupt_target.interrupt_process(),
        }
    }

    pub fn continue_initialization(&self, time_slice: i64) -> bool {
        lock_mutex(&self.pool).continue_initialization(time_slice)
    }
}

/// Passes each of `steps` to `execute_step` until the batch has used its time, and defers the rest. `execute_step` returns true
/// if it knows that the step was slow.
#[inline]
pub fn execute_in_sequence(limits: &StepLimits, steps: &mut [Step], mut execute_step: impl FnMut(&mut Step) -> bool) {
    let started_at = read_monotonic_time();
    let mut now = started_at;
    for (index, step) in steps.iter_mut().enumerate() {
        step.is_deferred = index > 0 && now - started_at >= limits.batch_duration;
        step.prefetcher.inspect(|prefetcher| prefetcher.prefetch_memory());
        if !step.is_deferred && (execute_step(step) || limits.needs_durations || (index + 1) % UNTIMED_STEP_COUNT == 0)
        {
            let previous_time = std::mem::replace(&mut now, read_monotonic_time());
            step.duration = limits.needs_durations.then_some(now - previous_time);
        }
    }
}
