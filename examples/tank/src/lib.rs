//! Holds the level of a water tank with an inlet valve and a PI controller.

use quorumloop::zerocopy::{FromBytes, Immutable, IntoBytes};
use quorumloop::{Channel, CommandField, Controller, Description, Input, Plant, PlantSettings, Setpoint, Source, math};

const LEVEL: usize = 0;
const APPLIED_VALVE: usize = 1;
const VALVE: usize = 0;
/// Only until the first command. Afterwards a loop without one, for example while its time is unknown, closes the valve.
const INITIAL_TARGET_M: f32 = 2.0;
const PROPORTIONAL_GAIN_PER_M: f32 = 0.75;
const INTEGRAL_GAIN_PER_M_S: f32 = 1.0;
const LEVEL_AGE_MAX: u16 = 5;

pub struct LevelController;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[zerocopy(crate = "quorumloop::zerocopy")]
#[repr(C)]
pub struct LevelState {
    integral: f32,
}

impl Controller for LevelController {
    type State = LevelState;

    fn get_description(&self) -> Description {
        Description {
            name: "tank".into(),
            version: 1,
            channels: vec![Channel::new("level", "m"), Channel::new_feedback("applied_valve", "pu", VALVE)],
            sources: vec![Source::new("gauge", [LEVEL, APPLIED_VALVE])],
            // A closed valve is safe: the tank cannot overflow.
            setpoints: vec![Setpoint::new("valve", "pu", 0.0)],
            command_fields: vec![CommandField::new("level_m", 0.0..=3.0)],
        }
    }

    fn get_initial_state(&self, _loop_id: u32) -> LevelState {
        LevelState { integral: 0.0 }
    }

    fn step(&self, state: &mut LevelState, input: &Input, setpoints: &mut [f32]) {
        // Without a recent reading, the setpoint keeps its safe value.
        let Some(level_m) = input.get_recent_value(LEVEL, LEVEL_AGE_MAX) else { return };
        if input.is_state_lost {
            state.integral = input.get_value(APPLIED_VALVE);
        }
        let error_m = match input.command {
            Some(command) => command[0] - level_m,
            None if input.has_had_command => return,
            None => INITIAL_TARGET_M - level_m,
        };
        let increment = INTEGRAL_GAIN_PER_M_S * error_m * input.get_period_s() as f32;
        state.integral = math::clamp(state.integral + increment, 0.0, 1.0);
        setpoints[VALVE] = math::clamp(state.integral + PROPORTIONAL_GAIN_PER_M * error_m, 0.0, 1.0);
    }
}

/// The testbed's tank. With the valve open, it approaches `full_level_m` with a time constant of 1 s.
pub struct Tank {
    level_m: f64,
    full_level_m: f64,
}

impl Plant for Tank {
    fn advance(&mut self, elapsed_s: f64, applied: &[f32]) {
        let steady_level_m = self.full_level_m * f64::from(applied[VALVE]);
        self.level_m += (steady_level_m - self.level_m) * elapsed_s / (1.0 + elapsed_s);
    }

    fn sample(&mut self, channels: &mut [f32]) {
        channels[LEVEL] = self.level_m as f32;
    }

    fn start_event(&mut self, _kind: &str) {
        self.full_level_m *= 0.8;
    }
}

pub fn create_tank(_settings: &PlantSettings) -> Tank {
    Tank { level_m: 0.0, full_level_m: 4.0 }
}
