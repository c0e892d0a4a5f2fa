//! A validated controller and the layout of its loops' states. It executes on the calling thread.

use std::ops::{Range, RangeInclusive};

use crate::channel_merge::{CHANNEL_STATE_SIZE, HeldChannels, MergePlan, clear_zero_sign};
use crate::command::validate_values;
use crate::command_state::{self, accept_command, find_values_in_force};
use crate::erased_controller::ErasedController;
use crate::failed_steps::{FAILED_STEPS_SIZE, StepInterval};
use crate::panics::{catch_panic, silence_panics};
use crate::{
    AGE_UNKNOWN, COMMAND_SOURCE, CommandRules, CommandValues, Conditions, Description, DescriptionError, Input,
    StepContext, StepError,
};

/// The bytes at the end of a state that hold the loop's binding. No step touches them.
pub const BINDING_SIZE: usize = size_of::<u64>();

/// What a [`Program`](crate::Program) and its step processes share. Its methods are documented there.
pub struct ControlLaw {
    pub controller: Box<dyn ErasedController>,
    pub description: Description,
    pub plausible_ranges: Vec<RangeInclusive<f32>>,
    pub conditions: Conditions,
    merge_plan: MergePlan,
    pub safe_values: Vec<f32>,
    pub trip_setpoints: Vec<f32>,
    pub unknown_state_setpoints: Option<Vec<f32>>,
    pub default_parameters: Vec<f64>,
    pub provisional_setpoints: Option<Vec<f32>>,
    /// By setpoint.
    pub trip_ranges: Vec<Option<RangeInclusive<f32>>>,
    pub integer_field_indexes: Vec<usize>,
    /// By channel: whether it is used, and its age limit. A running node so calls no controller code for them.
    pub channel_uses: Vec<(bool, u32)>,
    /// Where the command's part of the state starts.
    command_offset: usize,
    pub state_size: usize,
}

impl ControlLaw {
    pub fn new(description: Description, controller: Box<dyn ErasedController>) -> Result<Self, DescriptionError> {
        let command_offset = (controller.get_state_size())
            .saturating_add(description.channels.len() * CHANNEL_STATE_SIZE + FAILED_STEPS_SIZE);
        let state_size = command_offset
            .saturating_add(command_state::get_state_size(description.command_fields.len()) + BINDING_SIZE);
        let plausible_ranges: Vec<_> =
            (0..description.channels.len()).map(|index| controller.get_plausible_range(index)).collect();
        description.check_limits(state_size, &plausible_ranges)?;
        let safe_values =
            Vec::from_iter(description.setpoints.iter().map(|setpoint| clear_zero_sign(setpoint.safe_value)));
        let validate_setpoints = |kind, values| description.validate_setpoints(kind, values);
        Ok(Self {
            trip_setpoints: validate_setpoints("trip", controller.get_trip_setpoints())?.unwrap_or(safe_values.clone()),
            unknown_state_setpoints: validate_setpoints("unknown-state", controller.get_unknown_state_setpoints())?,
            default_parameters: controller.get_parameters().iter().map(|parameter| parameter.default).collect(),
            conditions: Conditions::new(
                controller.get_conditions(),
                &description,
                description.channels.len() * CHANNEL_STATE_SIZE,
                controller.get_state_size(),
            )?,
            merge_plan: MergePlan::new(&description, &plausible_ranges),
            safe_values,
            provisional_setpoints: controller.get_provisional_setpoints(),
            trip_ranges: (0..description.setpoints.len()).map(|index| controller.get_trip_range(index)).collect(),
            integer_field_indexes: (0..description.command_fields.len())
                .filter(|&index| controller.is_integer_field(index))
                .collect(),
            channel_uses: (0..description.channels.len())
                .map(|index| (controller.is_channel_used(index), controller.get_age_limit_ms(index)))
                .collect(),
            controller,
            description,
            plausible_ranges,
            command_offset,
            state_size,
        })
    }

    #[inline]
    pub fn get_command_range(&self) -> Range<usize> {
        self.command_offset..self.state_size - BINDING_SIZE
    }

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
    pub fn update_command(&self, context: &StepContext, frames: &[&[u8]], state: &mut [u8]) -> Option<CommandValues> {
        let command_state = &mut state[self.get_command_range()];
        if let Some(frame) = frames.get(COMMAND_SOURCE).filter(|frame| !frame.is_empty()) {
            let is_latching = |values: &[f32]| {
                silence_panics(|| catch_panic(|| self.controller.is_latching_command(values))) == Ok(true)
            };
            let rules = CommandRules { period_ns: context.period_ns, is_latching };
            accept_command(frame, context.period, &self.description.command_fields, &rules, command_state);
        }
        find_values_in_force(command_state, context.period)
    }

    pub fn execute_step_with_command(
        &self,
        context: &StepContext,
        frames: &[&[u8]],
        command: Option<&[f32]>,
        state: &mut [u8],
        setpoints: &mut [f32],
    ) -> Result<(), StepError> {
        self.advance_state(context, frames, command, state, |controller_state, input| {
            setpoints.copy_from_slice(&self.safe_values);
            catch_panic(|| self.controller.step(controller_state, input, setpoints))?;
            canonicalize_setpoints(setpoints)
        })
    }

    /// Merges `frames` into `state`, passes the controller's part and its input to `step`, and notes a failure.
    #[inline]
    pub fn advance_state(
        &self,
        context: &StepContext,
        frames: &[&[u8]],
        command: Option<&[f32]>,
        state: &mut [u8],
        step: impl FnOnce(&mut [u8], &Input) -> Result<(), StepError>,
    ) -> Result<(), StepError> {
        let StepContext { loop_id, period, period_ns, is_state_lost, .. } = *context;
        let elapsed_periods = context.get_elapsed_periods();
        let has_records = command_state::has_records(&state[self.get_command_range()]);
        let (mut held, controller_state, failed_steps) = self.split_state(state);
        held.increase_ages(if is_state_lost { AGE_UNKNOWN } else { elapsed_periods.try_into().unwrap_or(AGE_UNKNOWN) });
        self.merge_plan.merge_frames(frames, &mut held);

        let (values, ages) = (&*held.values, &*held.ages);
        let command = command.filter(|command| validate_values(command, &self.description.command_fields).is_ok());
        let interval = StepInterval { elapsed_periods, is_state_lost }.include_failed_steps(*failed_steps);
        let StepInterval { elapsed_periods, is_state_lost } = interval;
        let has_had_command = has_records || command.is_some();
        let input = Input {
            loop_id,
            period,
            elapsed_periods,
            period_ns,
            is_state_lost,
            is_gap_unknown: is_state_lost,
            is_operator_tripped: false,
            parameters: &self.default_parameters,
            command,
            has_had_command,
            values,
            ages,
        };
        let result = step(controller_state, &input);
        *failed_steps = if result.is_ok() { [0; _] } else { interval.encode_failure() };
        result
    }

    pub fn compute_safe_setpoints(&self, held: &mut [f32]) -> Result<(), StepError> {
        catch_panic(|| self.controller.write_safe_setpoints(&self.safe_values, held))?;
        canonicalize_setpoints(held)
    }

    pub fn split_state<'a>(
        &self,
        state: &'a mut [u8],
    ) -> (HeldChannels<'a>, &'a mut [u8], &'a mut [u8; FAILED_STEPS_SIZE]) {
        assert_eq!(state.len(), self.state_size, "state length differs from Program::get_state_size");
        let (rest, failed_steps) = state[..self.command_offset].split_last_chunk_mut().expect("the size is checked");
        let (held, controller_state) = HeldChannels::split_state(rest, self.description.channels.len());
        (held, controller_state, failed_steps)
    }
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
