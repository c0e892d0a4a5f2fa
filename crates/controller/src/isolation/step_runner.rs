//! Executes the steps of one worker.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::function::Function;
use super::pool::{Pool, SharedPool, execute_batch};
use super::process::InterruptTarget;
use super::system::{lock_mutex, read_monotonic_time};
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
}

impl StepRunner {
    /// Starts the step processes, and fails if that is impossible.
    pub fn new(program: &Program) -> io::Result<Self> {
        let mut pool = Pool::default();
        if program.is_isolated() {
            pool.start_processes(&program.isolation.factory)?;
        }
        Ok(Self { program: program.clone(), pool: Arc::new(pool.into()), interrupt_target: Arc::default() })
    }

    /// Finishes, suspends or defers each of `steps`.
    #[inline]
    pub fn execute_steps(&self, limits: &StepLimits, steps: &mut [Step]) {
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
        silence_panics(|| {
            let started_at = read_monotonic_time();
            let mut now = started_at;
            for (index, step) in steps.iter_mut().enumerate() {
                step.is_deferred = index > 0 && now - started_at >= limits.batch_duration;
                if step.is_deferred {
                    continue;
                }
                Function::Step.call_directly(&self.program.law, step);
                if limits.needs_durations || (index + 1) % UNTIMED_STEP_COUNT == 0 {
                    let previous_time = std::mem::replace(&mut now, read_monotonic_time());
                    step.duration = limits.needs_durations.then_some(now - previous_time);
                }
            }
        });
    }

    /// Suspends the [interruptible](Preemption::Interrupt) step that a step process is executing for another thread, if any.
    pub fn interrupt_step(&self) {
        self.interrupt_target.interrupt_process();
    }

    /// Gives `time_slice` to a step that has timed out, because it may be computing a table on first use. If it returns,
    /// its process executes the later steps. Returns false if there is no such step. Call it in idle time.
    pub fn continue_initialization(&self, time_slice: i64) -> bool {
        lock_mutex(&self.pool).continue_initialization(&self.program.isolation.factory, time_slice)
    }
}

impl Program {
    /// Returns how many steps have returned in [`StepRunner::continue_initialization`]. After one more, a step that has timed
    /// out may be quick.
    pub fn get_initialization_count(&self) -> u64 {
        self.isolation.factory.initialization_count.load(Relaxed)
    }
}
