//! Lets a starting replica vote before the optimizing compiler has finished with its module.
//!
//! That takes hundreds of periods, so a module that is not in the cache first gets baseline code. Both give the same results.

use std::cell::RefCell;
use std::io;
use std::time::Duration;

use crate::Program;
use crate::module_interface::LoadError;

/// After a failure of the host, such as a compiler that was killed.
const RETRY_INTERVAL: Duration = Duration::from_secs(10);

thread_local! {
    /// Present inside [`defer_optimization`].
    pub(crate) static BASELINE_PROGRAMS: RefCell<Option<Vec<Program>>> = const { RefCell::new(None) };
}

/// The modules that have only baseline code so far.
#[derive(Default)]
#[must_use = "the modules keep their slow code"]
pub struct DeferredOptimization(Vec<Program>);

/// Calls `load`, in which this thread gives baseline code to each module that is not in the cache.
pub fn defer_optimization<T>(load: impl FnOnce() -> T) -> (T, DeferredOptimization) {
    let outer_programs = BASELINE_PROGRAMS.replace(Some(Vec::new()));
    let result = load();
    (result, DeferredOptimization(BASELINE_PROGRAMS.replace(outer_programs).unwrap_or_default()))
}

fn optimize_program(program: &Program) -> Result<(), LoadError> {
    program.module.iter().try_for_each(|module| module.optimize_code())
}

impl DeferredOptimization {
    /// True if no module has baseline code.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Optimizes now each module whose baseline steps would take a worker over half of the period. Such a replica could not
    /// vote in time, and its workers would take the processor from the compiler. Returns true if there was one.
    pub fn finish_slow_modules(&mut self, period_ns: i64, loop_count: usize, worker_count: usize) -> bool {
        let step_time_max = period_ns / 2 / loop_count.div_ceil(worker_count).max(1) as i64;
        let is_fast = |program: &Program| {
            program.with_period(period_ns).measure_step_time().is_some_and(|step_time| step_time <= step_time_max)
        };
        let former_count = self.0.len();
        self.0.retain(|program| is_fast(program) || optimize_program(program).is_err());
        self.0.len() < former_count
    }

    /// Optimizes the modules on a new thread. Each worker takes the new code between two batches of steps.
    pub fn start_thread(self) -> io::Result<()> {
        if self.is_empty() {
            return Ok(());
        }
        let optimize_programs = move || {
            for program in self.0 {
                while let Err(LoadError { reason, errno }) = optimize_program(&program) {
                    tracing::warn!("{} keeps its slower baseline code: {reason}", program.get_description().name);
                    if errno.is_none() {
                        break;
                    }
                    std::thread::sleep(RETRY_INTERVAL);
                }
            }
        };
        std::thread::Builder::new().name("optimizer".into()).spawn(optimize_programs).map(drop)
    }
}
