//! Computes the power references from dispatch, frequency response and voltage support.

use quorumloop_controller_api::{Input, math};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::cause::Cause;
use crate::cutoffs::Cutoffs;
use crate::dispatch::Dispatch;
use crate::observation::Interval;
use crate::parameters::{DROOP_DEADBAND_HZ, LoopSettings};
use crate::power::{Delivery, Power};
use crate::protection::Permission;
use crate::settings::VoltageResponse;
use crate::signal::{Limits, apply_ramp, apply_response_time, interpolate_curve, read_channel};
use crate::site::channel;

/// Above what the MPC's lead and a correction can put between a ramping reference and its setpoint.
const TRACKING_ERROR_MAX_PU: f64 = 0.01;
/// After missed periods that leave at most this between two deliveries, the output returns to a falling ramp too.
const BRIEF_INTERRUPTION_NS: u64 = 100_000_000;

/// The power that the site should deliver, and the limits that the setpoints must keep while they track it.
pub(crate) struct Reference {
    pub power: Power,
    pub active_limits: Limits,
    pub reactive_limits: Limits,
    /// What keeps the dispatch from ramping to the command, other than a limit of the controller's own.
    pub deferral_cause: Cause,
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct GridSupport {
    pub dispatch: Dispatch,
    frequency_response_pu: f64,
    volt_var_pu: f64,
    volt_watt_limit_pu: f64,
    /// The previous step's command in kW and kvar.
    last_command: [f32; 2],
    /// 1 while the output returns to a ramp from which a few missed periods have taken it.
    is_returning: u32,
    /// 1 if the actuator has run the site on other values than the outputs for longer than the resume timeout, and those
    /// no longer fall: it clamps the setpoints to the equipment's rating.
    is_clamped: u32,
}

impl GridSupport {
    pub fn new(dispatch: Power) -> Self {
        Self {
            dispatch: Dispatch::new(dispatch),
            frequency_response_pu: 0.0,
            volt_var_pu: 0.0,
            volt_watt_limit_pu: 1.0,
            last_command: [0.0; 2],
            is_returning: 0,
            is_clamped: 0,
        }
    }

    /// See [`InverterState::scale_powers`](crate::state::InverterState::scale_powers).
    pub fn scale_powers(&mut self, Power { active_pu, reactive_pu }: Power) {
        self.dispatch.power.active_pu *= active_pu;
        self.dispatch.power.reactive_pu *= reactive_pu;
        self.frequency_response_pu *= active_pu;
        self.volt_var_pu *= reactive_pu;
        // A limit of 1 is none.
        for limit_pu in [&mut self.volt_watt_limit_pu, &mut self.dispatch.enter_service_limit_pu] {
            *limit_pu = if *limit_pu < 1.0 { math::min(*limit_pu * active_pu, 1.0) } else { *limit_pu };
        }
    }

    /// Aligns the state with what the site delivers, so that no function winds up during an interruption.
    pub fn follow_delivery(
        &mut self,
        settings: &LoopSettings,
        interval: Interval,
        permission: Permission,
        delivery: Delivery,
        command: Power,
    ) {
        let is_granted = permission == Permission::Granted;
        let is_running = is_granted && delivery.is_running;
        let actual = if is_granted { delivery.setpoints } else { Power::default() };
        let has_same_command =
            std::mem::replace(&mut self.last_command, command.to_kilo_units(settings.ratings)) == self.last_command;
        let was_returning = std::mem::take(&mut self.is_returning) != 0;
        // A clamp is no part of the interruption that follows it.
        if std::mem::take(&mut self.is_clamped) != 0 && !is_running {
            self.dispatch.last_delivery_ns = interval.start_ns;
        }
        let is_brief = self.dispatch.get_time_since_delivery_ns(interval) <= BRIEF_INTERRUPTION_NS;
        if !self.dispatch.track_interruption(settings, interval, permission, is_granted && delivery.is_following) {
            let (mut skipped, tolerance_pu) = (self.dispatch, if is_running { TRACKING_ERROR_MAX_PU } else { 0.0 });
            skipped.skip_ramp(actual, self.frequency_response_pu, command, tolerance_pu);
            let is_interrupted = !delivery.is_following || interval.period_count > 1;
            let is_below_ramp = is_interrupted || (was_returning && skipped.power != self.dispatch.power);
            if is_granted && is_brief && has_same_command && is_below_ramp {
                self.is_returning = 1;
            } else {
                self.dispatch = skipped;
            }
        } else if is_running {
            let get_limits =
                |actual_pu: f64| Limits::new_between(0.0, actual_pu + TRACKING_ERROR_MAX_PU.copysign(actual_pu));
            let (active_limits, previous) = (get_limits(actual.active_pu), self.dispatch.power);
            let delivered_pu = active_limits.clamp(self.dispatch.power.active_pu + self.frequency_response_pu);
            self.limit_state(
                active_limits,
                get_limits(actual.reactive_pu),
                Power { active_pu: delivered_pu, ..actual },
            );
            let has_power = math::max(actual.active_pu.abs(), actual.reactive_pu.abs()) > 2.0 * TRACKING_ERROR_MAX_PU;
            self.is_clamped = u32::from(has_power && self.dispatch.power == previous);
        } else {
            (self.dispatch.power, self.frequency_response_pu, self.volt_var_pu) = (Power::default(), 0.0, 0.0);
        }
        if !self.dispatch.has_delivered() {
            (self.frequency_response_pu, self.volt_var_pu) = (0.0, 0.0);
        }
    }

    /// Reduces the dispatch and the filters to the limits, but not below the `actual` power, which follows a limit only at
    /// the output ramp. Each function then rises from there at its own rate.
    fn limit_state(&mut self, active_limits: Limits, reactive_limits: Limits, actual: Power) {
        let (dispatch, response_pu) = (&mut self.dispatch.power, self.frequency_response_pu);
        let limits = active_limits.include_value(actual.active_pu).include_value(actual.active_pu - response_pu);
        dispatch.active_pu = limits.clamp(dispatch.active_pu);
        self.frequency_response_pu =
            math::clamp(response_pu, limits.lower - dispatch.active_pu, limits.upper - dispatch.active_pu);
        let limits = reactive_limits.include_value(actual.reactive_pu);
        (dispatch.reactive_pu, self.volt_var_pu) = (limits.clamp(dispatch.reactive_pu), limits.clamp(self.volt_var_pu));
    }

    /// Advances the filters by `elapsed_s`, and the dispatch too if the actuator runs the site. `delivery` is `None`
    /// unless the site may deliver power. Battery limits take
    /// priority over voltage support, that over frequency response, and that over dispatch.
    pub fn update_reference(
        &mut self,
        settings: &LoopSettings,
        input: &Input,
        command: Power,
        elapsed_s: f64,
        delivery: Option<Delivery>,
        cutoffs: &mut Cutoffs,
    ) -> Reference {
        let voltage_pu = read_channel(input, channel::GRID_VOLTAGE);
        let deviation_hz = read_channel(input, channel::FREQUENCY) - settings.profile.nominal_frequency_hz;
        let response = &settings.profile.frequency_response;
        let response_target_pu = compute_frequency_response_pu(settings, deviation_hz);
        // The frequency is outside a narrower deadband most of the time, which would defer every command for good.
        let is_ordinary = settings.droop_percent != 0.0 && deviation_hz.abs() <= DROOP_DEADBAND_HZ;
        let is_frozen = response.is_dispatch_frozen && response_target_pu != 0.0 && !is_ordinary;
        let previous = self.dispatch.power;
        if let Some(Delivery { is_running: true, setpoints, latest_output, .. }) = delivery {
            self.dispatch.advance_ramps(settings, command, elapsed_s, is_frozen);
            // Neither power rises while the actuator holds less of it than the output.
            let (dispatch, stopped) = (self.dispatch.power, self.dispatch.power.clamp_towards_zero(previous));
            self.dispatch.power = Power {
                active_pu: if setpoints.active_pu == latest_output.active_pu { dispatch } else { stopped }.active_pu,
                reactive_pu: if setpoints.reactive_pu == latest_output.reactive_pu { dispatch } else { stopped }
                    .reactive_pu,
            };
        }

        let (battery_limits, reactive_limits) = settings.compute_power_limits(input);
        let actual = delivery.map_or(Power::default(), |delivery| delivery.setpoints);
        let battery_limits = cutoffs.apply_ceiling(settings, battery_limits, actual.active_pu, elapsed_s);
        let step_pu = settings.output_ramp_pu_per_s * input.get_period_s();
        let next = Power {
            active_pu: apply_ramp(actual.active_pu, battery_limits.clamp(actual.active_pu), step_pu),
            reactive_pu: apply_ramp(actual.reactive_pu, reactive_limits.clamp(actual.reactive_pu), step_pu),
        };
        self.limit_state(battery_limits, reactive_limits, next);
        let reactive_pu = reactive_limits.clamp(match &settings.profile.volt_var {
            Some(volt_var) => volt_var.advance_filter(&mut self.volt_var_pu, voltage_pu, elapsed_s),
            None => self.dispatch.power.reactive_pu,
        });
        let mut active_limits =
            battery_limits.intersect_limits(compute_current_limits(settings, voltage_pu, reactive_pu));
        if let Some(volt_watt) = &settings.profile.volt_watt {
            let limit_pu = volt_watt.advance_filter(&mut self.volt_watt_limit_pu, voltage_pu, elapsed_s);
            active_limits.upper = active_limits.clamp(limit_pu);
        }
        // IEEE 1547 gives droop priority over the enter-service ramp. A response that adds to the command has none.
        if settings.droop_during_ramp == 0.0 {
            active_limits = active_limits.intersect_limits(Limits::new_symmetric(self.dispatch.enter_service_limit_pu));
        }
        // After a voltage excursion the site returns to its previous power, so these limits only stop the ramp.
        self.dispatch.power.active_pu =
            active_limits.include_value(previous.active_pu).clamp(self.dispatch.power.active_pu);

        // Limiting the target, not only the sum, keeps the filter from winding up beyond the rating.
        let base_pu = active_limits.clamp(self.dispatch.power.active_pu);
        let target_pu = Power::ACTIVE_RATING.clamp(base_pu + response_target_pu) - base_pu;
        self.frequency_response_pu =
            apply_response_time(self.frequency_response_pu, target_pu, elapsed_s, settings.frequency_response_time_s);
        let active_pu = active_limits.clamp(base_pu + self.frequency_response_pu);
        let allowed_pu = battery_limits.clamp(command.active_pu);
        let tolerance_pu = if allowed_pu == command.active_pu { 0.0 } else { TRACKING_ERROR_MAX_PU };
        let is_short_of_command = |Delivery { setpoints, latest_output, .. }| {
            // The tracker's correction can exceed a limit that the command does not.
            let is_short = |get_component: fn(Power) -> f64| {
                let [applied, output, command] = [setpoints, latest_output, command].map(get_component);
                (output - applied) * (command - applied) > 0.0
            };
            is_short(|power| power.active_pu) || is_short(|power| power.reactive_pu)
        };
        let deferral_cause = if is_frozen && (allowed_pu - self.dispatch.power.active_pu).abs() > tolerance_pu {
            Cause::DROOP
        } else if self.is_clamped != 0 && delivery.is_some_and(is_short_of_command) {
            Cause::EQUIPMENT_LIMIT
        } else {
            Cause::NONE
        };
        Reference { power: Power { active_pu, reactive_pu }, active_limits, reactive_limits, deferral_cause }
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

/// Returns the active power that the droop, or else the profile's curve, adds at `deviation_hz` from the nominal frequency.
#[inline]
fn compute_frequency_response_pu(settings: &LoopSettings, deviation_hz: f64) -> f64 {
    if settings.droop_percent == 0.0 {
        return interpolate_curve(&settings.profile.frequency_response.curve, deviation_hz);
    }
    let excess_hz = deviation_hz - Limits::new_symmetric(settings.droop_deadband_hz).clamp(deviation_hz);
    if excess_hz == 0.0 {
        return 0.0;
    }
    // A battery has a range of 2 pu.
    Limits::new_symmetric(2.0)
        .clamp(-100.0 * excess_hz / (settings.droop_percent * settings.profile.nominal_frequency_hz))
}

/// Returns the active power that the current rating leaves after reactive power.
fn compute_current_limits(settings: &LoopSettings, voltage_pu: f64, reactive_pu: f64) -> Limits {
    let apparent_pu = math::clamp(voltage_pu, 0.0, 1.0);
    let remainder_pu = math::max(apparent_pu * apparent_pu - reactive_pu * reactive_pu, 0.0).sqrt();
    Limits::new_symmetric(remainder_pu * 0.01 * settings.rated_apparent_power_percent)
}
