//! Computes the power references from dispatch, frequency response and voltage support.

use quorumloop_controller::{Input, math};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::dispatch::Dispatch;
use crate::observation::Interval;
use crate::power::{Delivery, Power};
use crate::protection::Permission;
use crate::settings::{Settings, VoltageResponse};
use crate::signal::{Limits, apply_response_time, interpolate_curve, read_channel};
use crate::site::{RATED_APPARENT_POWER_KVA, RATED_POWER_KW, channel};

/// Above what the MPC's lead and a correction can put between a ramping reference and its setpoint.
const TRACKING_ERROR_MAX_PU: f64 = 0.01;

/// The power that the site should deliver, and the limits that the setpoints must keep while they track it.
pub(crate) struct Reference {
    pub power: Power,
    pub active_limits: Limits,
    pub reactive_limits: Limits,
    /// The frequency response keeps the dispatch from ramping to the commanded active power.
    pub is_command_deferred: bool,
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct GridSupport {
    pub dispatch: Dispatch,
    frequency_response_pu: f64,
    volt_var_pu: f64,
    volt_watt_limit_pu: f64,
}

impl GridSupport {
    pub fn new(dispatch: Power) -> Self {
        Self {
            dispatch: Dispatch::new(dispatch),
            frequency_response_pu: 0.0,
            volt_var_pu: 0.0,
            volt_watt_limit_pu: 1.0,
        }
    }

    /// Aligns the state with what the site delivers, so that no function winds up during an interruption.
    pub fn follow_delivery(
        &mut self,
        settings: &Settings,
        interval: Interval,
        permission: Permission,
        delivery: Delivery,
        command: Power,
    ) {
        let is_delivering = permission == Permission::Granted && delivery.is_running;
        let actual = if is_delivering { delivery.setpoints } else { Power::default() };
        if self.dispatch.track_interruption(settings, interval, permission, is_delivering) {
            (self.frequency_response_pu, self.volt_var_pu) = (0.0, 0.0);
            self.dispatch.restart_ramp(actual);
        } else {
            let tolerance_pu = if is_delivering { TRACKING_ERROR_MAX_PU } else { 0.0 };
            self.dispatch.skip_ramp(actual, self.frequency_response_pu, command, tolerance_pu);
        }
    }

    /// Advances the filters by `elapsed_s`, and the dispatch too if the site `is_delivering`. Battery limits take
    /// priority over voltage support, that over frequency response, and that over dispatch.
    pub fn update_reference(
        &mut self,
        settings: &Settings,
        input: &Input,
        command: Power,
        elapsed_s: f64,
        is_delivering: bool,
    ) -> Reference {
        let voltage_pu = read_channel(input, channel::GRID_VOLTAGE);
        let deviation_hz = read_channel(input, channel::FREQUENCY) - settings.nominal_frequency_hz;
        let response = &settings.frequency_response;
        let response_target_pu = interpolate_curve(&response.curve, deviation_hz);
        let is_frozen = response.is_dispatch_frozen && response_target_pu != 0.0;
        if is_delivering {
            self.dispatch.advance_ramps(settings, command, elapsed_s, is_frozen);
        }

        let (battery_limits, reactive_limits) = settings.battery.compute_power_limits(input);
        let reactive_pu = reactive_limits.clamp(match &settings.volt_var {
            Some(volt_var) => volt_var.advance_filter(&mut self.volt_var_pu, voltage_pu, elapsed_s),
            None => self.dispatch.power.reactive_pu,
        });
        let mut active_limits = battery_limits.intersect_limits(compute_current_limits(voltage_pu, reactive_pu));
        if let Some(volt_watt) = &settings.volt_watt {
            let limit_pu = volt_watt.advance_filter(&mut self.volt_watt_limit_pu, voltage_pu, elapsed_s);
            active_limits.upper = active_limits.clamp(limit_pu);
        }

        // Limiting the target, not only the sum, keeps the filter from winding up beyond the rating.
        let base_pu = active_limits.clamp(self.dispatch.power.active_pu);
        let target_pu = Power::ACTIVE_RATING.clamp(base_pu + response_target_pu) - base_pu;
        self.frequency_response_pu =
            apply_response_time(self.frequency_response_pu, target_pu, elapsed_s, response.response_time_s);
        let active_pu = active_limits.clamp(base_pu + self.frequency_response_pu);
        let is_command_deferred = is_frozen && self.dispatch.power.active_pu != command.active_pu;
        Reference { power: Power { active_pu, reactive_pu }, active_limits, reactive_limits, is_command_deferred }
    }
}

impl VoltageResponse {
    fn advance_filter(&self, output_pu: &mut f64, voltage_pu: f64, elapsed_s: f64) -> f64 {
        *output_pu = apply_response_time(
            *output_pu,
            interpolate_curve(&self.curve, voltage_pu),
            elapsed_s,
            self.response_time_s,
        );
        *output_pu
    }
}

/// Returns the active power that the current rating leaves after reactive power.
fn compute_current_limits(voltage_pu: f64, reactive_pu: f64) -> Limits {
    let apparent_pu = math::clamp(voltage_pu, 0.0, 1.0);
    let remainder_pu = math::max(apparent_pu * apparent_pu - reactive_pu * reactive_pu, 0.0).sqrt();
    Limits::new_symmetric(remainder_pu * (RATED_APPARENT_POWER_KVA / RATED_POWER_KW))
}
