//! A controller with its type erased, as the engine executes it.

mod conversion;

use std::fmt;
use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, OnceLock};

use zerocopy::{FromBytes, IntoBytes};

use crate::channel_merge::{CHANNEL_STATE_SIZE, HeldChannels, MergePlan, clear_zero_sign};
use crate::command::{self, validate_values};
use crate::command_history::{self, accept_command, find_values_in_force};
use crate::failed_steps::{FAILED_STEPS_SIZE, StepInterval};
use crate::guard::{call_guarded, install_handlers};
use crate::trial::{TrialSettings, compute_trial_digest};
use crate::{
    AGE_UNKNOWN, AcceptedCommand, COMMAND_SOURCE, CommandHistory, Condition, Conditions, Controller,
    ControllerRevision, Description, DescriptionError, Input, StoredState, math,
};

/// The bytes at the end of a state that hold the loop's binding. No step touches them.
const BINDING_SIZE: usize = size_of::<u64>();

/// Identifies the step to execute.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StepContext {
    /// The loop's number.
    pub loop_id: u32,
    /// The step's period.
    pub period: i64,
    /// The period of the step that produced the state; ignored if `is_state_lost` is set.
    pub previous_period: i64,
    /// The length of a period.
    pub period_ns: i64,
    /// Set in the first step of an epoch, which starts from the initial state or from an old checkpoint.
    pub is_state_lost: bool,
}

impl StepContext {
    fn get_elapsed_periods(&self) -> u32 {
        if self.is_state_lost {
            return 1;
        }
        self.period.saturating_sub(self.previous_period).clamp(1, u32::MAX.into()) as u32
    }
}

/// Why a step has no setpoints.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum StepError {
    /// The Rust code of the step panicked.
    #[error("the controller panicked: {message}")]
    Panic {
        /// The panic's message, after its location if the step had a timeout.
        message: String,
    },
    /// The step wrote NaN or an infinity.
    #[error("setpoint {index} is {value}, expected a finite number")]
    NonFiniteSetpoint {
        /// The index of the first such setpoint.
        index: usize,
        /// The value that the step wrote.
        value: f32,
    },
    /// The step caused a fault, or called `abort` or `exit`.
    #[error("the controller crashed with {signal}")]
    Crash {
        /// The signal's name and meaning.
        signal: &'static str,
    },
    /// The step was ended because it ran for too long.
    #[error("the step did not return within its timeout")]
    Timeout,
}

/// [`Controller`] with unaligned bytes in place of the associated state type, which makes it object-safe.
pub(crate) trait ErasedController: Send + Sync {
    fn get_state_size(&self) -> usize;
    fn get_parameter_hash(&self) -> u64;
    fn get_plausible_range(&self, channel_index: usize) -> RangeInclusive<f32>;
    fn is_channel_used(&self, channel_index: usize) -> bool;
    fn get_age_limit_ms(&self, channel_index: usize) -> u32;
    fn is_latching_command(&self, values: &[f32]) -> bool;
    fn get_conditions(&self) -> Vec<Condition>;
    fn write_initial_state(&self, loop_id: u32, state: &mut [u8]);
    fn write_demonstration_state(&self, loop_id: u32, state: &mut [u8]);
    /// Leaves `state` unchanged unless it returns with finite `setpoints`.
    fn step(&self, state: &mut [u8], input: &Input, setpoints: &mut [f32]);
    fn write_safe_setpoints(&self, declared: &[f32], held: &mut [f32]);
    /// `None` unless the controller is a library of its own.
    fn hash_global_variables(&self) -> Option<u64> {
        None
    }
    fn get_trial_settings(&self) -> TrialSettings;
    /// Leaves `state` unchanged unless it returns true.
    fn convert_state(&self, stored: &StoredState, state: &mut [u8]) -> bool;
}

struct NativeController<C>(C);

impl<C: Controller> ErasedController for NativeController<C> {
    fn get_state_size(&self) -> usize {
        size_of::<C::State>()
    }

    fn get_parameter_hash(&self) -> u64 {
        self.0.get_parameter_hash()
    }

    fn get_plausible_range(&self, channel_index: usize) -> RangeInclusive<f32> {
        self.0.get_plausible_range(channel_index)
    }

    fn is_channel_used(&self, channel_index: usize) -> bool {
        self.0.is_channel_used(channel_index)
    }

    fn get_age_limit_ms(&self, channel_index: usize) -> u32 {
        self.0.get_age_limit_ms(channel_index)
    }

    fn is_latching_command(&self, values: &[f32]) -> bool {
        self.0.is_latching_command(values)
    }

    fn get_conditions(&self) -> Vec<Condition> {
        self.0.get_conditions()
    }

    fn write_initial_state(&self, loop_id: u32, state: &mut [u8]) {
        state.copy_from_slice(self.0.get_initial_state(loop_id).as_bytes());
    }

    fn write_demonstration_state(&self, loop_id: u32, state: &mut [u8]) {
        state.copy_from_slice(self.0.get_demonstration_state(loop_id).as_bytes());
    }

    fn step(&self, state: &mut [u8], input: &Input, setpoints: &mut [f32]) {
        let mut aligned_state = C::State::read_from_bytes(state).expect("Program checks the state size");
        self.0.step(&mut aligned_state, input, setpoints);
        if are_finite(setpoints) {
            state.copy_from_slice(aligned_state.as_bytes());
        }
    }

    fn write_safe_setpoints(&self, declared: &[f32], held: &mut [f32]) {
        self.0.write_safe_setpoints(declared, held);
    }

    fn get_trial_settings(&self) -> TrialSettings {
        TrialSettings { step_count: C::TRIAL_STEP_COUNT, typical_readings: self.0.get_typical_readings() }
    }

    fn convert_state(&self, stored: &StoredState, state: &mut [u8]) -> bool {
        self.0.convert_state(stored).map(|converted| state.copy_from_slice(converted.as_bytes())).is_some()
    }
}

/// A validated controller with run-time sizes. Clones share one controller.
///
/// A loop's state is [`get_state_size`](Self::get_state_size) bytes of any alignment: the held value and age of each
/// channel, the controller's own state, 4 bytes about failed steps, the recent operator commands, then the binding.
/// Methods panic if a state or setpoint slice has the wrong length.
#[derive(Clone)]
pub struct Program(Arc<Parts>, InitialState, Bindings);

/// By loop id. A loop without one has the binding 0.
type Bindings = Arc<[u64]>;

/// Which of the controller's states a loop starts with.
#[derive(Clone, Copy)]
enum InitialState {
    Deployment,
    Demonstration,
}

struct Parts {
    controller: Box<dyn ErasedController>,
    description: Description,
    plausible_ranges: Vec<RangeInclusive<f32>>,
    conditions: Conditions,
    merge_plan: MergePlan,
    safe_values: Vec<f32>,
    /// Where the command's part of the state starts.
    command_offset: usize,
    state_size: usize,
    /// Computed on first use, because it takes a trial run.
    revision: OnceLock<ControllerRevision>,
}

impl Parts {
    #[inline]
    fn get_command_range(&self) -> Range<usize> {
        self.command_offset..self.state_size - BINDING_SIZE
    }

    fn compute_fingerprint(&self) -> u64 {
        let Self { controller, description, plausible_ranges, safe_values, .. } = self;
        let identity = [
            description.compute_hash(plausible_ranges),
            controller.get_state_size() as u64,
            controller.get_parameter_hash(),
            compute_trial_digest(&**controller, description, safe_values),
        ];
        math::hash_bytes(identity.map(u64::to_le_bytes).as_flattened())
    }
}

impl Program {
    /// Wraps `controller`, unless its description is inconsistent or exceeds a limit.
    pub fn new(controller: impl Controller) -> Result<Self, DescriptionError> {
        Self::from_erased(controller.get_description(), Box::new(NativeController(controller)))
    }

    pub(crate) fn from_erased(
        description: Description,
        controller: Box<dyn ErasedController>,
    ) -> Result<Self, DescriptionError> {
        install_handlers();
        let command_offset = (controller.get_state_size())
            .saturating_add(description.channels.len() * CHANNEL_STATE_SIZE + FAILED_STEPS_SIZE);
        let state_size = command_offset
            .saturating_add(command_history::get_state_size(description.command_fields.len()) + BINDING_SIZE);
        let plausible_ranges: Vec<_> =
            (0..description.channels.len()).map(|index| controller.get_plausible_range(index)).collect();
        description.validate(state_size, &plausible_ranges)?;
        let parts = Parts {
            conditions: Conditions::new(controller.get_conditions(), &description, controller.get_state_size())?,
            merge_plan: MergePlan::new(&description, &plausible_ranges),
            safe_values: description.setpoints.iter().map(|setpoint| clear_zero_sign(setpoint.safe_value)).collect(),
            revision: OnceLock::new(),
            controller,
            description,
            plausible_ranges,
            command_offset,
            state_size,
        };
        Ok(Self(Arc::new(parts), InitialState::Deployment, Bindings::default()))
    }

    /// Returns the program for a scenario, whose loops start with [`Controller::get_demonstration_state`].
    pub fn with_demonstration(&self) -> Self {
        Self(self.0.clone(), InitialState::Demonstration, self.2.clone())
    }

    /// Returns the program whose states end with `bindings[loop_id]`, which names what they belong to.
    pub fn with_bindings(&self, bindings: Bindings) -> Self {
        Self(self.0.clone(), self.1, bindings)
    }

    /// Returns the value at the end of the state of `loop_id`; 0 unless [`with_bindings`](Self::with_bindings) has set one.
    pub fn get_binding(&self, loop_id: u32) -> u64 {
        self.2.get(loop_id as usize).copied().unwrap_or(0)
    }

    /// Returns [`Controller::get_plausible_range`] of each channel.
    pub fn get_plausible_ranges(&self) -> &[RangeInclusive<f32>] {
        &self.0.plausible_ranges
    }

    /// See [`Controller::get_conditions`].
    pub fn get_conditions(&self) -> &Conditions {
        &self.0.conditions
    }

    /// See [`Controller::is_channel_used`].
    pub fn is_channel_used(&self, channel_index: usize) -> bool {
        self.0.controller.is_channel_used(channel_index)
    }

    /// See [`Controller::get_age_limit_ms`].
    pub fn get_age_limit_ms(&self, channel_index: usize) -> u32 {
        self.0.controller.get_age_limit_ms(channel_index)
    }

    /// Returns the age of each channel in `state`, as little-endian `u16`.
    #[inline]
    pub fn get_channel_ages<'a>(&self, state: &'a [u8]) -> &'a [u8] {
        let channel_count = self.0.description.channels.len();
        &state[channel_count * size_of::<f32>()..channel_count * CHANNEL_STATE_SIZE]
    }

    /// See [`Controller::is_latching_command`]. It is false unless `values` has one value per declared field.
    pub fn is_latching_command(&self, values: &[f32]) -> bool {
        values.len() == self.0.description.command_fields.len() && self.0.controller.is_latching_command(values)
    }

    pub(crate) fn hash_global_variables(&self) -> Option<u64> {
        self.0.controller.hash_global_variables()
    }

    /// Returns the controller's declaration.
    pub fn get_description(&self) -> &Description {
        &self.0.description
    }

    /// Returns the size of one loop's state in bytes.
    pub fn get_state_size(&self) -> usize {
        self.0.state_size
    }

    /// Returns the size in bytes of each frame of a step's input, by source index; 0 where there is no source.
    pub fn get_frame_sizes(&self) -> [usize; COMMAND_SOURCE + 1] {
        let Description { sources, command_fields, .. } = &self.0.description;
        std::array::from_fn(|index| match index {
            COMMAND_SOURCE => command::get_frame_size(command_fields.len()),
            _ => sources.get(index).map_or(0, |source| source.channel_indexes.len() * size_of::<f32>()),
        })
    }

    /// Returns the last operator command that the loop with `state` accepted. It may have expired.
    pub fn find_accepted_command(&self, state: &[u8]) -> Option<AcceptedCommand> {
        self.get_command_history(state).0.into_iter().next()
    }

    /// Returns the operator commands that `state` holds.
    pub fn get_command_history(&self, state: &[u8]) -> CommandHistory {
        CommandHistory::decode(&state[self.0.get_command_range()], &self.0.description.command_fields)
    }

    /// Returns a hash of the description, the state size, the controller's parameters and the results of a trial run.
    pub fn get_fingerprint(&self) -> u64 {
        self.get_revision().fingerprint
    }

    /// Returns what identifies this build of the controller. The first call makes the trial run.
    pub fn get_revision(&self) -> &ControllerRevision {
        self.0.revision.get_or_init(|| conversion::describe_revision(&self.0.description, self.0.compute_fingerprint()))
    }

    /// Returns each setpoint's declared safe value, which an actuator holds until it first applies a setpoint.
    pub fn get_default_setpoints(&self) -> Vec<f32> {
        self.0.safe_values.clone()
    }

    /// Overwrites `state` with the state of loop `loop_id` before its first step.
    pub fn write_initial_state(&self, loop_id: u32, state: &mut [u8]) {
        state.fill(0);
        state[self.0.state_size - BINDING_SIZE..].copy_from_slice(&self.get_binding(loop_id).to_le_bytes());
        let (mut held, controller_state, _) = self.split_state(state);
        held.increase_ages(AGE_UNKNOWN);
        match self.1 {
            InitialState::Deployment => self.0.controller.write_initial_state(loop_id, controller_state),
            InitialState::Demonstration => self.0.controller.write_demonstration_state(loop_id, controller_state),
        }
    }

    /// Executes one step. It allocates only if the controller panics.
    ///
    /// `frames[i]` holds the readings of source `i` as little-endian `f32`; a frame that is missing, empty or of the
    /// wrong length is absent. `frames[COMMAND_SOURCE]` may hold a new [`Command`](crate::Command), which `state` then
    /// keeps. After an error, `setpoints` must be discarded. `state` then has the new readings and the new command, but
    /// the controller's own part is unchanged, and its next step sees this period as a skipped one. After a
    /// crash or a [timeout](crate::with_step_timeout), `state` must be discarded too.
    pub fn execute_step(
        &self,
        context: &StepContext,
        frames: &[&[u8]],
        state: &mut [u8],
        setpoints: &mut [f32],
    ) -> Result<(), StepError> {
        let command_state = &mut state[self.0.get_command_range()];
        if let Some(frame) = frames.get(COMMAND_SOURCE).filter(|frame| !frame.is_empty()) {
            accept_command(frame, context.period, self, command_state);
        }
        let command = find_values_in_force(command_state, &self.0.description.command_fields, context.period);
        self.execute_step_with_command(context, frames, command.as_deref(), state, setpoints)
    }

    /// Like [`execute_step`](Self::execute_step), with `command` in place of the one in `state`. A command that does
    /// not have one value within range per declared field is ignored.
    pub fn execute_step_with_command(
        &self,
        context: &StepContext,
        frames: &[&[u8]],
        command: Option<&[f32]>,
        state: &mut [u8],
        setpoints: &mut [f32],
    ) -> Result<(), StepError> {
        let StepContext { loop_id, period, period_ns, is_state_lost, .. } = *context;
        let elapsed_periods = context.get_elapsed_periods();
        let (mut held, controller_state, failed_steps) = self.split_state(state);
        held.increase_ages(if is_state_lost { AGE_UNKNOWN } else { elapsed_periods.try_into().unwrap_or(AGE_UNKNOWN) });
        self.0.merge_plan.merge_frames(frames, &mut held);

        let (values, ages) = (&*held.values, &*held.ages);
        let command = command.filter(|command| validate_values(command, &self.0.description.command_fields).is_ok());
        let interval = StepInterval { elapsed_periods, is_state_lost }.include_failed_steps(*failed_steps);
        let StepInterval { elapsed_periods, is_state_lost } = interval;
        let input = Input { loop_id, period, elapsed_periods, period_ns, is_state_lost, command, values, ages };
        setpoints.copy_from_slice(&self.0.safe_values);
        let result = call_guarded(&mut || self.0.controller.step(controller_state, &input, setpoints))
            .and_then(|()| canonicalize_setpoints(setpoints));
        *failed_steps = if result.is_ok() { [0; _] } else { interval.encode_failure() };
        result
    }

    /// Leaves `state` as [`execute_step`](Self::execute_step) does if the controller panics. This is for fault injection.
    pub fn execute_failed_step(&self, context: &StepContext, frames: &[&[u8]], state: &mut [u8]) {
        let mut previous = state.to_vec();
        let (_, previous_controller_state, previous_failed_steps) = self.split_state(&mut previous);
        _ = self.execute_step(context, frames, state, &mut self.get_default_setpoints());
        let (_, controller_state, failed_steps) = self.split_state(state);
        controller_state.copy_from_slice(previous_controller_state);
        let interval =
            StepInterval { elapsed_periods: context.get_elapsed_periods(), is_state_lost: context.is_state_lost };
        *failed_steps = interval.include_failed_steps(*previous_failed_steps).encode_failure();
    }

    /// Replaces `held`, the setpoints last applied or held, with those to hold in a missed period. If the controller
    /// fails or gives a non-finite value, they are the declared safe values.
    pub fn write_safe_setpoints(&self, held: &mut [f32]) {
        let declared = &self.0.safe_values;
        let outcome = call_guarded(&mut || self.0.controller.write_safe_setpoints(declared, held));
        if outcome.is_err() || canonicalize_setpoints(held).is_err() {
            held.copy_from_slice(declared);
        }
    }

    fn split_state<'a>(
        &self,
        state: &'a mut [u8],
    ) -> (HeldChannels<'a>, &'a mut [u8], &'a mut [u8; FAILED_STEPS_SIZE]) {
        assert_eq!(state.len(), self.0.state_size, "state length differs from Program::get_state_size");
        let (rest, failed_steps) = state[..self.0.command_offset].split_last_chunk_mut().expect("the size is checked");
        let (held, controller_state) = HeldChannels::split_state(rest, self.0.description.channels.len());
        (held, controller_state, failed_steps)
    }
}

impl fmt::Debug for Program {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Program({} version {})", self.0.description.name, self.0.description.version)
    }
}

#[inline]
pub(crate) fn are_finite(setpoints: &[f32]) -> bool {
    setpoints.iter().fold(true, |are_finite, value| are_finite & value.is_finite())
}

/// Makes equal setpoints equal byte by byte, because actuators count votes for identical bytes.
fn canonicalize_setpoints(setpoints: &mut [f32]) -> Result<(), StepError> {
    for (index, value) in setpoints.iter_mut().enumerate() {
        if !value.is_finite() {
            return Err(StepError::NonFiniteSetpoint { index, value: *value });
        }
        *value = clear_zero_sign(*value);
    }
    Ok(())
}
