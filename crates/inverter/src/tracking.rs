//! Turns power references into ramp-limited setpoints, and resumes from the applied value after missed periods.

use quorumloop_controller_api::Input;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::grid_support::Reference;
use crate::mpc::{Problem, SolverCache};
use crate::observation::Interval;
use crate::parameters::LoopSettings;
use crate::power::{Delivery, Power};
use crate::settings::Tracking;
use crate::signal::{Limits, apply_lag, apply_ramp, read_channel};
use crate::site::{INVERTER_TIME_CONSTANT_S, Mode, channel, setpoint};

/// Feedback may lag by this many periods and still be recognised as the controller's own output.
const HISTORY_LENGTH: usize = 4;
/// Below it, the output restarts from 0.
const NEGLIGIBLE_POWER_PU: f64 = 0.001;
/// The share of the measured error that proportional tracking adds to the reference.
const PROPORTIONAL_GAIN: f64 = 0.1;
/// The most that a power reading, however wrong, moves the MPC's estimate or a proportional setpoint.
const CORRECTION_LIMITS: Limits = Limits::new_symmetric(0.004);

/// The most that a setpoint may be beyond its reference to make up for the inverter's lag. An inverter that is
/// faster than the model delivers all of it.
const LEAD_LIMITS: Limits = Limits::new_symmetric(0.008);

#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Tracker {
    /// The latest power setpoints in kW and kvar, newest first.
    history: [[f32; 2]; HISTORY_LENGTH],
    /// The active power that the inverter's lag gives for the applied setpoints. No power reading affects it.
    modelled_power_pu: f64,
    modelled_reactive_pu: f32,
    /// 1 if the latest feedback was not a recent output in run mode.
    has_diverged: u32,
}

impl Tracker {
    /// See [`InverterState::scale_powers`](crate::state::InverterState::scale_powers).
    pub fn scale_powers(&mut self, factors: Power) {
        self.modelled_power_pu *= factors.active_pu;
        self.modelled_reactive_pu *= factors.reactive_pu as f32;
    }

    /// Compares the feedback with the recent outputs, and advances the model of the inverter.
    ///
    /// Always continuing from the feedback would be wrong if it lags by two periods: odd and even periods would then
    /// ramp independently. So the feedback is used only when it shows that the actuator holds something else. An
    /// actuator only holds an output or ramps it to 0, so wrong feedback can neither raise nor reverse the power.
    /// Outside run mode the inverter's power decays with its lag, so the output continues from the model.
    pub fn observe_delivery(&mut self, settings: &LoopSettings, input: &Input, interval: Interval) -> Delivery {
        let read_feedback = |setpoint_index| input.get_value(channel::FEEDBACK.start + setpoint_index);
        let applied = [read_feedback(setpoint::ACTIVE_POWER), read_feedback(setpoint::REACTIVE_POWER)];
        let has_gap = interval.period_count > 1;
        let is_current = input.get_age_max(channel::USED_FEEDBACK) == 0;
        let is_running = Mode::from_value(read_feedback(setpoint::MODE)) == Mode::Run && (is_current || !has_gap);
        let is_new = is_current || has_gap;
        // The periods that were missed in a gap are the skipped ones, not that of the previous step.
        let applied_count = u32::from(!is_running && self.has_diverged == 0 && interval.period_count > 1);
        if is_new {
            self.has_diverged = u32::from(!(is_running && self.history.contains(&applied)));
        }
        let is_following = is_running && self.has_diverged == 0;

        let latest = Power::from_kilo_units(self.history[0], settings.ratings);
        let modelled = Power { active_pu: self.modelled_power_pu, reactive_pu: self.modelled_reactive_pu.into() };
        let in_force = if is_following && !has_gap {
            latest
        } else if is_running {
            Power::from_kilo_units(applied, settings.ratings).clamp_towards_zero(latest)
        } else if is_new {
            Power::default()
        } else {
            // A polled sensor has reported a miss, and has yet to report whether the outputs since then were applied.
            modelled.clamp_towards_zero(latest)
        };
        let elapsed_ns = f64::from(interval.period_count - applied_count) * input.period_ns as f64;
        let time_constant_count = elapsed_ns * (1e-9 / INVERTER_TIME_CONSTANT_S);
        // The output restarts from a decay, which `apply_lag` would underestimate in one long step.
        let part_count = if is_running { 1 } else { 4 };
        let advance_model = |power_pu, target_pu| {
            (0..part_count).fold(power_pu, |power_pu, _| {
                apply_lag(power_pu, target_pu, time_constant_count / f64::from(part_count))
            })
        };
        let modelled = Power {
            active_pu: advance_model(modelled.active_pu, in_force.active_pu),
            reactive_pu: advance_model(modelled.reactive_pu, in_force.reactive_pu),
        };
        (self.modelled_power_pu, self.modelled_reactive_pu) = (modelled.active_pu, modelled.reactive_pu as f32);
        let has_decayed =
            [modelled.active_pu, modelled.reactive_pu].iter().all(|power_pu| power_pu.abs() < NEGLIGIBLE_POWER_PU);
        let setpoints = if is_running || has_decayed { in_force } else { modelled.clamp_towards_zero(latest) };
        Delivery { setpoints, is_running, is_following, latest_output: latest }
    }

    /// Returns the next power setpoints in kW and kvar, which are at most one step of the ramp from `previous`.
    pub fn compute_setpoints(
        &self,
        settings: &LoopSettings,
        solvers: &SolverCache,
        input: &Input,
        previous: Power,
        reference: &Reference,
    ) -> [f32; 2] {
        let measured = Power {
            active_pu: read_channel(input, channel::ACTIVE_POWER) / settings.ratings.active_kw,
            reactive_pu: read_channel(input, channel::REACTIVE_POWER) / settings.ratings.apparent_kva,
        };
        let step_max = settings.output_ramp_pu_per_s * input.get_period_s();
        let Reference { power: target, active_limits, reactive_limits, .. } = *reference;

        let active_pu = match settings.profile.tracking {
            Tracking::Predictive => solvers.solve_first_input(
                input.period_ns,
                &Problem {
                    power: self.modelled_power_pu
                        + CORRECTION_LIMITS.clamp(measured.active_pu - self.modelled_power_pu),
                    previous_input: previous.active_pu,
                    reference: target.active_pu,
                    input_limits: active_limits,
                    step_max,
                },
            ),
            Tracking::Proportional => correct_reference(target.active_pu, measured.active_pu),
        };
        let active_pu = target.active_pu + LEAD_LIMITS.clamp(active_pu - target.active_pu);
        let reactive_pu = correct_reference(target.reactive_pu, measured.reactive_pu);
        let output = Power {
            active_pu: apply_ramp(previous.active_pu, active_limits.clamp(active_pu), step_max),
            reactive_pu: apply_ramp(previous.reactive_pu, reactive_limits.clamp(reactive_pu), step_max),
        };
        distinguish_from_feedback(output.to_kilo_units(settings.ratings), input)
    }

    pub fn record_setpoints(&mut self, setpoints: [f32; 2]) {
        self.history.copy_within(..HISTORY_LENGTH - 1, 1);
        self.history[0] = setpoints;
    }
}

/// Held setpoints would look like applications for as long as the outputs equal them. So an output that equals the
/// feedback moves towards 0 by the last bit of its larger power: at most 0.25 W.
fn distinguish_from_feedback(mut setpoints: [f32; 2], input: &Input) -> [f32; 2] {
    let indexes = [setpoint::ACTIVE_POWER, setpoint::REACTIVE_POWER];
    if setpoints == indexes.map(|index| input.get_value(channel::FEEDBACK.start + index)) {
        let power = &mut setpoints[usize::from(setpoints[1].abs() > setpoints[0].abs())];
        if power.is_normal() {
            *power = power.abs().next_down().copysign(*power);
        }
    }
    setpoints
}

fn correct_reference(reference: f64, measured: f64) -> f64 {
    reference + CORRECTION_LIMITS.clamp(PROPORTIONAL_GAIN * (reference - measured))
}
