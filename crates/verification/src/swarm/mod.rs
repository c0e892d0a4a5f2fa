//! Seeded fault schedules on one shard of production replicas and production actuators, in virtual time.
//!
//! A [`Scenario`] is a family of faults with the promises that hold under them. A seed selects one schedule from it.

mod adversary;
mod clocks;
mod control_loop;
mod durability;
mod early_votes;
mod epochs;
mod liveness;
mod network;
mod outbox;
mod outcome;
mod packet;
mod process;
mod safety;
mod scenario;
mod schedule;
mod sensors;
mod shard_layout;
mod simulation;
mod step;

pub use outcome::{Ending, Maxima, Outcome};
pub use scenario::{Expectation, Scenario, get_scenarios};

use crate::Violation;
use crate::seeds::run_seeds;
use schedule::Schedule;
use shard_layout::ShardLayout;
use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};
use std::panic::{AssertUnwindSafe, catch_unwind};

/// With `is_tracing`, prints every fault, message and decision.
pub fn run_schedule(scenario: &Scenario, seed: u64, is_tracing: bool) -> Result<Outcome, Violation> {
    let layout = ShardLayout::from_seed(scenario, seed);
    let schedules = layout.create_schedules(&Schedule::from_seed(scenario, seed));
    let result = catch_unwind(AssertUnwindSafe(|| simulation::Simulation::new(&schedules, is_tracing).run_to_end()));
    result.unwrap_or_else(|_| Err(Violation { property: "no panic", detail: "see the standard error stream".into() }))
}

#[derive(Debug, Default)]
pub struct Summary {
    pub endings: BTreeMap<Ending, u64>,
    pub period_count: i64,
    pub maxima: Maxima,
    /// By seed.
    pub violations: BTreeMap<u64, Violation>,
}

impl Summary {
    fn add_result(&mut self, seed: u64, result: Result<Outcome, Violation>) {
        match result {
            Ok(outcome) => {
                *self.endings.entry(outcome.ending).or_default() += 1;
                self.period_count += outcome.period_count;
                self.maxima.record_maxima(&outcome.maxima);
            }
            Err(violation) => _ = self.violations.insert(seed, violation),
        }
    }
}

/// Runs `seeds` in parallel. Starts no further seed once `violation_limit` have failed.
pub fn run_schedules(scenario: &Scenario, seeds: Range<u64>, thread_count: usize, violation_limit: usize) -> Summary {
    let mut summary = Summary::default();
    let add_result = |seed, result| {
        summary.add_result(seed, result);
        if summary.violations.len() < violation_limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    };
    run_seeds(seeds, thread_count, |seed| run_schedule(scenario, seed, false), add_result);
    summary
}
