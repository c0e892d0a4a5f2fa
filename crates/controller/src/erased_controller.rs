//! The interface that Rust controllers, C libraries and modules share.

use std::ops::RangeInclusive;

use zerocopy::{FromBytes, IntoBytes};

use crate::panics::catch_panic;
use crate::{Condition, Controller, Indicator, Input, LoopLimits, Parameter, StepError, StoredState, ValueName};

/// What tells two control laws apart that have the same description.
#[derive(Clone, Copy)]
pub(crate) enum CodeIdentity {
    /// The author vouches that the version and the parameter hash do.
    Declared,
    /// The parameter hash is that of the file from which the controller was loaded.
    File,
    /// The controller is part of the running executable.
    Executable,
}

/// [`Controller`] with unaligned bytes in place of the associated state type, which makes it object-safe.
pub(crate) trait ErasedController: Send + Sync {
    fn get_state_size(&self) -> usize;
    fn get_parameter_hash(&self) -> u64;
    fn get_plausible_range(&self, channel_index: usize) -> RangeInclusive<f32>;
    fn is_channel_used(&self, channel_index: usize) -> bool;
    fn get_age_limit_ms(&self, channel_index: usize) -> u32;
    fn is_latching_command(&self, values: &[f32]) -> bool;
    fn get_code_identity(&self) -> CodeIdentity;
    fn get_trip_range(&self, setpoint_index: usize) -> Option<RangeInclusive<f32>>;
    fn is_integer_field(&self, _field_index: usize) -> bool {
        false
    }
    fn get_trip_setpoints(&self) -> Option<Vec<f32>>;
    fn get_unknown_state_setpoints(&self) -> Option<Vec<f32>>;
    fn get_parameters(&self) -> Vec<Parameter>;
    fn apply_parameters(&self, parameters: &[f64], period_ns: i64, limits: LoopLimits) -> Result<(), String>;
    fn get_conditions(&self) -> Vec<Condition>;
    fn get_value_names(&self) -> Vec<ValueName>;
    fn get_indicators(&self) -> Vec<Indicator>;
    fn write_initial_state(&self, loop_id: u32, state: &mut [u8]);
    /// As [`Self::write_initial_state`], while a worker waits.
    fn write_restarted_state(&self, loop_id: u32, state: &mut [u8]) {
        self.write_initial_state(loop_id, state);
    }
    fn write_demonstration_state(&self, loop_id: u32, state: &mut [u8]);
    /// Leaves `state` unchanged unless it returns with finite `setpoints`.
    fn step(&self, state: &mut [u8], input: &Input, setpoints: &mut [f32]) -> Result<(), StepError>;
    fn write_safe_setpoints(&self, declared: &[f32], held: &mut [f32]);
    /// `None` unless the controller is a library of its own.
    fn hash_global_variables(&self) -> Option<u64> {
        None
    }
    fn get_typical_readings(&self) -> Vec<f32> {
        Vec::new()
    }
    /// Leaves `state` unchanged unless it returns true.
    fn convert_state(&self, stored: &StoredState, state: &mut [u8]) -> bool;
    /// As [`Self::convert_state`], while a worker waits.
    fn convert_running_state(&self, stored: &StoredState, state: &mut [u8]) -> bool {
        self.convert_state(stored, state)
    }
    /// False if [`Self::adapt_state`] is known to do nothing.
    fn has_state_adapter(&self) -> bool;
    fn adapt_state(&self, state: &mut [u8], former_parameters: &[f64], parameters: &[f64]);
    /// Returns the file of a library that was loaded from an artifact.
    fn find_library_image(&self) -> Option<&[u8]> {
        None
    }
    /// Reserves more address space around the buffers that steps on the calling thread write to.
    fn widen_guards(&self) {}
}

pub(crate) struct NativeController<C>(pub C);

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

    fn get_code_identity(&self) -> CodeIdentity {
        if C::IS_IDENTIFIED_BY_VERSION { CodeIdentity::Declared } else { CodeIdentity::Executable }
    }

    fn get_trip_range(&self, setpoint_index: usize) -> Option<RangeInclusive<f32>> {
        self.0.get_trip_range(setpoint_index)
    }

    fn is_integer_field(&self, field_index: usize) -> bool {
        self.0.is_integer_field(field_index)
    }

    fn get_trip_setpoints(&self) -> Option<Vec<f32>> {
        self.0.get_trip_setpoints()
    }

    fn get_unknown_state_setpoints(&self) -> Option<Vec<f32>> {
        self.0.get_unknown_state_setpoints()
    }

    fn get_parameters(&self) -> Vec<Parameter> {
        self.0.get_parameters()
    }

    fn apply_parameters(&self, parameters: &[f64], period_ns: i64, limits: LoopLimits) -> Result<(), String> {
        self.0.apply_parameters(parameters, period_ns, limits)
    }

    fn get_value_names(&self) -> Vec<ValueName> {
        self.0.get_value_names()
    }

    fn get_indicators(&self) -> Vec<Indicator> {
        self.0.get_indicators()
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

    fn step(&self, state: &mut [u8], input: &Input, setpoints: &mut [f32]) -> Result<(), StepError> {
        let mut aligned_state = C::State::read_from_bytes(state).expect("Program checks the state size");
        catch_panic(|| self.0.step(&mut aligned_state, input, setpoints))?;
        if are_finite(setpoints) {
            state.copy_from_slice(aligned_state.as_bytes());
        }
        Ok(())
    }

    fn write_safe_setpoints(&self, declared: &[f32], held: &mut [f32]) {
        self.0.write_safe_setpoints(declared, held);
    }

    fn has_state_adapter(&self) -> bool {
        true
    }

    fn adapt_state(&self, state: &mut [u8], former_parameters: &[f64], parameters: &[f64]) {
        let mut aligned_state = C::State::read_from_bytes(state).expect("Program checks the state size");
        self.0.adapt_state(&mut aligned_state, former_parameters, parameters);
        state.copy_from_slice(aligned_state.as_bytes());
    }

    fn get_typical_readings(&self) -> Vec<f32> {
        self.0.get_typical_readings()
    }

    fn convert_state(&self, stored: &StoredState, state: &mut [u8]) -> bool {
        self.0.convert_state(stored).map(|converted| state.copy_from_slice(converted.as_bytes())).is_some()
    }
}

#[inline]
pub(crate) fn are_finite(setpoints: &[f32]) -> bool {
    setpoints.iter().fold(true, |are_finite, value| are_finite & value.is_finite())
}
