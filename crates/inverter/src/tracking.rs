//! Turns power references into ramp-limited setpoints, and resumes from the applied value after missed periods.

use quorumloop_controller::Input;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::grid_support::{Power, Reference};
use crate::mpc::{Problem, SolverCache};
use crate::settings::{Settings, Tracking};
use crate::signal::apply_ramp;
use crate::site::{Mode, channel, setpoint};

/// Feedback may lag by this many periods and still be recognised as the controller's own output.
const HISTORY_LENGTH: usize = 4;
/// The share of the measured error that proportional tracking adds to the reference.
const PROPORTIONAL_GAIN: f64 = 0.1;

#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Tracker {
    /// The latest power setpoints in kW and kvar, newest first.
    history: [[f32; 2]; HISTORY_LENGTH],
}

impl Tracker {
    /// Returns the next power setpoints in kW and kvar.
    pub fn compute_setpoints(
        &self,
        settings: &Settings,
        solvers: &SolverCache,
        input: &Input,
        reference: &Reference,
    ) -> [f32; 2] {
        let previous = Power::from_kilo_units(self.find_previous_setpoints(input));
        let measured =
            Power::from_kilo_units([input.get_value(channel::ACTIVE_POWER), input.get_value(channel::REACTIVE_POWER)]);
        let step_max = settings.output_ramp_pu_per_s * input.get_period_s();
        let Reference { power: target, active_limits } = *reference;

        let active_pu = match settings.tracking {
            Tracking::Predictive => solvers.solve_first_input(
                input.period_ns,
                &Problem {
                    power: measured.active_pu,
                    previous_input: previous.active_pu,
                    reference: target.active_pu,
                    input_limits: active_limits,
                    step_max,
                },
            ),
            Tracking::Proportional => correct_reference(target.active_pu, measured.active_pu),
        };
        let reactive_pu = correct_reference(target.reactive_pu, measured.reactive_pu);
        let output = Power {
            active_pu: apply_ramp(previous.active_pu, active_limits.clamp(active_pu), step_max),
            reactive_pu: apply_ramp(previous.reactive_pu, Power::REACTIVE_RATING.clamp(reactive_pu), step_max),
        };
        output.to_kilo_units()
    }

    pub fn record_setpoints(&mut self, setpoints: [f32; 2]) {
        self.history.copy_within(..HISTORY_LENGTH - 1, 1);
        self.history[0] = setpoints;
    }

    /// Returns the value from which the output ramp continues.
    ///
    /// Always continuing from the feedback would be wrong if it lags by two periods: odd and even periods would then
    /// ramp independently. So the feedback is used only when it shows that the actuator holds something else.
    fn find_previous_setpoints(&self, input: &Input) -> [f32; 2] {
        let has_gap = input.is_state_lost || input.elapsed_periods > 1;
        if input.get_age_max(channel::FEEDBACK) > 0 {
            return if has_gap { [0.0; 2] } else { self.history[0] };
        }
        let read_feedback = |setpoint_index| input.get_value(channel::FEEDBACK.start + setpoint_index);
        let applied = [read_feedback(setpoint::ACTIVE_POWER), read_feedback(setpoint::REACTIVE_POWER)];
        let is_running = Mode::from_value(read_feedback(setpoint::MODE)) == Mode::Run;
        if is_running && !has_gap && self.history.contains(&applied) { self.history[0] } else { applied }
    }
}

fn correct_reference(reference: f64, measured: f64) -> f64 {
    reference + PROPORTIONAL_GAIN * (reference - measured)
}
