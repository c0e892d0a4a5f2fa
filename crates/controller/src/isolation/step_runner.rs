//! Executes the steps of one worker.

use std::io;

use super::controller_runner::ControllerRunner;
use super::function::Function;
use crate::{Program, Step, StepLimits};

/// Executes the steps of one worker: in step processes if their controller is [isolated](Program::is_isolated), and
/// otherwise on the calling thread. Clones share the processes.
#[derive(Clone)]
pub struct StepRunner {
    program: Program,
    configured_runner: ControllerRunner,
    /// Selects the runner of a deployed controller.
    worker_index: usize,
}

impl StepRunner {
    /// Starts the step processes, or prepares a module's instances, and fails if that is impossible.
    pub fn new(program: &Program) -> io::Result<Self> {
        Ok(Self { program: program.clone(), configured_runner: program.create_runner()?, worker_index: 0 })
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
            match controller.map(|controller| (controller, controller.runners.get(self.worker_index))) {
                None => self.configured_runner.execute_steps(limits, steps),
                Some((_, Some(runner))) => runner.execute_steps(limits, steps),
                Some((controller, None)) => controller.program.finish_calls(Function::Step, limits.timeout, steps),
            }
        });
    }

    fn visit_runners(&self, mut visit: impl FnMut(&ControllerRunner)) {
        visit(&self.configured_runner);
        self.program
            .visit_controllers(|controller| controller.runners.get(self.worker_index).into_iter().for_each(&mut visit));
    }

    /// Suspends the [interruptible](crate::Preemption::Interrupt) step that another thread is executing, if any.
    pub fn interrupt_step(&self) {
        self.visit_runners(ControllerRunner::interrupt_step);
    }

    /// Gives `time_slice` to a step that has timed out, because it may be computing a table on first use. If it returns,
    /// its process executes the later steps. Returns false if there is no such step. Call it in idle time.
    pub fn continue_initialization(&self, time_slice: i64) -> bool {
        let mut has_step = false;
        self.visit_runners(|runner| has_step = has_step || runner.continue_initialization(time_slice));
        has_step
    }
}
