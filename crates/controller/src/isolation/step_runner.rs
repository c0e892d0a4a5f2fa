//! Executes the steps of one worker.

use std::io;
use std::sync::Arc;

use super::function::Function;
use super::pool::{Pool, SharedPool, execute_batch};
use super::process::InterruptTarget;
use super::system::{lock_mutex, read_monotonic_time};
use crate::module_interface::ModuleRunner;
use crate::panics::silence_panics;
use crate::{Preemption, Program, Step, StepLimits};

/// Steps on the calling thread between two checks of [`StepLimits::batch_duration`], unless each is timed anyway.
const UNTIMED_STEP_COUNT: usize = 8;

/// Executes the steps of one worker: in step processes if the program is [isolated](Program::is_isolated), and
/// otherwise on the calling thread. Clones share the processes.
#[derive(Clone)]
pub struct StepRunner {
    program: Program,
    pool: SharedPool,
    interrupt_target: Arc<InterruptTarget>,
    module_runner: Option<Arc<dyn ModuleRunner>>,
    /// Selects the runner of a deployed controller.
    worker_index: usize,
}

impl StepRunner {
    /// Starts the step processes, or prepares a module's instances, and fails if that is impossible.
    pub fn new(program: &Program) -> io::Result<Self> {
        let mut pool = Pool::default();
        if program.is_isolated() {
            pool.start_processes(&program.isolation.factory)?;
        }
        let (module, period_ns) = (program.module.as_deref(), program.isolation.factory.period_ns);
        let module_runner = module.map(|module| module.create_runner(program.law.clone(), period_ns)).transpose()?;
        Ok(Self {
            module_runner,
            program: program.clone(),
            pool: Arc::new(pool.into()),
            interrupt_target: Arc::default(),
            worker_index: 0,
        })
    }

    /// Returns the runner that shares the processes and instances of deployed controllers only with those of the same `worker_index`.
    #[must_use]
    pub fn with_worker_index(self, worker_index: usize) -> Self {
        Self { worker_index, ..self }
    }

    /// Finishes, suspends or defers each of `steps`, with the controller and the parameters that its state names.
    #[inline]
    pub fn execute_steps(&self, limits: &StepLimits, steps: &mut [Step]) {
        self.program.dispatch_steps(steps, |controller, steps| {
            let runner = controller.and_then(|controller| controller.find_runner(self.worker_index));
            match (controller, runner) {
                (Some(controller), None) => controller.program.finish_calls(Function::Step, limits.timeout, steps),
                _ => runner.unwrap_or(self).execute_own_steps(limits, steps),
            }
        });
    }

    #[inline]
    fn execute_own_steps(&self, limits: &StepLimits, steps: &mut [Step]) {
        if self.program.is_isolated() {
            let interrupt_target = (limits.preemption == Preemption::Interrupt).then_some(&*self.interrupt_target);
            return execute_batch(
                &self.program.isolation.factory,
                (&self.pool, interrupt_target),
                Function::Step,
                limits,
                steps,
            );
        }
        silence_panics(|| match &self.module_runner {
            Some(runner) => runner.execute_steps(limits, steps),
            None => execute_in_sequence(limits, steps, |step| {
                Function::Step.call_directly(&self.program.law, step);
                false
            }),
        });
    }

    /// Suspends the [interruptible](Preemption::Interrupt) step that another thread is executing, if any.
    pub fn interrupt_step(&self) {
        match &self.module_runner {
            Some(runner) => runner.interrupt_step(),
            None => self.interrupt_target.interrupt_process(),
        }
        self.visit_deployed_runners(Self::interrupt_step);
    }

    fn visit_deployed_runners(&self, mut visit: impl FnMut(&Self)) {
        let table = &self.program.table;
        table
            .visit_controllers(|controller| controller.find_runner(self.worker_index).into_iter().for_each(&mut visit));
    }

    /// Gives `time_slice` to a step that has timed out, because it may be computing a table on first use. If it returns,
    /// its process executes the later steps. Returns false if there is no such step. Call it in idle time.
    pub fn continue_initialization(&self, time_slice: i64) -> bool {
        let mut has_step = lock_mutex(&self.pool).continue_initialization(time_slice);
        self.visit_deployed_runners(|runner| has_step = has_step || runner.continue_initialization(time_slice));
        has_step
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
        if !step.is_deferred && (execute_step(step) || limits.needs_durations || (index + 1) % UNTIMED_STEP_COUNT == 0)
        {
            let previous_time = std::mem::replace(&mut now, read_monotonic_time());
            step.duration = limits.needs_durations.then_some(now - previous_time);
        }
    }
}
