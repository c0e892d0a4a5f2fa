//! What one loop carries from step to step.

use quorumloop_controller_api::Input;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::cutoffs::Cutoffs;
use crate::grid_support::GridSupport;
use crate::power::{Power, Ratings};
use crate::protection::Protection;
use crate::reverse_power::ReversePower;
use crate::site::Mode;
use crate::tracking::Tracker;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct InverterState {
    pub(crate) protection: Protection,
    pub(crate) grid_support: GridSupport,
    pub(crate) tracker: Tracker,
    pub(crate) last_step_ns: i64,
    /// The active power of a scenario's loop until its first command; otherwise 0.
    pub(crate) demonstration_pu: f64,
    /// Version 6 has added this field and the following one.
    pub(crate) reverse_power: ReversePower,
    pub(crate) cutoffs: Cutoffs,
}

impl InverterState {
    pub(crate) fn new(demonstration_kw: f32) -> Self {
        let dispatch = Power::from_kilo_units([demonstration_kw, 0.0], Ratings::REFERENCE);
        Self {
            protection: Protection::new(),
            grid_support: GridSupport::new(dispatch),
            tracker: Tracker::default(),
            last_step_ns: 0,
            demonstration_pu: dispatch.active_pu,
            reverse_power: ReversePower::default(),
            cutoffs: Cutoffs::default(),
        }
    }

    /// Keeps each power in kW and kvar when the ratings change. `factors` are the former ones in per unit of the new ones.
    pub(crate) fn scale_powers(&mut self, factors: Power) {
        self.grid_support.scale_powers(factors);
        self.tracker.scale_powers(factors);
        self.cutoffs.scale_powers(factors.active_pu);
        self.reverse_power.scale_power(factors.active_pu);
        self.demonstration_pu = Power::ACTIVE_RATING.clamp(self.demonstration_pu * factors.active_pu);
    }

    /// Returns the requested power and mode. The first command ends the demonstration.
    pub(crate) fn take_command(&mut self, input: &Input, ratings: Ratings) -> (Power, Option<Mode>) {
        if input.is_operator_tripped {
            self.demonstration_pu = 0.0;
            return (Power::default(), Some(Mode::Trip));
        }
        if let Some(&[active_kw, reactive_kvar, mode]) = input.command {
            self.demonstration_pu = 0.0;
            return (Power::from_kilo_units([active_kw, reactive_kvar], ratings), Some(Mode::from_value(mode)));
        }
        let power = Power { active_pu: self.demonstration_pu, reactive_pu: 0.0 };
        (power, (self.demonstration_pu != 0.0).then_some(Mode::Run))
    }
}
