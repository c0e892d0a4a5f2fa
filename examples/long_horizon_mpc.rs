//! A benchmark workload whose step takes about 1 ms: the reference inverter, followed by model predictive control over
//! 500 periods. It leaves out the inverter's plausible ranges and latching commands, so it is not for real equipment.
//!
//! `cargo run --release --example long_horizon_mpc -- run examples/long_horizon_mpc.toml`

use quorumloop::{Controller, Description, Input, PlantSettings, Registry, math};
use quorumloop_inverter::site::{INVERTER_TIME_CONSTANT_S, Mode, channel, setpoint};
use quorumloop_inverter::{EVENT_KINDS, GridModel, InverterController, InverterPlant, Settings, Tracking};

const HORIZON: usize = 500;
const ITERATION_COUNT: usize = 450;
const MOVE_WEIGHT: f64 = 0.1;
/// The most that a setpoint may differ from its reference.
const LEAD_MAX_KW: f64 = 20.0;

/// Returns the setpoints `u` that minimise `sum p[k]^2 + MOVE_WEIGHT sum (u[k] - u[k-1])^2` for the power
/// `p[k] = decay p[k-1] + (1 - decay) u[k]`, by projected gradient descent. All powers are in kW above the reference.
fn compute_plan(initial_power: f64, decay: f64) -> [f64; HORIZON] {
    // The reciprocal of the largest eigenvalue that the Hessian can have.
    let step_size = 1.0 / (1.0 + 4.0 * MOVE_WEIGHT);
    let mut plan = [-LEAD_MAX_KW.copysign(initial_power); HORIZON];
    for _ in 0..ITERATION_COUNT {
        let (powers, mut costate, mut next_move) = (predict_powers(initial_power, decay, plan), 0.0, 0.0);
        for index in (0..HORIZON).rev() {
            costate = powers[index] + decay * costate;
            let own_move = plan[index] - plan[index.saturating_sub(1)];
            let gradient = (1.0 - decay) * costate + MOVE_WEIGHT * (own_move - next_move);
            plan[index] = math::clamp(plan[index] - step_size * gradient, -LEAD_MAX_KW, LEAD_MAX_KW);
            next_move = own_move;
        }
    }
    plan
}

fn predict_powers(mut power: f64, decay: f64, plan: [f64; HORIZON]) -> [f64; HORIZON] {
    plan.map(|setpoint| {
        power = decay * power + (1.0 - decay) * setpoint;
        power
    })
}

/// Takes its reference, and all other setpoints, from the inner controller.
struct LongHorizon<C>(C);

impl<C: Controller> Controller for LongHorizon<C> {
    type State = C::State;

    fn get_description(&self) -> Description {
        self.0.get_description()
    }

    fn get_trip_range(&self, setpoint_index: usize) -> Option<std::ops::RangeInclusive<f32>> {
        self.0.get_trip_range(setpoint_index)
    }

    fn get_trip_setpoints(&self) -> Option<Vec<f32>> {
        self.0.get_trip_setpoints()
    }

    fn get_unknown_state_setpoints(&self) -> Option<Vec<f32>> {
        self.0.get_unknown_state_setpoints()
    }

    fn get_initial_state(&self, loop_id: u32) -> C::State {
        self.0.get_initial_state(loop_id)
    }

    fn get_demonstration_state(&self, loop_id: u32) -> C::State {
        self.0.get_demonstration_state(loop_id)
    }

    fn step(&self, state: &mut C::State, input: &Input, setpoints: &mut [f32]) {
        self.0.step(state, input, setpoints);
        let error_kw = input.get_value(channel::ACTIVE_POWER) - setpoints[setpoint::ACTIVE_POWER];
        let decay = math::exp(-input.get_period_s() / INVERTER_TIME_CONSTANT_S);
        // It plans in every mode, because a source that stays inconsistent stops the inverter.
        let plan = std::hint::black_box(compute_plan(error_kw.into(), decay));
        if Mode::from_value(setpoints[setpoint::MODE]) == Mode::Run {
            setpoints[setpoint::ACTIVE_POWER] += plan[0] as f32;
        }
    }
}

fn main() -> std::process::ExitCode {
    let settings = Settings { tracking: Tracking::Proportional, ..Settings::new_ieee_1547() };
    let grid = GridModel::new_interconnected(settings.nominal_frequency_hz);
    let controller = LongHorizon(InverterController::new("long-horizon", settings));
    let mut registry = Registry::default();
    let create_plant = move |settings: &PlantSettings| InverterPlant::new(settings, grid);
    registry.register(controller, create_plant, &EVENT_KINDS).expect("the description is valid");
    quorumloop::run_cli(&registry)
}

#[test]
fn no_change_of_one_setpoint_lowers_the_cost_of_a_plan() {
    for initial_power in [-300.0, -5.0, 40.0] {
        let compute_cost = |plan: [f64; HORIZON]| {
            let move_cost: f64 = plan.windows(2).map(|pair| MOVE_WEIGHT * (pair[1] - pair[0]).powi(2)).sum();
            move_cost + predict_powers(initial_power, 0.9, plan).iter().map(|power| power * power).sum::<f64>()
        };
        let plan = compute_plan(initial_power, 0.9);
        for (index, change) in (0..HORIZON).flat_map(|index| [(index, -0.01), (index, 0.01)]) {
            let mut changed = plan;
            changed[index] = (plan[index] + change).clamp(-LEAD_MAX_KW, LEAD_MAX_KW);
            assert!(compute_cost(changed) >= compute_cost(plan), "initial_power={initial_power}, index={index}");
        }
    }
}
