//! Converts a stored state to the current version and period.

use quorumloop_controller::StoredState;
use zerocopy::FromBytes;

use crate::protection::Protection;
use crate::site::VERSION;
use crate::state::InverterState;

/// The state of version 2, whose files name no version.
#[derive(FromBytes)]
#[repr(C)]
struct Version2State {
    enter_service_limit_pu: f64,
    protection: Protection,
    /// The ramps, the filters and the latest outputs. The site restarts from 0 kW, so none of them applies.
    _power_functions: [u8; 72],
}

pub(crate) fn convert_state(stored: &StoredState) -> Option<InverterState> {
    let mut state = match stored.version {
        // The fields that version 4 has added are 0 in a state of version 3, which is their initial value.
        Some(3..=VERSION) => InverterState::read_from_bytes(stored.bytes).ok()?,
        None => {
            let old = Version2State::read_from_bytes(stored.bytes).ok()?;
            let mut state = InverterState::new(0.0);
            state.protection = old.protection;
            state.grid_support.dispatch.enter_service_limit_pu = old.enter_service_limit_pu;
            state
        }
        Some(_) => return None,
    };
    state.protection = state.protection.convert_period(stored.stored_period_ns, stored.period_ns)?;
    (0.0..=1.0).contains(&state.grid_support.dispatch.enter_service_limit_pu).then_some(state)
}
