//! Active and reactive power in per unit.

use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::signal::Limits;
use crate::site::{RATED_APPARENT_POWER_KVA, RATED_POWER_KW, REACTIVE_POWER_MAX_KVAR};

/// Active and reactive power, each in per unit of its own base.
#[derive(Clone, Copy, Default, PartialEq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Power {
    pub active_pu: f64,
    pub reactive_pu: f64,
}

/// The bases of [`Power`].
#[derive(Clone, Copy)]
pub(crate) struct Ratings {
    pub active_kw: f64,
    pub apparent_kva: f64,
    pub reactive_max_pu: f64,
}

impl Ratings {
    /// Those of the default parameters.
    pub const REFERENCE: Self = Self {
        active_kw: RATED_POWER_KW,
        apparent_kva: RATED_APPARENT_POWER_KVA,
        reactive_max_pu: REACTIVE_POWER_MAX_KVAR / RATED_APPARENT_POWER_KVA,
    };
}

impl Power {
    pub const ACTIVE_RATING: Limits = Limits::new_symmetric(1.0);

    /// Converts from kW and kvar, limited to the ratings.
    pub fn from_kilo_units([active_kw, reactive_kvar]: [f32; 2], ratings: Ratings) -> Self {
        Self {
            active_pu: Self::ACTIVE_RATING.clamp(f64::from(active_kw) / ratings.active_kw),
            reactive_pu: Limits::new_symmetric(ratings.reactive_max_pu)
                .clamp(f64::from(reactive_kvar) / ratings.apparent_kva),
        }
    }

    /// Limits each component to the range from 0 to that of `bound`.
    pub fn clamp_towards_zero(self, bound: Self) -> Self {
        Self {
            active_pu: Limits::new_between(0.0, bound.active_pu).clamp(self.active_pu),
            reactive_pu: Limits::new_between(0.0, bound.reactive_pu).clamp(self.reactive_pu),
        }
    }

    /// Converts to kW and kvar.
    pub fn to_kilo_units(self, ratings: Ratings) -> [f32; 2] {
        [(self.active_pu * ratings.active_kw) as f32, (self.reactive_pu * ratings.apparent_kva) as f32]
    }
}

/// What the actuator did with the previous setpoints.
#[derive(Clone, Copy)]
pub(crate) struct Delivery {
    /// The value from which the output ramp continues.
    pub setpoints: Power,
    /// Whether the actuator is in run mode.
    pub is_running: bool,
    /// Whether it also has one of the recent outputs, and not the values of a ride-through policy.
    pub is_following: bool,
    /// The previous step's output. `setpoints` are between it and 0.
    pub latest_output: Power,
}
