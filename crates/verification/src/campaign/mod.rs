//! Seeded random scenarios on the full stack: the engine in the simulator, with the checker on its recording.
//!
//! The checker excuses a miss that has a cause. Each [`Family`] is built so that no cause exists in some periods, and
//! requires that those have no miss at all, which tests the checker's excuses too.

mod family;
mod faults;
mod generator;

pub use family::Family;
pub use generator::Case;

use crate::seeds::run_seeds;
use quorumloop_analysis::report::Report;
use quorumloop_controller::Registry;
use quorumloop_engine::{Block, Record};
use quorumloop_files::entry::Entry;
use quorumloop_scenario::Scenario;
use quorumloop_testbed::simulator::Simulator;
use quorumloop_wire::decode_floats;
use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};
use std::panic::{AssertUnwindSafe, catch_unwind};

#[derive(Debug, Default)]
pub struct Summary {
    pub case_count: u64,
    pub loop_period_count: u64,
    pub missed_count: u64,
    pub rejoin_periods_max: i64,
    /// The changes whose added loops have all had a setpoint.
    pub started_change_count: usize,
    /// By seed: the reason, as comments, followed by the scenario. `quorumloop simulate` reads the whole text.
    pub failures: BTreeMap<u64, String>,
}

/// Runs one case of `family` per seed.
pub fn run_cases(family: Family, seeds: Range<u64>, thread_count: usize) -> Summary {
    run_generated_cases(|seed| Case::generate_from_seed(family, seed), seeds, thread_count)
}

pub fn run_generated_cases(
    generate_case: impl Fn(u64) -> Case + Sync,
    seeds: Range<u64>,
    thread_count: usize,
) -> Summary {
    let mut registry = Registry::default();
    quorumloop_inverter::register_controllers(&mut registry);
    let mut summary = Summary::default();
    let run_seed = |seed| {
        let case = generate_case(seed);
        (run_case(&case, &registry), case)
    };
    run_seeds(seeds, thread_count, run_seed, |seed, (result, case)| {
        summary.add_result(seed, &case, result);
        ControlFlow::Continue(())
    });
    summary
}

fn run_case(case: &Case, registry: &Registry) -> Result<Report, String> {
    let scenario = Scenario::parse(&case.text, "the generated scenario", registry).map_err(|x| x.to_string())?;
    let simulator = Simulator::new(&scenario, registry).map_err(|error| format!("{error:#}"))?;
    let monotonic_offset = simulator.setup.manifest.monotonic_offset.unwrap_or(0);
    let (mut first_period, mut unexpected_miss, mut untripped_period) = (None, None, None);
    let observe_entry = |entry: &Entry| match *entry {
        Entry::Start { first_period: period } => first_period = Some(period),
        Entry::Block { bytes, .. }
            if first_period.is_some() && (!case.reliable_loops.is_empty() || case.tripped_loop.is_some()) =>
        {
            let Ok(block) = Block::parse(bytes) else { return };
            let period =
                scenario.timing.get_period(block.clock.monotonic + monotonic_offset) - first_period.unwrap_or(0);
            for record in block.flatten() {
                match record {
                    Record::Missed { loop_id, .. } if case.reliable_loops.contains(&loop_id) => {
                        unexpected_miss.get_or_insert(loop_id);
                    }
                    Record::Applied { loop_id, setpoints, .. }
                        if case
                            .tripped_loop
                            .is_some_and(|(tripped_id, start)| tripped_id == loop_id && start <= period)
                            && !decode_floats(setpoints).eq(scenario
                                .registration
                                .program
                                .get_trip_setpoints()
                                .iter()
                                .copied()) =>
                    {
                        untripped_period.get_or_insert(period);
                    }
                    _ => {}
                }
            }
        }
        _ => {}
    };
    let report = catch_unwind(AssertUnwindSafe(|| simulator.run_and_check(None, observe_entry)))
        .map_err(|_| "the simulation panicked")?
        .map_err(|error| format!("{error:#}"))?;
    let (first_period, mut missed_periods) = (case.first_reliable_period, report.missed_periods.iter());
    let reason = if report.violation_count > 0 {
        "a promise was violated".into()
    } else if report.unverified_count > 0 {
        "checks lacked their records".into()
    } else if let Some(missed) = missed_periods.find(|missed| missed.period >= first_period) {
        format!("period {} was missed, expected no miss from period {first_period} on", missed.period)
    } else if let Some(change) = report.changes.iter().find(|change| change.arrival_periods.is_empty()) {
        format!("generation {} has reached no node, although all faults have ended", change.revision.generation)
    } else if let Some(period) = untripped_period {
        format!("the tripped loop has other setpoints than those of a trip in period {period}")
    } else if let Some(loop_id) = unexpected_miss {
        format!("loop {loop_id} missed a period, although it is within the fault limit")
    } else {
        return Ok(report);
    };
    Err(format!("{reason}\n{report}"))
}

impl Summary {
    fn add_result(&mut self, seed: u64, case: &Case, result: Result<Report, String>) {
        self.case_count += 1;
        match result {
            Ok(report) => {
                self.loop_period_count += report.loop_period_count;
                self.missed_count += report.missed_count;
                self.started_change_count += report.changes.iter().filter_map(|change| change.start_period).count();
                self.rejoin_periods_max = self.rejoin_periods_max.max(report.rejoin_periods_max);
            }
            Err(reason) => {
                let comments: String = reason.lines().map(|line| format!("# {line}\n")).collect();
                self.failures.insert(seed, comments + &case.text);
            }
        }
    }
}
