//! Computes the power references from dispatch, frequency response and voltage support.

use quorumloop_controller::{Input, math};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::settings::{Settings, VoltageResponse};
use crate::signal::{Limits, apply_ramp, apply_response_time, interpolate, read_channel};
use crate::site::{RATED_APPARENT_POWER_KVA, RATED_POWER_KW, REACTIVE_POWER_MAX_KVAR, channel};

/// Active and reactive power, each in per unit of its own base.
#[derive(Clone, Copy, Default, PartialEq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Power {
    pub active_pu: f64,
    pub reactive_pu: f64,
}

impl Power {
    pub const ACTIVE_RATING: Limits = Limits::new_symmetric(1.0);
    pub const REACTIVE_RATING: Limits = Limits::new_symmetric(REACTIVE_POWER_MAX_KVAR / RATED_APPARENT_POWER_KVA);

    /// Converts from kW and kvar, limited to the ratings.
    pub fn from_kilo_units([active_kw, reactive_kvar]: [f32; 2]) -> Self {
        Self {
            active_pu: Self::ACTIVE_RATING.clamp(f64::from(active_kw) / RATED_POWER_KW),
            reactive_pu: Self::REACTIVE_RATING.clamp(f64::from(reactive_kvar) / RATED_APPARENT_POWER_KVA),
        }
    }

    /// Converts to kW and kvar.
    pub fn to_kilo_units(self) -> [f32; 2] {
        [(self.active_pu * RATED_POWER_KW) as f32, (self.reactive_pu * RATED_APPARENT_POWER_KVA) as f32]
    }
}

/// The power that the site should deliver, and the limits that the setpoints must keep while they track it.
pub(crate) struct Reference {
    pub power: Power,
    pub active_limits: Limits,
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct GridSupport {
    /// The operator's command after the dispatch ramp.
    dispatch: Power,
    frequency_response_pu: f64,
    volt_var_pu: f64,
    volt_watt_limit_pu: f64,
}

impl GridSupport {
    pub fn new(dispatch: Power) -> Self {
        Self { dispatch, frequency_response_pu: 0.0, volt_var_pu: 0.0, volt_watt_limit_pu: 1.0 }
    }

    /// Advances the filters. Battery limits take priority over voltage support, that over frequency response, and that
    /// over dispatch.
    pub fn step(&mut self, settings: &Settings, input: &Input, command: Power, dispatch_limit_pu: f64) -> Reference {
        let elapsed_s = input.get_elapsed_s();
        let voltage_pu = read_channel(input, channel::GRID_VOLTAGE);
        let deviation_hz = read_channel(input, channel::FREQUENCY) - settings.nominal_frequency_hz;
        let response = &settings.frequency_response;
        let response_target_pu = interpolate(&response.curve, deviation_hz);

        let dispatch_step_pu = settings.dispatch_ramp_pu_per_s * elapsed_s;
        if response_target_pu == 0.0 || !response.is_dispatch_frozen {
            self.dispatch.active_pu = apply_ramp(self.dispatch.active_pu, command.active_pu, dispatch_step_pu);
        }
        self.dispatch.reactive_pu = apply_ramp(self.dispatch.reactive_pu, command.reactive_pu, dispatch_step_pu);

        let reactive_pu = Power::REACTIVE_RATING.clamp(match &settings.volt_var {
            Some(volt_var) => volt_var.advance_filter(&mut self.volt_var_pu, voltage_pu, elapsed_s),
            None => self.dispatch.reactive_pu,
        });
        let mut active_limits =
            settings.battery.compute_power_limits(input).intersect(compute_current_limits(voltage_pu, reactive_pu));
        if let Some(volt_watt) = &settings.volt_watt {
            let limit_pu = volt_watt.advance_filter(&mut self.volt_watt_limit_pu, voltage_pu, elapsed_s);
            active_limits.upper = active_limits.clamp(limit_pu);
        }

        // Limiting the target, not only the sum, keeps the filter from winding up beyond the rating.
        let base_pu = active_limits.clamp(Limits::new_symmetric(dispatch_limit_pu).clamp(self.dispatch.active_pu));
        let target_pu = Power::ACTIVE_RATING.clamp(base_pu + response_target_pu) - base_pu;
        self.frequency_response_pu =
            apply_response_time(self.frequency_response_pu, target_pu, elapsed_s, response.response_time_s);
        let active_pu = active_limits.clamp(base_pu + self.frequency_response_pu);
        Reference { power: Power { active_pu, reactive_pu }, active_limits }
    }
}

impl VoltageResponse {
    fn advance_filter(&self, output_pu: &mut f64, voltage_pu: f64, elapsed_s: f64) -> f64 {
        *output_pu =
            apply_response_time(*output_pu, interpolate(&self.curve, voltage_pu), elapsed_s, self.response_time_s);
        *output_pu
    }
}

/// Returns the active power that the current rating leaves after reactive power.
fn compute_current_limits(voltage_pu: f64, reactive_pu: f64) -> Limits {
    let apparent_pu = math::clamp(voltage_pu, 0.0, 1.0);
    let remainder_pu = math::max(apparent_pu * apparent_pu - reactive_pu * reactive_pu, 0.0).sqrt();
    Limits::new_symmetric(remainder_pu * (RATED_APPARENT_POWER_KVA / RATED_POWER_KW))
}
