//! Executes the steps of one worker.

use std::io;
use std::sync::Arc;

use super::function::Function;
use super::pool::{Pool, SharedPool, execute_batch};
use super::system::{lock_mutex, read_monotonic_time};
use crate::panics::silence_panics;
use crate::{Program, Step, StepLimits};

/// Executes the steps of one worker: in step processes if the program is [isolated](Program::is_isolated), and
/// otherwise on the calling thread. Clones share the processes.
#[derive(Clone)]
pub struct StepRunner {
    program: Program,
    pool: SharedPool,
}

impl StepRunner {
    /// Starts the step processes, and fails if that is impossible.
    pub fn new(program: &Program) -> io::Result<Self> {
        let mut pool = Pool::default();
        if program.is_isolated() {
            pool.start_processes(&program.isolation.factory)?;
        }
        Ok(Self { program: program.clone(), pool: Arc::new(pool.into()) })
    }

    /// Finishes or suspends each of `steps`.
    #[inline]
    pub fn execute_steps(&self, limits: &StepLimits, steps: &mut [Step]) {
        if self.program.is_isolated() {
            return execute_batch(&self.program.isolation.factory, &self.pool, Function::Step, limits, steps);
        }
        silence_panics(|| {
            for step in steps {
                let started_at = limits.needs_durations.then(read_monotonic_time);
                Function::Step.call_directly(&self.program.law, step);
                step.duration = started_at.map(|started_at| read_monotonic_time() - started_at);
            }
        });
    }

    /// Gives `time_slice` to a step that has timed out, because it may be computing a table on first use. If it returns,
    /// its process executes the later steps. Returns false if there is no such step. Call it in idle time.
    pub fn continue_initialization(&self, time_slice: i64) -> bool {
        lock_mutex(&self.pool).continue_initialization(time_slice)
    }
}
