//! Builds loops and runs them with imposed readings.

use std::ops::Range;

use quorumloop_controller::{ClosedLoop, Controller, PlantSettings, Program, Registry};
use quorumloop_inverter::site::{Mode, NOMINAL_PHASE_VOLTAGE_V, channel, setpoint};
use quorumloop_inverter::{GridModel, InverterController, InverterPlant, Settings, register_controllers};

pub const PERIOD_NS: i64 = 2_000_000;
pub const PERIODS_PER_S: usize = 500;
/// The demonstration dispatch of loop 0.
pub const DISPATCH_KW: f32 = 750.0;
/// The output ramp limit per period, plus rounding.
pub const STEP_MAX_KW: f32 = 25.001;

const CHANNEL_STATE_SIZE: usize = 6 * channel::COUNT;
/// The controller's own bytes in a loop's state, which follow those of the channels.
pub const CONTROLLER_STATE_RANGE: Range<usize> =
    CHANNEL_STATE_SIZE..CHANNEL_STATE_SIZE + size_of::<<InverterController as Controller>::State>();

pub fn create_registered_loop(name: &str, loop_id: u32, noise_scale: f64) -> ClosedLoop {
    let mut registry = Registry::default();
    register_controllers(&mut registry);
    let registration = registry.get(name).unwrap();
    let plant = registration.create_plant(&PlantSettings { loop_id, seed: 1, noise_scale });
    ClosedLoop::new(registration.program.clone(), plant, loop_id, PERIOD_NS)
}

/// Returns loop 0 without noise, before its first step.
pub fn create_loop(settings: Settings, grid: GridModel) -> ClosedLoop {
    let plant = InverterPlant::new(&PlantSettings { loop_id: 0, seed: 1, noise_scale: 0.0 }, grid);
    let program = Program::new(InverterController::new("test", settings)).unwrap();
    ClosedLoop::new(program, Box::new(plant), 0, PERIOD_NS)
}

/// Returns loop 0 without noise, settled at its dispatch.
pub fn create_settled_loop(settings: Settings) -> ClosedLoop {
    let grid = GridModel::new_interconnected(settings.nominal_frequency_hz);
    let mut site = create_loop(settings, grid);
    run_periods(&mut site, PERIODS_PER_S, |_| {});
    site
}

/// Runs `period_count` periods in which `edit_readings` changes what the plant reported.
pub fn run_periods(site: &mut ClosedLoop, period_count: usize, mut edit_readings: impl FnMut(&mut [f32])) {
    for _ in 0..period_count {
        site.sample_plant();
        edit_readings(&mut site.readings);
        site.applied = site.execute_step().unwrap();
        site.finish_period();
    }
}

pub fn impose_grid(voltage_pu: f64, frequency_hz: f64) -> impl Fn(&mut [f32]) + Copy {
    move |readings| {
        readings[channel::PHASE_VOLTAGES].fill((voltage_pu * NOMINAL_PHASE_VOLTAGE_V) as f32);
        readings[channel::GRID_VOLTAGE] = voltage_pu as f32;
        readings[channel::FREQUENCY] = frequency_hz as f32;
    }
}

pub fn get_mode(site: &ClosedLoop) -> Mode {
    Mode::from_value(site.applied[setpoint::MODE])
}

pub fn get_power_kw(site: &ClosedLoop) -> f32 {
    site.applied[setpoint::ACTIVE_POWER]
}

#[track_caller]
pub fn assert_near(actual: impl Into<f64>, expected: impl Into<f64>, tolerance: f64) {
    let (actual, expected) = (actual.into(), expected.into());
    assert!((actual - expected).abs() <= tolerance, "{actual} differs from {expected} by more than {tolerance}");
}
