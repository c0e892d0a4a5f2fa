//! The controller's functions that a step process can call.

use arrayvec::ArrayVec;
use zerocopy::{IntoBytes, TryFromBytes};

use crate::control_law::ControlLaw;
use crate::panics::catch_panic;
use crate::warm_up::{hash_synthetic_steps, time_synthetic_steps};
use crate::{COMMAND_SOURCE, PARAMETER_COUNT_MAX, SETPOINT_COUNT_MAX, Step, StepContext, StoredState};

/// Each takes its arguments and leaves its results in a [`Step`].
#[derive(Clone, Copy, PartialEq, Eq, TryFromBytes)]
#[repr(u8)]
pub(crate) enum Function {
    Step,
    /// The last frame holds the values of the command in force, as `f32`.
    StepWithCommand,
    /// Replaces the setpoints.
    SafeSetpoints,
    /// The setpoints hold a command's values. The first is replaced with 1 or 0.
    IsLatchingCommand,
    /// Writes the hash to the state.
    HashGlobalVariables,
    /// The same, for the results of the synthetic steps with the parameters of the context's loop. The period selects the episode.
    HashSyntheticSteps,
    /// Writes the time of a synthetic step to the state.
    TimeSyntheticSteps,
    /// The first frame is the stored state. The context has its version, or -1, as the period, and its period's length as
    /// the previous period. The only setpoint becomes 1 if the state was converted.
    ConvertState,
    /// The same, while a worker waits.
    ConvertRunningState,
    /// Updates the controller's own state. The first two frames have the former and the new parameters, as `f64`.
    AdaptState,
    /// Writes the controller's own initial state for the context's loop, while a worker waits.
    InitializeState,
    /// The first frame has the parameters, as `f64`. Writes the controller's encoded answer to the state.
    ApplyParameters,
}

impl Function {
    /// True if a worker waits for the result, so that the time for which the function blocks counts towards its timeout.
    pub fn is_query(self) -> bool {
        matches!(
            self,
            Self::SafeSetpoints
                | Self::IsLatchingCommand
                | Self::ConvertRunningState
                | Self::AdaptState
                | Self::InitializeState
        )
    }

    #[inline]
    pub fn call_directly(self, law: &ControlLaw, step: &mut Step) {
        let (Step { context, frames, state, setpoints, profile, .. }, controller) = (&mut *step, &law.controller);
        let profile = law.select_profile(context, profile);
        step.result = match self {
            Self::Step => law.execute_step(profile, context, frames, state, setpoints),
            Self::StepWithCommand => {
                let values = frames[COMMAND_SOURCE].as_chunks().0.iter().map(|&bytes| f32::from_ne_bytes(bytes));
                let command = Some(Values::from_iter(values)).filter(|values| !values.is_empty());
                law.execute_step_with_command(context, frames, command.as_deref(), state, setpoints)
            }
            Self::SafeSetpoints => law.compute_safe_setpoints(setpoints),
            Self::IsLatchingCommand => {
                catch_panic(|| setpoints[0] = u8::from(controller.is_latching_command(setpoints)).into())
            }
            Self::ConvertState | Self::ConvertRunningState => {
                let StepContext { loop_id, period, previous_period: stored_period_ns, period_ns, .. } = *context;
                let (version, bytes) = (period.try_into().ok(), frames[0]);
                let stored = StoredState { loop_id, version, stored_period_ns, period_ns, bytes };
                let convert_state = || match self {
                    Self::ConvertState => controller.convert_state(&stored, state),
                    _ => controller.convert_running_state(&stored, state),
                };
                catch_panic(convert_state).map(|is_converted| setpoints[0] = u8::from(is_converted).into())
            }
            Self::AdaptState => {
                let [former, new] = [frames[0], frames[1]].map(decode_parameters);
                catch_panic(|| controller.adapt_state(state, &former, &new))
            }
            Self::InitializeState => catch_panic(|| controller.write_restarted_state(context.loop_id, state)),
            Self::ApplyParameters => {
                catch_panic(|| law.write_limits(&decode_parameters(frames[0]), context.period_ns, state))
            }
            Self::HashSyntheticSteps => {
                let hash_steps = || hash_synthetic_steps(law, profile, context.period_ns, context.period as u32);
                catch_panic(|| state.copy_from_slice(hash_steps().as_bytes()))
            }
            Self::TimeSyntheticSteps => {
                time_synthetic_steps(law, context.period_ns).map(|time| state.copy_from_slice(time.as_bytes()))
            }
            Self::HashGlobalVariables => {
                catch_panic(|| state.copy_from_slice(controller.hash_global_variables().unwrap_or(0).as_bytes()))
            }
        };
    }
}

fn decode_parameters(bytes: &[u8]) -> ParameterList {
    bytes.as_chunks().0.iter().map(|&value| f64::from_ne_bytes(value)).collect()
}

pub type Values = ArrayVec<f32, SETPOINT_COUNT_MAX>;
pub type ParameterList = ArrayVec<f64, PARAMETER_COUNT_MAX>;
