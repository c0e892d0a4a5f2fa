//! Keeps the power below a battery limit that ends whenever it has cut the power, and so would cycle it.

use quorumloop_controller_api::math;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::parameters::LoopSettings;
use crate::signal::Limits;

/// A battery limit this far below the power is a cutoff, if the limit has risen by as much since the previous one.
const CUTOFF_DEPTH_PU: f64 = 0.02;
/// This many cutoffs, each within [`REPETITION_INTERVAL_S`] of the previous one, start the ceiling.
const CUTOFF_COUNT_MIN: u8 = 3;
const REPETITION_INTERVAL_S: f64 = 60.0;
/// The ceiling starts at this share of the power that was cut.
const CEILING_SHARE: f64 = 0.8;

#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Cutoffs {
    /// The largest magnitude of power in the direction of the cutoffs, while `has_ceiling`.
    ceiling_pu: f64,
    /// The lowest battery limit in that direction since the last cutoff.
    lowest_limit_pu: f64,
    /// The time in which another cutoff is a repetition.
    remaining_s: f64,
    cutoff_count: u8,
    /// 1 if the cutoffs were of discharge, and 0 if of charge.
    is_discharge: u8,
    pub has_ceiling: u8,
    /// 1 if the limit has risen since the last cutoff.
    has_recovered: u8,
    _padding: [u8; 4],
}

impl Cutoffs {
    /// See [`InverterState::scale_powers`](crate::state::InverterState::scale_powers).
    pub fn scale_powers(&mut self, factor: f64) {
        self.ceiling_pu *= factor;
        self.lowest_limit_pu *= factor;
    }

    /// Returns `battery_limits` within the ceiling, which rises at `limit_recovery_ramp_pu_per_s` and ends at the rating.
    #[inline]
    pub fn apply_ceiling(
        &mut self,
        settings: &LoopSettings,
        battery_limits: Limits,
        actual_pu: f64,
        elapsed_s: f64,
    ) -> Limits {
        let is_cut = (actual_pu - battery_limits.clamp(actual_pu)).abs() > CUTOFF_DEPTH_PU;
        if !is_cut && self.cutoff_count == 0 {
            return battery_limits;
        }
        if is_cut && u8::from(actual_pu > 0.0) != self.is_discharge {
            *self = Self { is_discharge: u8::from(actual_pu > 0.0), ..Self::default() };
        }
        let limit_pu = if self.is_discharge != 0 { battery_limits.upper } else { -battery_limits.lower };
        if is_cut && (self.cutoff_count == 0 || self.has_recovered != 0) {
            self.cutoff_count = self.cutoff_count.saturating_add(1);
            (self.lowest_limit_pu, self.has_recovered, self.remaining_s) = (limit_pu, 0, REPETITION_INTERVAL_S);
            self.ceiling_pu = CEILING_SHARE * actual_pu.abs();
            self.has_ceiling = u8::from(self.cutoff_count >= CUTOFF_COUNT_MIN);
        }
        self.lowest_limit_pu = math::min(self.lowest_limit_pu, limit_pu);
        self.has_recovered |= u8::from(!is_cut && limit_pu > self.lowest_limit_pu + CUTOFF_DEPTH_PU);
        self.remaining_s -= elapsed_s;
        self.ceiling_pu += settings.limit_recovery_ramp_pu_per_s * elapsed_s;
        let has_ended = if self.has_ceiling != 0 { self.ceiling_pu >= 1.0 } else { self.remaining_s <= 0.0 };
        if has_ended {
            *self = Self::default();
        }
        match (self.has_ceiling, self.is_discharge) {
            (0, _) => battery_limits,
            (_, 0) => Limits { lower: math::max(battery_limits.lower, -self.ceiling_pu), ..battery_limits },
            _ => Limits { upper: math::min(battery_limits.upper, self.ceiling_pu), ..battery_limits },
        }
    }
}
