//! Builds modules, and executes their steps as a replica does.

use crate::fixture::run_binary;
use quorumloop_controller::{
    ModuleCache, Preemption, Program, Registration, Step, StepContext, StepError, StepLimits, StepRunner,
};
use std::path::Path;
use std::sync::LazyLock;
use zerocopy::IntoBytes;

pub const DEFECTS_SOURCE: &str = include_str!("../../data/module_defects.c");
pub const PERIOD_NS: i64 = 2_000_000;
pub const LIMITS: StepLimits = StepLimits {
    time_slice: 100_000,
    batch_duration: i64::MAX,
    timeout: 1,
    needs_durations: true,
    preemption: Preemption::Never,
};
pub static DEFECTS_PROGRAM: LazyLock<Program> = LazyLock::new(|| load_source(DEFECTS_SOURCE).program);

/// The state, and the setpoints or the error of a step.
pub type Outcome = (Vec<u8>, Result<Vec<f32>, StepError>);

/// Writes `controller.c` and builds `controller.wasm`.
pub fn build_module(directory: &Path, source: &str) {
    std::fs::write(directory.join("controller.c"), source).unwrap();
    run_binary(directory, "build-controller controller.c --output controller.wasm -- -w", 0);
}

pub fn load_module(path: &Path) -> Registration {
    Registration::load_module(&std::fs::read(path).unwrap(), &ModuleCache::default()).unwrap()
}

pub fn load_source(source: &str) -> Registration {
    let directory = tempfile::tempdir().unwrap();
    build_module(directory.path(), source);
    load_module(&directory.path().join("controller.wasm"))
}

/// Returns the example with `declarations` before it, and `statements` at the start of its step.
pub fn edit_example(declarations: &str, statements: &str) -> String {
    const STEP_START: &str = "controller_state *state = state_bytes;";
    format!("{declarations}\n{}", crate::fixture::EXAMPLE.replace(STEP_START, &format!("{statements} {STEP_START}")))
}

/// The buffers of a loop's first step.
pub struct StepBuffers {
    pub loop_id: u32,
    pub readings: [f32; 2],
    pub state: Vec<u8>,
    pub setpoints: Vec<f32>,
}

impl StepBuffers {
    /// For [`DEFECTS_PROGRAM`].
    pub fn new(loop_id: u32, value: f32, selector: usize) -> Self {
        let (program, readings) = (&*DEFECTS_PROGRAM, [value, 1000.0 + selector as f32]);
        let mut state = vec![0; program.get_state_size()];
        program.write_initial_state(loop_id, &mut state);
        Self { loop_id, readings, state, setpoints: program.get_default_setpoints() }
    }

    pub fn create_step(&mut self) -> Step<'_> {
        let context = StepContext {
            loop_id: self.loop_id,
            period: 7,
            previous_period: 6,
            period_ns: PERIOD_NS,
            is_state_lost: false,
        };
        Step::new(context, [self.readings.as_bytes(), &[], &[], &[], &[]], &mut self.state, &mut self.setpoints)
    }

    /// Resumes the step until it ends.
    pub fn execute_on(mut self, runner: &StepRunner) -> Outcome {
        let mut steps = [self.create_step()];
        runner.execute_steps(&LIMITS, &mut steps);
        let [step] = steps;
        let result = finish_step(step);
        (self.state, result.map(|()| self.setpoints))
    }
}

pub fn finish_step(mut step: Step) -> Result<(), StepError> {
    while let Some(suspension) = step.suspension.take() {
        suspension.resume_step(&mut step, LIMITS.time_slice);
    }
    step.result
}
