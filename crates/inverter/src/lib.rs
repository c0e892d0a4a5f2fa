//! The reference controller of a battery storage site, and a plant model to run it against.
//!
//! `docs/inverter.md` describes the control functions. Active power is in per unit of the rated power and positive when
//! discharging; reactive power is in per unit of the rated apparent power and positive when injecting.

mod battery_limits;
mod cause;
mod conditions;
mod controller;
mod conversion;
mod cutoffs;
mod dispatch;
mod excursions;
mod grid_support;
mod indicators;
pub mod mpc;
mod observation;
mod parameters;
mod plant;
mod power;
mod protection;
mod reverse_power;
pub mod settings;
mod signal;
pub mod site;
mod state;
mod tracking;

pub use controller::{InverterController, get_demonstration_dispatch_kw};
pub use plant::{EVENT_KINDS, GridModel, InverterPlant};
#[cfg(not(target_family = "wasm"))]
use quorumloop_controller::{PlantSettings, Registry, TRACE_EVENT_KIND};
pub use settings::{Settings, Tracking};
pub use signal::Limits;

/// Registers `inverter` and `droop` on the IEEE 1547 profile, and `inverter-50hz` and `droop-50hz` on the GB profile.
///
/// # Panics
///
/// If `registry` already has one of these names.
#[cfg(not(target_family = "wasm"))]
pub fn register_controllers(registry: &mut Registry) {
    for (suffix, profile) in [("", Settings::new_ieee_1547()), ("-50hz", Settings::new_gb())] {
        for (name, tracking) in [("inverter", Tracking::Predictive), ("droop", Tracking::Proportional)] {
            let grid = GridModel::new_interconnected(profile.nominal_frequency_hz);
            let settings = Settings { tracking, ..profile.clone() };
            let controller = InverterController::new(format!("{name}{suffix}"), settings);
            let create_plant = move |settings: &PlantSettings| InverterPlant::new(settings, grid);
            let event_kinds = [&EVENT_KINDS[..], &[TRACE_EVENT_KIND]].concat();
            if let Err(error) = registry.register_trusted(controller, create_plant, &event_kinds) {
                panic!("{error}");
            }
        }
    }
}
