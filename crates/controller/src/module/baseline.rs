//! Replaces a module's baseline code by its optimized code while the workers run.

use std::io;
use std::sync::{Arc, Mutex, OnceLock, Weak};

use crate::control_law::ControlLaw;
use crate::isolation::lock_mutex;
use crate::module_interface::{LoadError, Module, ModuleRunner};
use crate::{Step, StepLimits};

/// The processor time of an initialization in baseline code. A longer one is faster with the optimizing compiler.
pub const BASELINE_TIMEOUT: i64 = 50_000_000;

/// What a module with baseline code needs to get its optimized form.
pub struct Optimizer<Optimized> {
    /// It is locked while it runs.
    load_optimized: Mutex<Box<dyn Fn() -> Result<Optimized, LoadError> + Send>>,
    optimized: OnceLock<Optimized>,
    /// Those without optimized code.
    runners: Mutex<Vec<Weak<ReplaceableRunner>>>,
}

/// It keeps the baseline instances, so that its worker frees nothing. A suspended step ends in the code in which it has started.
struct ReplaceableRunner {
    law: Arc<ControlLaw>,
    period_ns: i64,
    baseline: Arc<dyn ModuleRunner>,
    optimized: OnceLock<Arc<dyn ModuleRunner>>,
}

impl<Optimized: Module> Optimizer<Optimized> {
    pub fn new(load_optimized: impl Fn() -> Result<Optimized, LoadError> + Send + 'static) -> Self {
        Self {
            load_optimized: Mutex::new(Box::new(load_optimized)),
            optimized: OnceLock::new(),
            runners: Mutex::default(),
        }
    }

    pub fn find_optimized(&self) -> Option<&Optimized> {
        self.optimized.get()
    }

    /// Returns a runner that uses `baseline` only until there is optimized code.
    pub fn wrap_runner(
        &self,
        baseline: Arc<dyn ModuleRunner>,
        law: Arc<ControlLaw>,
        period_ns: i64,
    ) -> io::Result<Arc<dyn ModuleRunner>> {
        // With this lock, either the optimized code is found here, or `optimize_code` finds the runner.
        let mut runners = lock_mutex(&self.runners);
        if let Some(optimized) = self.find_optimized() {
            return optimized.create_runner(law, period_ns);
        }
        let runner = Arc::new(ReplaceableRunner { law, period_ns, baseline, optimized: OnceLock::new() });
        runners.push(Arc::downgrade(&runner));
        Ok(runner)
    }

    /// Returns once all runners have the optimized code. It can be repeated after a failure.
    pub fn optimize_code(&self) -> Result<&Optimized, LoadError> {
        let load_optimized = lock_mutex(&self.load_optimized);
        let optimized = match self.find_optimized() {
            Some(optimized) => optimized,
            None => load_optimized().map(|optimized| self.optimized.get_or_init(|| optimized))?,
        };
        let mut runners = lock_mutex(&self.runners);
        while let Some(runner) = runners.last() {
            if let Some(runner) = runner.upgrade() {
                _ = runner.optimized.set(optimized.create_runner(runner.law.clone(), runner.period_ns)?);
            }
            runners.pop();
        }
        Ok(optimized)
    }
}

impl ModuleRunner for ReplaceableRunner {
    fn execute_steps(&self, limits: &StepLimits, steps: &mut [Step]) {
        self.optimized.get().unwrap_or(&self.baseline).execute_steps(limits, steps);
    }

    fn interrupt_step(&self) {
        // The running batch may have started before the replacement.
        [&self.baseline].into_iter().chain(self.optimized.get()).for_each(|runner| runner.interrupt_step());
    }
}
