//! Ramps the operator's command, and decides from which power the site resumes after an interruption.

use quorumloop_controller_api::math;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::observation::Interval;
use crate::parameters::LoopSettings;
use crate::power::Power;
use crate::protection::Permission;
use crate::signal::{Limits, apply_ramp, convert_to_nanoseconds};

/// The value of `last_delivery_ns` with which no interruption times out.
const BEFORE_FIRST_DELIVERY: i64 = i64::MAX;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Dispatch {
    /// The operator's command after the ramp.
    pub power: Power,
    /// The largest magnitude of active power in pu, which rises from 0 to 1 after a trip.
    pub enter_service_limit_pu: f64,
    /// When the actuator last ran the site on a recent output, or the site last rode through a voltage excursion.
    pub last_delivery_ns: i64,
}

impl Dispatch {
    /// Returns a dispatch that starts at `power` without a ramp.
    pub fn new(power: Power) -> Self {
        Self { power, enter_service_limit_pu: 1.0, last_delivery_ns: BEFORE_FIRST_DELIVERY }
    }

    pub fn has_delivered(&self) -> bool {
        self.last_delivery_ns != BEFORE_FIRST_DELIVERY
    }

    pub fn get_time_since_delivery_ns(&self, interval: Interval) -> u64 {
        match self.has_delivered() {
            true if interval.is_gap_unknown() => u64::MAX,
            true => interval.end_ns.abs_diff(self.last_delivery_ns),
            false => 0,
        }
    }

    /// Returns whether the site has to start anew instead of returning to its previous power.
    pub fn track_interruption(
        &mut self,
        settings: &LoopSettings,
        interval: Interval,
        permission: Permission,
        is_delivering: bool,
    ) -> bool {
        let has_timed_out = self.get_time_since_delivery_ns(interval)
            > convert_to_nanoseconds(settings.resume_timeout_s) as u64
            && (!is_delivering || interval.period_count > 1);
        if is_delivering || permission == Permission::Ceased {
            self.last_delivery_ns = interval.end_ns;
        }
        if permission == Permission::Disconnected {
            self.enter_service_limit_pu = 0.0;
        }
        has_timed_out || matches!(permission, Permission::Stopped | Permission::Disconnected)
    }

    /// Skips the part of a ramp towards 0 that an interruption or a limit has already taken the site through: from
    /// `actual`, it would otherwise first move away from `command`. `response_pu` is the frequency response, which
    /// `actual` may or may not include.
    pub fn skip_ramp(&mut self, actual: Power, response_pu: f64, command: Power, tolerance_pu: f64) {
        let skip = |dispatch: &mut f64, reached: Limits| {
            let skipped = Limits::new_between(0.0, *dispatch).clamp(reached.clamp(*dispatch));
            if (skipped - *dispatch).abs() > tolerance_pu {
                *dispatch = skipped;
            }
        };
        if self.power != command {
            let active = Limits::new_between(actual.active_pu, command.active_pu);
            skip(&mut self.power.active_pu, active.include_value(actual.active_pu - response_pu));
            skip(&mut self.power.reactive_pu, Limits::new_between(actual.reactive_pu, command.reactive_pu));
        }
    }

    /// Advances the ramps by `elapsed_s` of delivery. `is_frozen` holds the active power.
    pub fn advance_ramps(&mut self, settings: &LoopSettings, command: Power, elapsed_s: f64, is_frozen: bool) {
        if self.enter_service_limit_pu < 1.0 {
            let ramp_s = math::max(settings.enter_service_ramp_s, f64::MIN_POSITIVE);
            self.enter_service_limit_pu = math::min(self.enter_service_limit_pu + elapsed_s / ramp_s, 1.0);
        }
        let step_pu = settings.dispatch_ramp_pu_per_s * elapsed_s;
        if !is_frozen {
            let target_pu = Limits::new_symmetric(self.enter_service_limit_pu).clamp(command.active_pu);
            self.power.active_pu = apply_ramp(self.power.active_pu, target_pu, step_pu);
        }
        self.power.reactive_pu = apply_ramp(self.power.reactive_pu, command.reactive_pu, step_pu);
    }
}
