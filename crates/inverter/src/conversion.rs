//! Converts a stored state to the current version and period.

use std::mem::offset_of;

use quorumloop_controller_api::StoredState;
use zerocopy::{FromBytes, IntoBytes};

use crate::site::VERSION;
use crate::state::InverterState;

/// The state of version 2, whose files name no version.
#[derive(FromBytes)]
#[repr(C)]
struct Version2State {
    enter_service_limit_pu: f64,
    protection: [u8; 40],
    /// The ramps, the filters and the latest outputs. The site restarts from 0 kW, so none of them applies.
    _power_functions: [u8; 72],
}

/// The state of versions 3 and 4. The fields that version 4 has added are 0 in version 3, which is their initial value.
#[derive(FromBytes)]
#[repr(C)]
struct Version4State {
    protection: [u8; 40],
    grid_support: [u8; 56],
    tracker: [u8; 40],
    last_step_ns: i64,
    demonstration_pu: f64,
}

/// Version 5 has appended fields to each part of the state, and version 6 to the whole. Their initial value is 0.
fn extend_with_zeros<Part: FromBytes + IntoBytes>(bytes: &[u8]) -> Part {
    let mut part = Part::new_zeroed();
    part.as_mut_bytes()[..bytes.len()].copy_from_slice(bytes);
    part
}

pub(crate) fn convert_state(stored: &StoredState) -> Option<InverterState> {
    let mut state = match stored.version {
        Some(6 | VERSION) => InverterState::read_from_bytes(stored.bytes).ok()?,
        Some(5) if stored.bytes.len() == offset_of!(InverterState, reverse_power) => extend_with_zeros(stored.bytes),
        Some(3 | 4) => {
            let old = Version4State::read_from_bytes(stored.bytes).ok()?;
            InverterState {
                protection: extend_with_zeros(&old.protection),
                grid_support: extend_with_zeros(&old.grid_support),
                tracker: extend_with_zeros(&old.tracker),
                last_step_ns: old.last_step_ns,
                demonstration_pu: old.demonstration_pu,
                ..InverterState::new(0.0)
            }
        }
        None => {
            let old = Version2State::read_from_bytes(stored.bytes).ok()?;
            let mut state = InverterState::new(0.0);
            state.protection = extend_with_zeros(&old.protection);
            state.grid_support.dispatch.enter_service_limit_pu = old.enter_service_limit_pu;
            state
        }
        Some(_) => return None,
    };
    state.protection = state.protection.convert_period(stored.stored_period_ns, stored.period_ns)?;
    state.reverse_power = Default::default();
    (0.0..=1.0).contains(&state.grid_support.dispatch.enter_service_limit_pu).then_some(state)
}
