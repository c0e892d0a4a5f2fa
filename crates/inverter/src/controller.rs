//! One control step: protection, then references, then tracking.

use std::ops::RangeInclusive;

use quorumloop_controller_api::{
    Condition, Controller, Description, EMPTY_RANGE, Indicator, Input, LoopLimits, Parameter, StoredState, ValueName,
    math,
};

use crate::conditions::list_conditions;
use crate::conversion;
use crate::indicators::list_indicators;
use crate::mpc::SolverCache;
use crate::observation::{Interval, are_inputs_recent};
use crate::parameters::{LoopSettings, compute_channel_scales, has_standard_droop, list_parameters};
use crate::power::{Power, Ratings};
use crate::protection::Permission;
use crate::settings::Settings;
use crate::site::{self, Mode, UNKNOWN_STATE_SETPOINTS, channel, setpoint};
use crate::state::InverterState;

/// The site controller.
pub struct InverterController {
    name: String,
    settings: Settings,
    parameters: Vec<Parameter>,
    default_values: Vec<f64>,
    solvers: SolverCache,
}

impl InverterController {
    pub fn new(name: impl Into<String>, mut settings: Settings) -> Self {
        let parameters = list_parameters(&settings);
        if has_standard_droop(&settings) {
            settings.frequency_response.curve.clear();
        }
        let default_values = parameters.iter().map(|parameter| parameter.default).collect();
        Self { name: name.into(), settings, parameters, default_values, solvers: SolverCache::default() }
    }
}

/// Returns the active power that loop `loop_id` of a scenario delivers at the default rating until its first command: 250 to
/// 1250 kW, discharging for even ids and charging for odd ids. It differs between any 1000 consecutive loops.
pub fn get_demonstration_dispatch_kw(loop_id: u32) -> f32 {
    let magnitude_kw = (250 + (u64::from(loop_id) * 387 + 500) % 1000) as f32;
    if loop_id.is_multiple_of(2) { magnitude_kw } else { -magnitude_kw }
}

impl Controller for InverterController {
    type State = InverterState;
    const IS_IDENTIFIED_BY_VERSION: bool = true;

    fn get_description(&self) -> Description {
        site::build_description(&self.name)
    }

    fn get_initial_state(&self, _loop_id: u32) -> InverterState {
        InverterState::new(0.0)
    }

    fn get_demonstration_state(&self, loop_id: u32) -> InverterState {
        InverterState::new(get_demonstration_dispatch_kw(loop_id))
    }

    fn get_plausible_range(&self, channel_index: usize) -> RangeInclusive<f32> {
        site::get_plausible_range(channel_index)
    }

    fn is_channel_used(&self, channel_index: usize) -> bool {
        channel::USED_FAST.iter().chain(&channel::USED_SLOW).any(|range| range.contains(&channel_index))
    }

    fn get_age_limit_ms(&self, channel_index: usize) -> u32 {
        let Settings { slow_age_max_ms, fast_age_max_ms, .. } = self.settings;
        if channel::is_slow(channel_index) { slow_age_max_ms } else { fast_age_max_ms }
    }

    fn get_parameters(&self) -> Vec<Parameter> {
        self.parameters.clone()
    }

    fn apply_parameters(&self, parameters: &[f64], period_ns: i64, limits: LoopLimits) -> Result<(), String> {
        let settings = LoopSettings::new(&self.settings, parameters);
        settings.check_consistency(period_ns)?;
        let Ratings { active_kw, apparent_kva, reactive_max_pu } = settings.ratings;
        for (range, maximum) in limits.command_ranges.iter_mut().zip([active_kw, apparent_kva * reactive_max_pu]) {
            *range = -maximum as f32..=maximum as f32;
        }
        let mut scales = compute_channel_scales(&settings);
        // A derating of the inverter does not lower what its battery allows.
        for scale in &mut scales[channel::CHARGE_CURRENT_LIMIT..=channel::DISCHARGE_CURRENT_LIMIT] {
            *scale = math::max(f64::from(*scale), 1.0) as f32;
        }
        for (index, (range, age_limit_ms)) in limits.plausible_ranges.iter_mut().zip(limits.age_limits_ms).enumerate() {
            *range = range.start() * scales[index]..=range.end() * scales[index];
            let limit_ms =
                if channel::is_slow(index) { settings.battery_reading_age_max_ms } else { settings.reading_age_max_ms };
            *age_limit_ms = limit_ms as u32;
        }
        Ok(())
    }

    fn adapt_state(&self, state: &mut InverterState, former_parameters: &[f64], parameters: &[f64]) {
        if parameters.len() == self.default_values.len() {
            let [former, new] = [former_parameters, parameters].map(|it| LoopSettings::new(&self.settings, it).ratings);
            state.scale_powers(Power {
                active_pu: former.active_kw / new.active_kw,
                reactive_pu: former.apparent_kva / new.apparent_kva,
            });
        }
    }

    fn is_latching_command(&self, values: &[f32]) -> bool {
        Mode::from_value(values[setpoint::MODE]) == Mode::Trip
    }

    fn is_integer_field(&self, field_index: usize) -> bool {
        field_index == setpoint::MODE
    }

    fn get_value_names(&self) -> Vec<ValueName> {
        let names = ["standby", "run", "cease", "trip", "grid_trip"].into_iter();
        let modes = [Mode::Standby, Mode::Run, Mode::Cease, Mode::Trip, Mode::GridTrip];
        names.zip(modes).map(|(name, mode)| ValueName::new("mode", mode.to_value(), name)).collect()
    }

    fn get_indicators(&self) -> Vec<Indicator> {
        list_indicators()
    }

    fn get_conditions(&self) -> Vec<Condition> {
        list_conditions(&self.settings)
    }

    fn prepare_module(&self, period_ns: i64) {
        self.solvers.prepare_solver(period_ns);
    }

    fn step(&self, state: &mut InverterState, input: &Input, setpoints: &mut [f32]) {
        // A controller that wraps this one need not declare its parameters.
        let values =
            if input.parameters.len() == self.default_values.len() { input.parameters } else { &self.default_values };
        let settings = &LoopSettings::new(&self.settings, values);
        let (command, requested_mode) = state.take_command(input, settings.ratings);
        let interval = Interval::new(settings, input, state.last_step_ns);
        state.last_step_ns = interval.end_ns;
        let are_inputs_recent = are_inputs_recent(settings, input);
        let was_awaiting_feedback = state.protection.is_awaiting_feedback();
        let (mode, permission) = state.protection.update_mode(
            settings,
            input,
            interval,
            are_inputs_recent,
            requested_mode,
            &mut state.reverse_power,
        );
        if state.protection.is_awaiting_feedback() {
            return setpoints.copy_from_slice(&UNKNOWN_STATE_SETPOINTS);
        }
        // The power functions have not run since the state was lost, so they resume from what the actuator still holds.
        let interval = if was_awaiting_feedback { interval.with_unknown_gap(input) } else { interval };
        let delivery = state.tracker.observe_delivery(settings, input, interval);
        state.grid_support.follow_delivery(settings, interval, permission, delivery, command);
        let mut power = [0.0; 2];
        if are_inputs_recent {
            let is_granted = permission == Permission::Granted;
            let reference = state.grid_support.update_reference(
                settings,
                input,
                command,
                interval.observed_s,
                is_granted.then_some(delivery),
                &mut state.cutoffs,
            );
            if is_granted {
                state.protection.reported_cause = reference.deferral_cause;
                power = state.tracker.compute_setpoints(settings, &self.solvers, input, delivery.setpoints, &reference);
            }
            setpoints[setpoint::COOLING] = settings.compute_cooling_percent(input) as f32;
        }
        state.tracker.record_setpoints(power);
        [setpoints[setpoint::ACTIVE_POWER], setpoints[setpoint::REACTIVE_POWER]] = power;
        setpoints[setpoint::MODE] = mode.to_value();
        if setpoints[setpoint::COOLING] == UNKNOWN_STATE_SETPOINTS[setpoint::COOLING] {
            setpoints[setpoint::COOLING] = setpoints[setpoint::COOLING].next_up();
        }
    }

    fn get_trip_setpoints(&self) -> Option<Vec<f32>> {
        Some(site::TRIP_SETPOINTS.into())
    }

    fn get_unknown_state_setpoints(&self) -> Option<Vec<f32>> {
        Some(UNKNOWN_STATE_SETPOINTS.into())
    }

    fn get_trip_range(&self, setpoint_index: usize) -> Option<RangeInclusive<f32>> {
        Some(if setpoint_index == setpoint::MODE {
            Mode::Trip.to_value()..=Mode::GridTrip.to_value()
        } else {
            EMPTY_RANGE
        })
    }

    fn get_parameter_hash(&self) -> u64 {
        // `Debug` prints every field, and every float with enough digits to identify it.
        math::hash_bytes(format!("{:?}", self.settings).as_bytes())
    }

    fn get_typical_readings(&self) -> Vec<f32> {
        let mut readings = site::get_typical_readings();
        readings[channel::FREQUENCY] = self.settings.nominal_frequency_hz as f32;
        readings
    }

    fn convert_state(&self, stored: &StoredState) -> Option<InverterState> {
        conversion::convert_state(stored)
    }
}
