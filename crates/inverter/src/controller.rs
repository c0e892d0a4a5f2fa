//! One control step: protection, then references, then tracking.

use quorumloop_controller::{Controller, Description, Input, math};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::grid_support::{GridSupport, Power};
use crate::mpc::SolverCache;
use crate::protection::Protection;
use crate::settings::Settings;
use crate::site::{self, Mode, setpoint};
use crate::tracking::Tracker;

/// The site controller.
pub struct InverterController {
    name: String,
    settings: Settings,
    solvers: SolverCache,
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct InverterState {
    protection: Protection,
    grid_support: GridSupport,
    tracker: Tracker,
}

impl InverterController {
    pub fn new(name: impl Into<String>, settings: Settings) -> Self {
        Self { name: name.into(), settings, solvers: SolverCache::default() }
    }
}

/// Returns the active power that loop `loop_id` delivers while no operator command is in force: 250 to 1250 kW,
/// discharging for even ids and charging for odd ids. It differs between any 1000 consecutive loops.
pub fn get_default_dispatch_kw(loop_id: u32) -> f32 {
    let magnitude_kw = (250 + (u64::from(loop_id) * 387 + 500) % 1000) as f32;
    if loop_id.is_multiple_of(2) { magnitude_kw } else { -magnitude_kw }
}

fn get_default_dispatch(loop_id: u32) -> Power {
    Power::from_kilo_units([get_default_dispatch_kw(loop_id), 0.0])
}

fn read_command(input: &Input) -> (Power, Mode) {
    match input.command {
        Some(&[active_kw, reactive_kvar, mode]) => {
            (Power::from_kilo_units([active_kw, reactive_kvar]), Mode::from_value(mode))
        }
        _ => (get_default_dispatch(input.loop_id), Mode::Run),
    }
}

impl Controller for InverterController {
    type State = InverterState;

    fn get_description(&self) -> Description {
        site::build_description(&self.name)
    }

    fn get_initial_state(&self, loop_id: u32) -> InverterState {
        InverterState {
            protection: Protection::new(),
            grid_support: GridSupport::new(get_default_dispatch(loop_id)),
            tracker: Tracker::default(),
        }
    }

    fn step(&self, state: &mut InverterState, input: &Input, setpoints: &mut [f32]) {
        let settings = &self.settings;
        let (command, requested_mode) = read_command(input);
        let permission = state.protection.step(settings, input, requested_mode);
        let mut power = [0.0; 2];
        if permission.are_inputs_recent {
            let reference = state.grid_support.step(settings, input, command, permission.dispatch_limit_pu);
            if permission.is_power_allowed {
                power = state.tracker.compute_setpoints(settings, &self.solvers, input, &reference);
            }
            setpoints[setpoint::COOLING] = settings.battery.compute_cooling_percent(input) as f32;
        }
        state.tracker.record_setpoints(power);
        [setpoints[setpoint::ACTIVE_POWER], setpoints[setpoint::REACTIVE_POWER]] = power;
        setpoints[setpoint::MODE] = permission.mode.to_value();
    }

    /// Keeps a trip latched, so that the feedback still shows it if the replicas lose their state.
    fn write_safe_setpoints(&self, declared: &[f32], held: &mut [f32]) {
        let is_tripped = Mode::from_value(held[setpoint::MODE]) == Mode::Trip;
        held.copy_from_slice(declared);
        if is_tripped {
            held[setpoint::MODE] = Mode::Trip.to_value();
        }
    }

    fn get_parameter_hash(&self) -> u64 {
        // `Debug` prints every field, and every float with enough digits to identify it.
        math::hash_bytes(format!("{:?}", self.settings).as_bytes())
    }
}
