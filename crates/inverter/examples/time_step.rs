//! Times the control step, the MPC solver and the plant.
//!
//! Usage: `cargo run --release -p quorumloop-inverter --example time_step [WORKLOAD]`

#![expect(clippy::disallowed_methods, reason = "a benchmark reads the clock")]

use std::hint::black_box;
use std::time::Instant;

use quorumloop_controller::{
    ClosedLoop, Controller, Description, Input, PlantSettings, Program, Registration, Registry, StepContext,
};
use quorumloop_inverter::mpc::{Problem, Solver};
use quorumloop_inverter::{Limits, register_controllers};

const PERIOD_NS: i64 = 2_000_000;
const CASE_COUNT: usize = 4000;
const PASS_COUNT: usize = 15;

struct RecordedStep {
    context: StepContext,
    frames: Vec<Vec<u8>>,
    state: Vec<u8>,
}

/// Leaves only the work of `Program`: the channel merge and the checks of the setpoints.
struct EmptyController(Description);

impl Controller for EmptyController {
    type State = ();

    fn get_description(&self) -> Description {
        self.0.clone()
    }

    fn get_initial_state(&self, _loop_id: u32) {}

    fn step(&self, _state: &mut (), _input: &Input, _setpoints: &mut [f32]) {}
}

fn main() {
    let mut registry = Registry::default();
    register_controllers(&mut registry);
    let [inverter, droop] = ["inverter", "droop"].map(|name| registry.get(name).unwrap());
    let merge_only = Program::new(EmptyController(inverter.program.get_description().clone())).unwrap();
    let workloads: [(&str, &dyn Fn() -> f64); 8] = [
        ("merge", &|| time_steps(&merge_only, inverter, 1.0, None)),
        ("droop", &|| time_steps(&droop.program, droop, 1.0, None)),
        ("steady", &|| time_steps(&inverter.program, inverter, 1.0, None)),
        ("noisy", &|| time_steps(&inverter.program, inverter, 20.0, None)),
        ("recovering", &|| time_steps(&inverter.program, inverter, 1.0, Some(50))),
        ("solver_mean", &time_solver_mean),
        ("solver_worst", &time_solver_worst),
        ("plant", &|| time_plant(inverter)),
    ];
    let selected_name = std::env::args().nth(1);
    for (name, run_workload) in workloads {
        if selected_name.as_deref().is_none_or(|selected_name| selected_name == name) {
            println!("{name:<13}{:>8.0} ns", run_workload());
        }
    }
}

/// Returns the mean time per case in the fastest pass, which is the one least disturbed by other processes.
#[inline(never)]
fn time_cases<T>(cases: impl Iterator<Item = T> + Clone, mut run_case: impl FnMut(T)) -> f64 {
    let time_pass = |_| {
        let start = Instant::now();
        cases.clone().for_each(&mut run_case);
        start.elapsed()
    };
    let fastest_pass = (0..PASS_COUNT).map(time_pass).min().unwrap();
    fastest_pass.as_nanos() as f64 / cases.count() as f64
}

/// Times the copy of the state and `Program::execute_step` on a recorded closed-loop run.
fn time_steps(program: &Program, registration: &Registration, noise_scale: f64, miss_interval: Option<usize>) -> f64 {
    let plant = registration.create_plant(&PlantSettings { loop_id: 0, seed: 1, noise_scale });
    let mut site = ClosedLoop::new(program.clone(), plant, 0, PERIOD_NS);
    let record_step = |index: usize| {
        if miss_interval.is_some_and(|interval| index.is_multiple_of(interval)) {
            site.skip_period();
        }
        site.sample_plant();
        let step = RecordedStep { context: site.context, frames: site.encode_frames(), state: site.state.clone() };
        site.applied = site.execute_step().unwrap();
        site.finish_period();
        step
    };
    let steps: Vec<_> = (0..CASE_COUNT).map(record_step).collect();
    let (mut state, mut setpoints) = (site.state, site.applied);
    time_cases(steps.iter(), |step| {
        state.copy_from_slice(&step.state);
        let frames = [&step.frames[0][..], &step.frames[1], &step.frames[2]];
        program.execute_step(&step.context, &frames, &mut state, black_box(&mut setpoints)).unwrap();
    })
}

/// Returns problems in which the limits on moves and on inputs are both within reach.
fn generate_problems() -> Vec<Problem> {
    let mut generator = fastrand::Rng::with_seed(1);
    let generate_problem = |_| {
        let spread = [0.01, 0.03, 0.1, 0.3][generator.usize(..4)];
        let [power, previous_input] = [(); 2].map(|()| spread * (2.0 * generator.f64() - 1.0));
        let input_limits = Limits { lower: -spread * generator.f64(), upper: spread * generator.f64() };
        Problem { power, previous_input, reference: 0.0, input_limits, step_max: 0.01 }
    };
    (0..CASE_COUNT).map(generate_problem).collect()
}

fn time_problems<'a>(solver: &Solver, problems: impl Iterator<Item = &'a Problem> + Clone) -> f64 {
    time_cases(problems, |problem| _ = black_box(solver.solve_problem(black_box(problem))))
}

fn time_solver_mean() -> f64 {
    time_problems(&Solver::new(PERIOD_NS), generate_problems().iter())
}

fn time_solver_worst() -> f64 {
    let solver = Solver::new(PERIOD_NS);
    let time_problem = |problem| time_problems(&solver, std::iter::repeat_n(problem, 2));
    generate_problems().iter().map(time_problem).fold(0.0, f64::max)
}

/// Times `advance` and `sample` over 200 loops, as a sensor node calls them.
fn time_plant(registration: &Registration) -> f64 {
    let create_plant = |loop_id| registration.create_plant(&PlantSettings { loop_id, seed: 1, noise_scale: 1.0 });
    let mut plants: Vec<_> = (0..200).map(create_plant).collect();
    let mut readings = vec![0.0; registration.program.get_description().channels.len()];
    time_cases((0..100).flat_map(|tick| (0..200).map(move |loop_index| (tick, loop_index))), |(tick, loop_index)| {
        plants[loop_index].advance(0.002, &[500.0 + tick as f32, tick as f32, 1.0, 50.0]);
        plants[loop_index].sample(black_box(&mut readings));
    })
}
