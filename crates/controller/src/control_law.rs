//! A validated controller and the layout of its loops' states. It executes on the calling thread.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use zerocopy::FromBytes;

use crate::channel_merge::{CHANNEL_STATE_SIZE, HeldChannels, clear_zero_sign};
use crate::commands::{self, PROGRAM_SIZE, Selection, StepTime, advance_commands};
use crate::erased_controller::ErasedController;
use crate::failed_steps::{FAILED_STEPS_SIZE, StepInterval, is_awaiting_retry};
use crate::panics::catch_panic;
use crate::parameters::{LoopProfiles, insert_parameters};
use crate::{
    AGE_UNKNOWN, COMMAND_SOURCE, Conditions, Description, DescriptionError, Indicator, Input, LoopProfile, LoopTime,
    Parameter, StepContext, StepError, ValueNames, complete_indicators, validate_indicators, validate_parameters,
};

/// The bytes at the end of a state that hold the loop's binding. No step touches them.
pub const BINDING_SIZE: usize = size_of::<u64>();
/// The zeros after a configured controller's own state. The state of a deployed controller can be larger by this much.
pub const SPARE_SIZE: usize = 64;
pub const TIME_SIZE: usize = size_of::<LoopTime>();

/// In these first periods of an epoch, a tripped loop does not call its controller. A step that crashes or hangs leaves no
/// state and ends the epoch, so without them such a controller could keep a trip from being certified and applied.
const TRIP_ONLY_PERIOD_COUNT: i64 = 32;

/// The most periods by which the feedback in a step's input can be older than that step.
pub const FEEDBACK_AGE_MAX: i64 = 8;

/// What a [`Program`](crate::Program) and its step processes share. Its methods are documented there.
#[derive(Clone)]
pub struct ControlLaw {
    pub controller: Arc<dyn ErasedController>,
    pub description: Description,
    pub plausible_ranges: Vec<RangeInclusive<f32>>,
    pub conditions: Conditions,
    pub indicators: Vec<Indicator>,
    pub parameters: Vec<Parameter>,
    pub(crate) profiles: LoopProfiles,
    pub safe_values: Vec<f32>,
    pub trip_setpoints: Vec<f32>,
    pub unknown_state_setpoints: Option<Vec<f32>>,
    /// The channels whose first readings in an epoch do not count, because they could hide a trip.
    pub dated_channels: Vec<usize>,
    /// By setpoint.
    pub trip_ranges: Vec<Option<RangeInclusive<f32>>>,
    pub integer_field_indexes: Vec<usize>,
    pub value_names: ValueNames,
    /// By channel: whether it is used. A running node so calls no controller code for that.
    pub channel_uses: Vec<bool>,
    /// Of the controller's own state.
    pub controller_size: usize,
    /// Where the time part of the state starts, which the command part follows.
    pub time_offset: usize,
    /// Where the command part has the reference to the loop's program. A state of checkpoint version 4 has its binding there.
    pub program_offset: usize,
    pub state_size: usize,
}

impl ControlLaw {
    pub fn new(description: Description, controller: Box<dyn ErasedController>) -> Result<Self, DescriptionError> {
        let time_offset = (controller.get_state_size())
            .saturating_add(description.channels.len() * CHANNEL_STATE_SIZE + SPARE_SIZE + FAILED_STEPS_SIZE);
        let state_size = time_offset
            .saturating_add(TIME_SIZE + commands::get_state_size(description.command_fields.len()) + BINDING_SIZE);
        let plausible_ranges: Vec<_> =
            (0..description.channels.len()).map(|index| controller.get_plausible_range(index)).collect();
        description.check_limits(state_size, &plausible_ranges)?;
        let safe_values =
            Vec::from_iter(description.setpoints.iter().map(|setpoint| clear_zero_sign(setpoint.safe_value)));
        let validate_setpoints = |kind, values| description.validate_setpoints(kind, values);
        let parameters = controller.get_parameters();
        validate_parameters(&parameters)
            .map_err(|reason| DescriptionError { controller_name: description.name.clone(), reason })?;
        let indicators = controller.get_indicators();
        validate_indicators(&indicators, &description, &parameters, controller.get_state_size())?;
        let age_limits_ms = (0..description.channels.len()).map(|index| controller.get_age_limit_ms(index)).collect();
        let profile = LoopProfile::new_declared(&description, &parameters, plausible_ranges.clone(), age_limits_ms);
        Ok(Self {
            trip_setpoints: validate_setpoints("trip", controller.get_trip_setpoints())?.unwrap_or(safe_values.clone()),
            unknown_state_setpoints: validate_setpoints("unknown-state", controller.get_unknown_state_setpoints())?,
            conditions: Conditions::new(
                insert_parameters(controller.get_conditions(), &parameters, &[]),
                &description,
                description.channels.len() * CHANNEL_STATE_SIZE,
                controller.get_state_size(),
            )?,
            indicators: complete_indicators(indicators, &description),
            profiles: LoopProfiles::new(profile),
            safe_values,
            dated_channels: (0..description.channels.len())
                .filter(|&index| description.channels[index].feedback_setpoint.is_some())
                .filter(|_| controller.get_unknown_state_setpoints().is_some())
                .collect(),
            trip_ranges: (0..description.setpoints.len()).map(|index| controller.get_trip_range(index)).collect(),
            integer_field_indexes: (0..description.command_fields.len())
                .filter(|&index| controller.is_integer_field(index))
                .collect(),
            value_names: ValueNames::new(controller.get_value_names(), &description)
                .map_err(|reason| DescriptionError { controller_name: description.name.clone(), reason })?,
            channel_uses: (0..description.channels.len()).map(|index| controller.is_channel_used(index)).collect(),
            controller_size: controller.get_state_size(),
            program_offset: state_size - BINDING_SIZE - PROGRAM_SIZE,
            controller: controller.into(),
            parameters,
            description,
            plausible_ranges,
            time_offset,
            state_size,
        })
    }

    #[inline]
    pub fn get_time_range(&self) -> Range<usize> {
        self.time_offset..self.time_offset + TIME_SIZE
    }

    #[inline]
    pub fn get_command_range(&self) -> Range<usize> {
        self.time_offset + TIME_SIZE..self.state_size - BINDING_SIZE
    }

    /// Returns the hash of the program that `state` names, unless it has no room for one.
    #[inline]
    pub fn find_program_hash<'a>(&self, state: &'a [u8]) -> Option<&'a [u8; 32]> {
        state[self.program_offset..].first_chunk()
    }

    /// Returns what a deployed controller takes from the configured one's layout.
    pub fn get_offsets(&self) -> [usize; 3] {
        [self.time_offset, self.program_offset, self.state_size]
    }

    pub fn has_failed_step(&self, state: &[u8]) -> bool {
        state[self.time_offset - FAILED_STEPS_SIZE..self.time_offset] != [0; FAILED_STEPS_SIZE]
    }

    /// Returns the most bytes that a controller's own state can have.
    pub fn get_controller_capacity(&self) -> usize {
        self.time_offset - FAILED_STEPS_SIZE - self.description.channels.len() * CHANNEL_STATE_SIZE
    }

    /// `profile` is that of [`Step::profile`](crate::Step::profile).
    #[inline]
    pub fn select_profile<'a>(
        &'a self,
        context: &StepContext,
        profile: &'a Option<Arc<LoopProfile>>,
    ) -> &'a LoopProfile {
        profile.as_ref().unwrap_or_else(|| self.profiles.get_profile(context.loop_id))
    }

    pub fn execute_step(
        &self,
        profile: &LoopProfile,
        context: &StepContext,
        frames: &[&[u8]],
        state: &mut [u8],
        setpoints: &mut [f32],
    ) -> Result<(), StepError> {
        self.execute_step_with(profile, context, frames, state, setpoints, |state, input, setpoints| {
            self.controller.step(state, input, setpoints)
        })
    }

    /// As [`Self::execute_step`], with `call` in place of the controller's step. It gets the controller's part of the state.
    #[inline]
    pub fn execute_step_with(
        &self,
        profile: &LoopProfile,
        context: &StepContext,
        frames: &[&[u8]],
        state: &mut [u8],
        setpoints: &mut [f32],
        call: impl FnOnce(&mut [u8], &Input, &mut [f32]) -> Result<(), StepError>,
    ) -> Result<(), StepError> {
        let selection = self.select_command(profile, context, frames, state);
        let is_skipped =
            selection.is_tripped && context.period.saturating_sub(selection.epoch) < TRIP_ONLY_PERIOD_COUNT;
        let result =
            self.advance_state((profile, &selection), context, frames, state, setpoints, |state, input, setpoints| {
                // The controller sees a skipped step as it sees a failed one.
                if is_skipped {
                    Err(StepError::Panic { message: String::new() })
                } else {
                    call(state, input, setpoints)
                }
            });
        let outputs_trip = match result {
            Ok(()) => selection.values.is_none(),
            Err(
                StepError::Panic { .. }
                | StepError::NonFiniteSetpoint { .. }
                | StepError::Trap { .. }
                | StepError::OutOfFuel,
            ) => true,
            // These depend on the host, so no result may follow from them.
            Err(StepError::Crash { .. } | StepError::Timeout | StepError::MissingArtifact) => false,
        };
        if selection.is_tripped && outputs_trip {
            setpoints.copy_from_slice(&self.trip_setpoints);
            return Ok(());
        }
        result
    }

    /// Advances the time and the commands in `state`, with the command among `frames`.
    #[inline(always)]
    fn select_command(
        &self,
        profile: &LoopProfile,
        context: &StepContext,
        frames: &[&[u8]],
        state: &mut [u8],
    ) -> Selection {
        let StepContext { period, period_ns, is_state_lost, .. } = *context;
        let parts = &mut state[self.time_offset..self.program_offset];
        let (time, command_bytes) = LoopTime::mut_from_prefix(parts).expect("the state has a time part");
        time.advance(period, period_ns, is_state_lost);
        let (fields, frame) = (&profile.command_fields, frames.get(COMMAND_SOURCE).copied().unwrap_or_default());
        advance_commands(command_bytes, fields, frame, time, StepTime { period, period_ns }, is_state_lost)
    }

    pub fn execute_step_with_command(
        &self,
        context: &StepContext,
        frames: &[&[u8]],
        command: Option<&[f32]>,
        state: &mut [u8],
        setpoints: &mut [f32],
    ) -> Result<(), StepError> {
        self.execute_command_step_with(context, frames, command, state, setpoints, |state, input, setpoints| {
            self.controller.step(state, input, setpoints)
        })
    }

    /// As [`Self::execute_step_with_command`], with `call` in place of the controller's step.
    #[inline]
    pub fn execute_command_step_with(
        &self,
        context: &StepContext,
        frames: &[&[u8]],
        command: Option<&[f32]>,
        state: &mut [u8],
        setpoints: &mut [f32],
        call: impl FnOnce(&mut [u8], &Input, &mut [f32]) -> Result<(), StepError>,
    ) -> Result<(), StepError> {
        let profile = self.profiles.get_profile(context.loop_id);
        let Selection { epoch, has_had_command, .. } = self.select_command(profile, context, &[], state);
        let values = command.and_then(|values| profile.clamp_command(values));
        let selection =
            Selection { has_had_command: has_had_command || values.is_some(), values, epoch, is_tripped: false };
        self.advance_state((profile, &selection), context, frames, state, setpoints, call)
    }

    /// Merges `frames` into `state`, passes the controller's part and its input to `call`, and notes a failure.
    #[inline(always)]
    fn advance_state(
        &self,
        (profile, selection): (&LoopProfile, &Selection),
        context: &StepContext,
        frames: &[&[u8]],
        state: &mut [u8],
        setpoints: &mut [f32],
        call: impl FnOnce(&mut [u8], &Input, &mut [f32]) -> Result<(), StepError>,
    ) -> Result<(), StepError> {
        let StepContext { loop_id, period, period_ns, is_state_lost, .. } = *context;
        let elapsed_periods = context.get_elapsed_periods();
        let (mut held, controller_state, failed_steps) = self.split_state(state);
        let added_age = if is_state_lost { AGE_UNKNOWN } else { elapsed_periods.try_into().unwrap_or(AGE_UNKNOWN) };
        profile.merge_plan.merge_frames(frames, added_age, &mut held);
        if period.saturating_sub(selection.epoch) < FEEDBACK_AGE_MAX {
            self.dated_channels.iter().for_each(|&index| held.ages[index].set(AGE_UNKNOWN));
        }

        let (values, ages) = (&*held.values, &*held.ages);
        let command = selection.values.as_ref().and_then(|values| profile.clamp_command(values));
        let command = command.as_deref();
        let interval = StepInterval { elapsed_periods, is_state_lost }.include_failed_steps(*failed_steps);
        let StepInterval { elapsed_periods, is_state_lost } = interval;
        let input = Input {
            loop_id,
            period,
            elapsed_periods,
            period_ns,
            is_state_lost,
            is_gap_unknown: is_state_lost,
            is_operator_tripped: selection.is_tripped,
            parameters: profile.parameter_set.get_values(),
            command,
            has_had_command: selection.has_had_command,
            values,
            ages,
        };
        setpoints.copy_from_slice(&self.safe_values);
        let result = match is_awaiting_retry(*failed_steps, context, selection.is_tripped) {
            true => Err(StepError::OutOfFuel),
            false => call(controller_state, &input, setpoints).and_then(|()| canonicalize_setpoints(setpoints)),
        };
        *failed_steps = result.as_ref().map_or_else(|error| interval.encode_failure(error), |()| [0; _]);
        result
    }

    pub fn compute_safe_setpoints(&self, held: &mut [f32]) -> Result<(), StepError> {
        catch_panic(|| self.controller.write_safe_setpoints(&self.safe_values, held))?;
        canonicalize_setpoints(held)
    }

    #[inline(always)]
    pub fn split_state<'a>(
        &self,
        state: &'a mut [u8],
    ) -> (HeldChannels<'a>, &'a mut [u8], &'a mut [u8; FAILED_STEPS_SIZE]) {
        assert_eq!(state.len(), self.state_size, "state length differs from Program::get_state_size");
        let (rest, failed_steps) = state[..self.time_offset].split_last_chunk_mut().expect("the size is checked");
        let (held, controller_state) = HeldChannels::split_state(rest, self.description.channels.len());
        (held, &mut controller_state[..self.controller_size], failed_steps)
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
