//! A model of one site and its grid connection. Every part advances in a single step of any length.

mod battery;
mod events;
mod grid;
mod noise;

use std::sync::Arc;

use battery::{AMBIENT_CELSIUS, Battery};
pub use events::EVENT_KINDS;
use events::{Disturbance, Events};
use grid::Grid;
pub use grid::GridModel;
use noise::Noise;
use quorumloop_controller_api::{Plant, PlantSettings, Trace, math};

use crate::get_demonstration_dispatch_kw;
use crate::parameters::{Parameters, compute_channel_scales};
use crate::power::{Power, Ratings};
use crate::signal::apply_lag;
use crate::site::{
    INVERTER_TIME_CONSTANT_S, Mode, NOMINAL_PHASE_VOLTAGE_V, RATED_POWER_KW, SERIES_CELL_COUNT, channel, setpoint,
    switch,
};

/// The rise of the connection voltage per unit of active and of reactive power.
const GRID_RESISTANCE_PU: f64 = 0.02;
const GRID_REACTANCE_PU: f64 = 0.1;
const SLOW_SAMPLE_INTERVAL_S: f64 = 0.1;
const PHASE_CURRENT_MAX_A: f64 = 3500.0;

/// The reference plant. It models the reference site, and scales its readings to the loop's ratings.
pub struct InverterPlant {
    ratings: Ratings,
    channel_scales: [f32; channel::COUNT],
    model: GridModel,
    /// The site's power that the rest of the system is balanced against.
    scheduled_power_pu: f64,
    time_s: f64,
    power: Power,
    is_breaker_closed: bool,
    frequency_hz: f64,
    frequency_rate_hz_per_s: f64,
    phase_voltages_pu: [f64; 3],
    grid: Grid,
    battery: Battery,
    events: Events,
    disturbance: Disturbance,
    /// The trace that the grid follows, and the time at which it started.
    trace: Option<(Arc<Trace>, f64)>,
    noise: Noise,
    /// The latest readings; the slow channels keep theirs between updates.
    readings: [f32; channel::FEEDBACK.start],
    next_slow_sample_s: f64,
}

impl InverterPlant {
    pub fn new(settings: &PlantSettings, model: GridModel) -> Self {
        Self {
            ratings: Ratings::REFERENCE,
            channel_scales: [1.0; channel::COUNT],
            model,
            scheduled_power_pu: f64::from(get_demonstration_dispatch_kw(settings.loop_id)) / RATED_POWER_KW,
            time_s: 0.0,
            power: Power::default(),
            is_breaker_closed: true,
            frequency_hz: model.nominal_frequency_hz,
            frequency_rate_hz_per_s: 0.0,
            phase_voltages_pu: [1.0; 3],
            grid: Grid::new(&model),
            battery: Battery::new(0.45 + 0.01 * f64::from(settings.loop_id % 11)),
            events: Events::default(),
            disturbance: Disturbance::default(),
            trace: None,
            noise: Noise::new(settings),
            readings: [0.0; channel::FEEDBACK.start],
            next_slow_sample_s: 0.0,
        }
    }

    fn advance_inverter(&mut self, elapsed_s: f64, applied: &[f32]) {
        let mode = Mode::from_value(applied[setpoint::MODE]);
        self.is_breaker_closed = mode == Mode::Run || (self.is_breaker_closed && mode != Mode::Trip);
        let target = match mode {
            Mode::Run => Power::from_kilo_units(
                [applied[setpoint::ACTIVE_POWER], applied[setpoint::REACTIVE_POWER]],
                self.ratings,
            ),
            Mode::Standby | Mode::Cease | Mode::Trip | Mode::GridTrip => Power::default(),
        };
        let time_constant_count = elapsed_s * (1.0 / INVERTER_TIME_CONSTANT_S);
        self.power.active_pu = apply_lag(self.power.active_pu, target.active_pu, time_constant_count);
        self.power.reactive_pu = apply_lag(self.power.reactive_pu, target.reactive_pu, time_constant_count);
    }

    fn advance_grid(&mut self, elapsed_s: f64) {
        let site_surplus_mw = (self.power.active_pu - self.scheduled_power_pu) * (self.ratings.active_kw / 1000.0);
        let loss_mw = if self.disturbance.is_generation_lost { self.model.generation_loss_mw } else { 0.0 };
        self.grid.advance_time(elapsed_s, site_surplus_mw - loss_mw);

        let (traced_frequency_hz, traced_voltages_pu) = self.trace.as_ref().map_or((None, None), |(trace, start_s)| {
            (
                trace.interpolate_frequency_hz(self.time_s - start_s),
                trace.interpolate_voltages_pu(self.time_s - start_s),
            )
        });
        let frequency_hz = traced_frequency_hz.unwrap_or(self.model.nominal_frequency_hz + self.grid.deviation_hz)
            + self.disturbance.frequency_offset_hz;
        self.frequency_rate_hz_per_s = ((frequency_hz - self.frequency_hz) / elapsed_s).clamp(-5.0, 5.0);
        self.frequency_hz = frequency_hz;
        let rise_pu = GRID_RESISTANCE_PU * self.power.active_pu + GRID_REACTANCE_PU * self.power.reactive_pu;
        // This argument order keeps the NaN of a gap in the trace, which then reads as a failed sensor.
        let add_offsets = |grid_pu| math::max(0.0, grid_pu + self.disturbance.voltage_offset_pu + rise_pu);
        self.phase_voltages_pu = traced_voltages_pu.unwrap_or([1.0; 3]).map(add_offsets);
    }

    fn sample_fast_channels(&mut self) {
        let [active_kw, reactive_kvar] = self.power.to_kilo_units(Ratings::REFERENCE);
        let apparent_kva = (active_kw * active_kw + reactive_kvar * reactive_kvar).sqrt();
        let voltage_pu = self.phase_voltages_pu.iter().sum::<f64>() * (1.0 / 3.0);
        let phase_voltage_v = voltage_pu * NOMINAL_PHASE_VOLTAGE_V;
        let phase_current_a = f64::from(apparent_kva) * 1000.0 / (3.0 * math::max(phase_voltage_v, 1.0));
        let breaker_bit = if self.is_breaker_closed { switch::BREAKER_CLOSED } else { 0 };

        let readings = &mut self.readings;
        readings[channel::PHASE_VOLTAGES]
            .copy_from_slice(&self.phase_voltages_pu.map(|phase_pu| (phase_pu * NOMINAL_PHASE_VOLTAGE_V) as f32));
        readings[channel::PHASE_CURRENTS].fill(math::min(phase_current_a, PHASE_CURRENT_MAX_A) as f32);
        readings[channel::FREQUENCY] = self.frequency_hz as f32;
        readings[channel::FREQUENCY_RATE] = self.frequency_rate_hz_per_s as f32;
        readings[channel::ACTIVE_POWER] = active_kw;
        readings[channel::REACTIVE_POWER] = reactive_kvar;
        readings[channel::GRID_VOLTAGE] = voltage_pu as f32;
        readings[channel::DC_VOLTAGE] = self.battery.voltage_v as f32;
        readings[channel::DC_CURRENT] = self.battery.current_a as f32;
        readings[channel::RACK_CURRENTS].fill(self.battery.current_a as f32 / channel::RACK_CURRENTS.len() as f32);
        readings[channel::SWITCH_STATUS] = (breaker_bit | switch::CONTACTOR_CLOSED) as f32;
        self.noise.add_to_readings(readings, channel::FAST);
    }

    fn sample_slow_channels(&mut self) {
        let (battery, readings) = (&self.battery, &mut self.readings);
        let cell_voltage_v = battery.voltage_v / SERIES_CELL_COUNT;
        let heatsink_celsius = battery.coolant_celsius + 50.0 * self.power.active_pu.abs();
        readings[channel::CELL_VOLTAGE_MIN] = (cell_voltage_v - 0.01) as f32;
        readings[channel::CELL_VOLTAGE_MAX] = (cell_voltage_v + 0.01) as f32;
        readings[channel::STATE_OF_CHARGE] = (100.0 * battery.state_of_charge) as f32;
        readings[channel::STATE_OF_HEALTH] = 98.0;
        readings[channel::CHARGE_CURRENT_LIMIT] = 2200.0;
        readings[channel::DISCHARGE_CURRENT_LIMIT] = 2200.0;
        readings[channel::CELL_TEMPERATURES].fill(battery.cell_celsius as f32);
        readings[channel::CELL_TEMPERATURES.start] += self.disturbance.hot_spot_k as f32;
        readings[channel::HEATSINK_TEMPERATURES].fill(heatsink_celsius as f32);
        readings[channel::COOLANT_TEMPERATURE] = battery.coolant_celsius as f32;
        readings[channel::AMBIENT_TEMPERATURE] = AMBIENT_CELSIUS as f32;
        readings[channel::INSULATION_RESISTANCE] = 5.0;
        readings[channel::HYDROGEN] = 20.0;
        self.noise.add_to_readings(readings, channel::SLOW);
    }
}

impl Plant for InverterPlant {
    fn advance(&mut self, elapsed_s: f64, applied: &[f32]) {
        if !(elapsed_s > 0.0 && elapsed_s.is_finite()) {
            return;
        }
        self.time_s += elapsed_s;
        self.disturbance = self.events.compute_disturbance(self.time_s);
        self.advance_inverter(elapsed_s, applied);
        self.advance_grid(elapsed_s);
        let cooling = math::clamp(f64::from(applied[setpoint::COOLING]) * 0.01, 0.0, 1.0);
        self.battery.advance_time(elapsed_s, self.power.active_pu * (RATED_POWER_KW * 1000.0), cooling);
    }

    fn sample(&mut self, channels: &mut [f32]) {
        self.sample_fast_channels();
        if self.time_s >= self.next_slow_sample_s {
            self.next_slow_sample_s = self.time_s + SLOW_SAMPLE_INTERVAL_S;
            self.sample_slow_channels();
        }
        for ((channel, reading), scale) in channels.iter_mut().zip(&self.readings).zip(&self.channel_scales) {
            *channel = reading * scale;
        }
    }

    fn set_parameters(&mut self, parameters: &[f64]) {
        if let Some((parameters, _)) = Parameters::split_values(parameters) {
            (self.ratings, self.channel_scales) = (parameters.compute_ratings(), compute_channel_scales(parameters));
        }
    }

    fn start_event(&mut self, kind: &str) {
        self.events.start_event(kind, self.time_s);
    }

    fn follow_trace(&mut self, trace: Arc<Trace>) {
        self.trace = Some((trace, self.time_s));
    }
}
