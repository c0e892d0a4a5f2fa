//! Builds loops and runs them with imposed readings.

use std::ops::Range;

use quorumloop_controller::{
    ClosedLoop, Controller, FEEDBACK_AGE_MAX, HeldSetpoints, PlantSettings, Program, Registry, RideThrough, math,
};
use quorumloop_inverter::site::{Mode, NOMINAL_PHASE_VOLTAGE_V, channel, setpoint, switch};
use quorumloop_inverter::{GridModel, InverterController, InverterPlant, Settings, register_controllers};

pub const CONTROLLER_NAMES: [&str; 4] = ["inverter", "droop", "inverter-50hz", "droop-50hz"];
/// One controller for each kind of tracking.
pub const TRACKING_NAMES: [&str; 2] = ["inverter", "droop"];
pub const PERIOD_NS: i64 = 2_000_000;
/// For tests that last minutes.
pub const LONG_PERIOD_NS: i64 = 20_000_000;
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

/// Returns a loop without noise that has the initial state of a deployment.
pub fn create_deployed_loop(name: &str) -> ClosedLoop {
    let mut site = create_registered_loop(name, 0, 0.0);
    site.program.write_initial_state(0, &mut site.state);
    site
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
        let setpoints = site.execute_step().unwrap();
        site.apply_setpoints(setpoints);
        site.finish_period();
    }
}

/// Runs the periods after lost state in which no feedback counts.
pub fn wait_for_feedback(site: &mut ClosedLoop, edit_readings: impl FnMut(&mut [f32])) {
    run_periods(site, FEEDBACK_AGE_MAX as usize, edit_readings);
}

/// Returns an actuator that has applied the loop's setpoints, with the default ride-through policy or with none.
pub fn create_actuator(site: &ClosedLoop, has_ride_through: bool) -> HeldSetpoints {
    let policy = RideThrough::new(&Default::default(), site.program.get_description()).unwrap();
    let mut actuator = HeldSetpoints::new(&site.program, has_ride_through.then_some(policy));
    assert!(actuator.apply_setpoints(site.applied.iter().copied()));
    actuator
}

/// Runs one period with the feedback of `actuator`, which gets the step's setpoints unless the period `is_missed`.
pub fn run_actuator_period(
    site: &mut ClosedLoop,
    actuator: &mut HeldSetpoints,
    is_missed: bool,
    edit_readings: impl FnOnce(&mut [f32]),
) {
    site.sample_plant();
    site.readings[channel::FEEDBACK].copy_from_slice(actuator.get_values());
    edit_readings(&mut site.readings);
    let setpoints = site.execute_step().unwrap();
    if is_missed || !actuator.apply_setpoints(setpoints.into_iter()) {
        actuator.note_misses(1);
    }
    site.applied = actuator.get_values().into();
    site.finish_period();
}

pub fn create_running_loop(name: &str, power_kw: f32) -> ClosedLoop {
    let mut site = create_deployed_loop(name);
    set_command(&mut site, power_kw, Mode::Run);
    run_seconds(&mut site, 10.5, |_| {});
    assert_near(get_power_kw(&site), power_kw, 0.1);
    site
}

pub fn close_breaker(readings: &mut [f32]) {
    readings[channel::SWITCH_STATUS] = (switch::BREAKER_CLOSED | switch::CONTACTOR_CLOSED) as f32;
}

pub fn get_period_s(site: &ClosedLoop) -> f64 {
    site.context.period_ns as f64 / 1e9
}

pub fn count_periods(site: &ClosedLoop, duration_s: f64) -> usize {
    (duration_s / get_period_s(site)).round() as usize
}

pub fn run_seconds(site: &mut ClosedLoop, duration_s: f64, edit_readings: impl FnMut(&mut [f32])) {
    run_periods(site, count_periods(site, duration_s), edit_readings);
}

/// Executes a step whose setpoints do not reach the actuator.
pub fn miss_period(site: &mut ClosedLoop) {
    site.sample_plant();
    site.execute_step().unwrap();
    site.skip_period();
}

fn widen_range([lowest, highest]: [f32; 2], value: f32) -> [f32; 2] {
    [math::min(lowest, value), math::max(highest, value)]
}

/// Returns the lowest and the highest active power setpoint in `duration_s`.
pub fn measure_setpoint_range(site: &mut ClosedLoop, duration_s: f64, edit_readings: impl Fn(&mut [f32])) -> [f32; 2] {
    (0..count_periods(site, duration_s)).fold([f32::MAX, f32::MIN], |range, _| {
        run_periods(site, 1, &edit_readings);
        widen_range(range, get_power_kw(site))
    })
}

/// Returns the lowest and the highest active power that the plant reports in `duration_s`, before the edit.
pub fn measure_delivered_range(site: &mut ClosedLoop, duration_s: f64, edit_readings: impl Fn(&mut [f32])) -> [f32; 2] {
    let mut range = [f32::MAX, f32::MIN];
    run_seconds(site, duration_s, |readings| {
        range = widen_range(range, readings[channel::ACTIVE_POWER]);
        edit_readings(readings);
    });
    range
}

pub fn set_command(site: &mut ClosedLoop, active_kw: f32, mode: Mode) {
    site.command = Some(vec![active_kw, 0.0, mode.to_value()]);
}

#[derive(Clone, Copy, Debug)]
pub enum ReadingFault {
    Imposed(f32),
    Scaled(f32),
    Frozen,
}

impl ReadingFault {
    pub const ALL: [Self; 9] = [
        Self::Imposed(f32::NAN),
        Self::Imposed(0.0),
        Self::Imposed(1.0),
        Self::Imposed(6553.5),
        Self::Imposed(-3276.8),
        Self::Scaled(-1.0),
        Self::Scaled(0.1),
        Self::Scaled(1.5),
        Self::Frozen,
    ];

    /// Returns the edit of one channel for a fault that starts at `initial_readings`.
    pub fn create_edit(self, channel_index: usize, initial_readings: &[f32]) -> impl Fn(&mut [f32]) + Copy + use<> {
        let initial_reading = initial_readings[channel_index];
        move |readings| {
            readings[channel_index] = match self {
                Self::Imposed(reading) => reading,
                Self::Scaled(factor) => factor * readings[channel_index],
                Self::Frozen => initial_reading,
            }
        }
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

/// Returns the conditions that hold in the loop's state, separated by semicolons.
pub fn describe_conditions(site: &ClosedLoop) -> String {
    let conditions = site.program.get_conditions();
    Vec::from_iter(conditions.list_conditions(conditions.read_mask(&site.state)).map(ToString::to_string)).join("; ")
}

/// Returns the number of sequences of a randomised test.
pub fn read_seed_count() -> u64 {
    std::env::var("INVERTER_SEED_COUNT").map_or(150, |count| count.parse().unwrap())
}
