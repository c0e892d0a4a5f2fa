//! A controller with its type erased, as the engine executes it.

mod conversion;

use std::fmt;
use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, Once, OnceLock};

use arrayvec::ArrayVec;
use zerocopy::{FromBytes, IntoBytes};

use crate::channel_merge::{CHANNEL_STATE_SIZE, HeldChannels, MergePlan, clear_zero_sign};
use crate::command::{self, validate_values};
use crate::command_history::{self, accept_command, find_values_in_force};
use crate::failed_steps::{FAILED_STEPS_SIZE, StepInterval};
use crate::isolation::{Function, Isolation};
use crate::panics::{catch_panic, wrap_panic_hook};
use crate::trial::{TrialSettings, compute_trial_digest, iterate_first_steps};
use crate::{
    AGE_UNKNOWN, AcceptedCommand, COMMAND_FIELD_COUNT_MAX, COMMAND_SOURCE, CommandHistory, CommandValues, Condition,
    Conditions, Controller, ControllerRevision, Description, DescriptionError, Input, StoredState, math,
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
        /// The panic's message, after its location if a node executed the step.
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
pub struct Program {
    parts: Arc<Parts>,
    initial_state: InitialState,
    bindings: Bindings,
    is_isolated: bool,
}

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
    /// By channel: whether it is used, and its age limit. A running node so calls no controller code for them.
    channel_uses: Vec<(bool, u32)>,
    isolation: Isolation,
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
        static PANIC_HOOK: Once = Once::new();
        PANIC_HOOK.call_once(wrap_panic_hook);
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
            channel_uses: (0..description.channels.len())
                .map(|index| (controller.is_channel_used(index), controller.get_age_limit_ms(index)))
                .collect(),
            isolation: Isolation::default(),
            revision: OnceLock::new(),
            controller,
            description,
            plausible_ranges,
            command_offset,
            state_size,
        };
        let (parts, initial_state) = (Arc::new(parts), InitialState::Deployment);
        Ok(Self { parts, initial_state, bindings: Bindings::default(), is_isolated: true })
    }

    /// Returns the program that a node executes in step processes if `is_isolated`, and otherwise on its workers.
    ///
    /// A new program is isolated. Turning that off saves a hand-over per batch, but a crash or a hang in the controller
    /// then stops the whole node. Do it only for code that is tested like the node's own, such as the reference inverter.
    /// See `journal/failing-steps.md`.
    pub fn with_isolation(&self, is_isolated: bool) -> Self {
        Self { is_isolated, ..self.clone() }
    }

    /// See [`with_isolation`](Self::with_isolation).
    #[inline]
    pub fn is_isolated(&self) -> bool {
        self.is_isolated
    }

    pub(crate) fn get_isolation(&self) -> &Isolation {
        &self.parts.isolation
    }

    #[inline]
    pub(crate) fn get_controller(&self) -> &dyn ErasedController {
        &*self.parts.controller
    }

    /// Executes one of the first steps of the trial run for each item.
    pub(crate) fn iterate_trial_steps(&self) -> impl Iterator {
        iterate_first_steps(&*self.parts.controller, &self.parts.description, &self.parts.safe_values)
    }

    /// Returns the program for a scenario, whose loops start with [`Controller::get_demonstration_state`].
    pub fn with_demonstration(&self) -> Self {
        Self { initial_state: InitialState::Demonstration, ..self.clone() }
    }

    /// Returns the program whose states end with `bindings[loop_id]`, which names what they belong to.
    pub fn with_bindings(&self, bindings: Bindings) -> Self {
        Self { bindings, ..self.clone() }
    }

    /// Returns the value at the end of the state of `loop_id`; 0 unless [`with_bindings`](Self::with_bindings) has set one.
    pub fn get_binding(&self, loop_id: u32) -> u64 {
        self.bindings.get(loop_id as usize).copied().unwrap_or(0)
    }

    /// Returns [`Controller::get_plausible_range`] of each channel.
    pub fn get_plausible_ranges(&self) -> &[RangeInclusive<f32>] {
        &self.parts.plausible_ranges
    }

    /// See [`Controller::get_conditions`].
    pub fn get_conditions(&self) -> &Conditions {
        &self.parts.conditions
    }

    /// See [`Controller::is_channel_used`].
    pub fn is_channel_used(&self, channel_index: usize) -> bool {
        self.parts.channel_uses[channel_index].0
    }

    /// See [`Controller::get_age_limit_ms`].
    pub fn get_age_limit_ms(&self, channel_index: usize) -> u32 {
        self.parts.channel_uses[channel_index].1
    }

    /// Returns where the controller's own state starts within a loop's state.
    pub fn get_controller_state_offset(&self) -> usize {
        self.parts.description.channels.len() * CHANNEL_STATE_SIZE
    }

    /// Returns the age of each channel in `state`, as little-endian `u16`.
    #[inline]
    pub fn get_channel_ages<'a>(&self, state: &'a [u8]) -> &'a [u8] {
        let channel_count = self.parts.description.channels.len();
        &state[channel_count * size_of::<f32>()..channel_count * CHANNEL_STATE_SIZE]
    }

    /// See [`Controller::is_latching_command`]. It is false if that fails, and unless `values` has one value per
    /// declared field.
    pub fn is_latching_command(&self, values: &[f32]) -> bool {
        let is_complete = !values.is_empty() && values.len() == self.parts.description.command_fields.len();
        let Ok(mut values) = ArrayVec::<f32, COMMAND_FIELD_COUNT_MAX>::try_from(values) else { return false };
        is_complete && self.call_query(Function::IsLatchingCommand, &mut values) && values[0] == 1.0
    }

    /// Returns the controller's declaration.
    pub fn get_description(&self) -> &Description {
        &self.parts.description
    }

    /// Returns the size of one loop's state in bytes.
    pub fn get_state_size(&self) -> usize {
        self.parts.state_size
    }

    /// Returns the size in bytes of each frame of a step's input, by source index; 0 where there is no source.
    pub fn get_frame_sizes(&self) -> [usize; COMMAND_SOURCE + 1] {
        let Description { sources, command_fields, .. } = &self.parts.description;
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
        CommandHistory::decode(&state[self.parts.get_command_range()], &self.parts.description.command_fields)
    }

    /// Returns a hash of the description, the state size, the controller's parameters and the results of a trial run.
    pub fn get_fingerprint(&self) -> u64 {
        self.get_revision().fingerprint
    }

    /// Returns what identifies this build of the controller. The first call makes the trial run.
    pub fn get_revision(&self) -> &ControllerRevision {
        self.parts
            .revision
            .get_or_init(|| conversion::describe_revision(&self.parts.description, self.parts.compute_fingerprint()))
    }

    /// Returns each setpoint's declared safe value, which an actuator holds until it first applies a setpoint.
    pub fn get_default_setpoints(&self) -> Vec<f32> {
        self.parts.safe_values.clone()
    }

    /// Overwrites `state` with the state of loop `loop_id` before its first step.
    pub fn write_initial_state(&self, loop_id: u32, state: &mut [u8]) {
        state.fill(0);
        state[self.parts.state_size - BINDING_SIZE..].copy_from_slice(&self.get_binding(loop_id).to_le_bytes());
        let (mut held, controller_state, _) = self.split_state(state);
        held.increase_ages(AGE_UNKNOWN);
        match self.initial_state {
            InitialState::Deployment => self.parts.controller.write_initial_state(loop_id, controller_state),
            InitialState::Demonstration => self.parts.controller.write_demonstration_state(loop_id, controller_state),
        }
    }

    /// Executes one step on the calling thread, where only a panic is caught. It allocates only in that case.
    ///
    /// `frames[i]` holds the readings of source `i` as little-endian `f32`; a frame that is missing, empty or of the
    /// wrong length is absent. `frames[COMMAND_SOURCE]` may hold a new [`Command`](crate::Command), which `state` then
    /// keeps. After an error, `setpoints` must be discarded. `state` then has the new readings and the new command, but
    /// the controller's own part is unchanged, and its next step sees this period as a skipped one.
    pub fn execute_step(
        &self,
        context: &StepContext,
        frames: &[&[u8]],
        state: &mut [u8],
        setpoints: &mut [f32],
    ) -> Result<(), StepError> {
        let command = self.update_command(context, frames, state);
        self.execute_step_with_command(context, frames, command.as_deref(), state, setpoints)
    }

    /// Stores the command among `frames` in `state`, and returns the values in force.
    #[inline]
    fn update_command(&self, context: &StepContext, frames: &[&[u8]], state: &mut [u8]) -> Option<CommandValues> {
        let command_state = &mut state[self.parts.get_command_range()];
        if let Some(frame) = frames.get(COMMAND_SOURCE).filter(|frame| !frame.is_empty()) {
            accept_command(frame, context.period, &self.with_isolation(false), command_state);
        }
        find_values_in_force(command_state, &self.parts.description.command_fields, context.period)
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
        self.advance_state(context, frames, command, state, |controller_state, input| {
            setpoints.copy_from_slice(&self.parts.safe_values);
            catch_panic(|| self.parts.controller.step(controller_state, input, setpoints))?;
            canonicalize_setpoints(setpoints)
        })
    }

    /// Merges `frames` into `state`, passes the controller's part and its input to `step`, and notes a failure.
    #[inline]
    fn advance_state(
        &self,
        context: &StepContext,
        frames: &[&[u8]],
        command: Option<&[f32]>,
        state: &mut [u8],
        step: impl FnOnce(&mut [u8], &Input) -> Result<(), StepError>,
    ) -> Result<(), StepError> {
        let StepContext { loop_id, period, period_ns, is_state_lost, .. } = *context;
        let elapsed_periods = context.get_elapsed_periods();
        let (mut held, controller_state, failed_steps) = self.split_state(state);
        held.increase_ages(if is_state_lost { AGE_UNKNOWN } else { elapsed_periods.try_into().unwrap_or(AGE_UNKNOWN) });
        self.parts.merge_plan.merge_frames(frames, &mut held);

        let (values, ages) = (&*held.values, &*held.ages);
        let command =
            command.filter(|command| validate_values(command, &self.parts.description.command_fields).is_ok());
        let interval = StepInterval { elapsed_periods, is_state_lost }.include_failed_steps(*failed_steps);
        let StepInterval { elapsed_periods, is_state_lost } = interval;
        let input = Input { loop_id, period, elapsed_periods, period_ns, is_state_lost, command, values, ages };
        let result = step(controller_state, &input);
        *failed_steps = if result.is_ok() { [0; _] } else { interval.encode_failure() };
        result
    }

    /// Leaves `state` as [`execute_step`](Self::execute_step) does if the controller panics. This is for fault injection.
    pub fn execute_failed_step(&self, context: &StepContext, frames: &[&[u8]], state: &mut [u8]) {
        self.update_command(context, frames, state);
        _ = self.advance_state(context, frames, None, state, |_, _| Err(StepError::Panic { message: String::new() }));
    }

    /// Replaces `held`, the setpoints last applied or held, with those to hold in a missed period. If the controller
    /// fails or gives a non-finite value, they are the declared safe values.
    pub fn write_safe_setpoints(&self, held: &mut [f32]) {
        if !self.call_query(Function::SafeSetpoints, held) {
            held.copy_from_slice(&self.parts.safe_values);
        }
    }

    pub(crate) fn compute_safe_setpoints(&self, held: &mut [f32]) -> Result<(), StepError> {
        catch_panic(|| self.parts.controller.write_safe_setpoints(&self.parts.safe_values, held))?;
        canonicalize_setpoints(held)
    }

    fn split_state<'a>(
        &self,
        state: &'a mut [u8],
    ) -> (HeldChannels<'a>, &'a mut [u8], &'a mut [u8; FAILED_STEPS_SIZE]) {
        assert_eq!(state.len(), self.parts.state_size, "state length differs from Program::get_state_size");
        let (rest, failed_steps) =
            state[..self.parts.command_offset].split_last_chunk_mut().expect("the size is checked");
        let (held, controller_state) = HeldChannels::split_state(rest, self.parts.description.channels.len());
        (held, controller_state, failed_steps)
    }
}

impl fmt::Debug for Program {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Program({} version {})", self.parts.description.name, self.parts.description.version)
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
