//! How a controller is checked.

use std::time::Duration;

/// Added to the budget, it gives the time after which a step counts as one that never returns.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(500);

/// The arguments of [`check_controller`](crate::check_controller).
#[derive(Clone, Debug)]
pub struct CheckSettings {
    /// The length of a period.
    pub period_ns: i64,
    /// The periods to record for each of 4 loops. Each recorded step holds two copies of the state in memory.
    pub period_count: usize,
    /// The threads that execute the recorded steps at the same time.
    pub thread_count: usize,
    /// The longest time that a step may take.
    pub step_budget: Duration,
    /// The delay before the last trial.
    pub delay: Duration,
    /// Seeds the plants and the order of the steps.
    pub seed: u64,
}

impl CheckSettings {
    pub(crate) fn get_timeout(&self) -> i64 {
        (self.step_budget + TIMEOUT_MARGIN).as_nanos() as i64
    }
}

impl Default for CheckSettings {
    fn default() -> Self {
        Self {
            period_ns: 2_000_000,
            period_count: 1000,
            thread_count: 4,
            step_budget: Duration::from_micros(500),
            delay: Duration::from_millis(1100),
            seed: 1,
        }
    }
}
