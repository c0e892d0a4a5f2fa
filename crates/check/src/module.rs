//! Measures the fuel of a WebAssembly module's steps, and finds what they keep outside their state.
//!
//! A replica restores the module's memory before each step, so such a step is deterministic, but not what its author meant.

use quorumloop_controller::{ModuleProbe, Program, StepError};

use crate::recording::{RecordedStep, StepOutput};
use crate::{Finding, FuelReport};

/// The steps after which the whole memory is compared. It can be megabytes.
const MEMORY_COMPARISON_COUNT: usize = 100;
/// A table is worth reporting if it multiplies a step's fuel by this factor.
const TABLE_FUEL_FACTOR: u64 = 2;
/// A step takes about a microsecond for this much fuel.
const TABLE_FUEL_MIN: u64 = 10_000;

pub struct ModuleCheck<'a> {
    pub program: &'a Program,
    pub probe: Box<dyn ModuleProbe>,
    /// Those that have not failed.
    pub steps: Vec<&'a RecordedStep>,
}

impl ModuleCheck<'_> {
    /// Also returns whether the result is the recorded one.
    fn execute_step(&mut self, step: &RecordedStep) -> (Result<u64, StepError>, bool) {
        let (command, probe) = (step.input.command.as_deref(), &mut self.probe);
        let (result, output) = step.input.execute_with(self.program, |step| probe.execute_step(step, command));
        let is_recorded =
            |recorded: &StepOutput| recorded.state == output.state && recorded.setpoints == output.setpoints;
        let is_unchanged = result.is_ok() && step.outcome.as_ref().is_ok_and(is_recorded);
        (result, is_unchanged)
    }

    /// Also finds a step that computes a table which its repetition would not need.
    pub fn measure_fuel(&mut self) -> (FuelReport, Option<Finding>) {
        let (mut amounts, mut finding) = (Vec::new(), None);
        for step in self.steps.clone() {
            self.probe.restore_memory();
            let [Ok(fuel), Ok(repeated_fuel)] = [(); 2].map(|()| self.execute_step(step).0) else { continue };
            amounts.push(fuel);
            if fuel > TABLE_FUEL_FACTOR * repeated_fuel + TABLE_FUEL_MIN {
                let (loop_id, period) = (step.input.context.loop_id, step.input.context.period);
                finding.get_or_insert(Finding::RepeatedTable { loop_id, period, fuel: fuel - repeated_fuel });
            }
        }
        amounts.sort_unstable();
        let [median, maximum] = [amounts.get(amounts.len() / 2), amounts.last()].map(|fuel| fuel.copied().unwrap_or(0));
        (FuelReport { median, maximum, limit: self.probe.get_fuel_limit() }, finding)
    }

    /// Finds a value that a later step would read, or that changes with each repetition, like a counter. A scratch buffer is neither.
    pub fn find_static_state(&mut self) -> Option<Finding> {
        self.probe.restore_memory();
        let steps = self.steps.clone();
        let step = steps.iter().find(|step| !self.execute_step(step).1).or_else(|| {
            steps.iter().step_by(steps.len().div_ceil(MEMORY_COMPARISON_COUNT).max(1)).find(|step| {
                self.probe.restore_memory();
                // The first execution may initialize the heap.
                (0..2).for_each(|_| _ = self.execute_step(step));
                let memory = self.probe.get_memory().to_vec();
                _ = self.execute_step(step);
                memory != self.probe.get_memory()
            })
        })?;
        Some(Finding::StaticState { loop_id: step.input.context.loop_id, period: step.input.context.period })
    }
}
