//! Calls a library's controller functions.

use std::ops::{Range, RangeInclusive};

use arrayvec::ArrayVec;
use zerocopy::{FromBytes, IntoBytes};

use super::abi::{
    InitializeState, OptionalFunctions, RawController, RawInput, RawLimits, RawStoredState, Step, WriteSafeSetpoints,
    read_string,
};
use super::guarded_buffer::{call_with_guarded_copies, widen_guards};
use super::loaded_library::LoadedLibrary;
use crate::CHANNEL_COUNT_MAX;
use crate::DEFAULT_AGE_LIMIT_MS;
use crate::StepError;
use crate::erased_controller::{CodeIdentity, ErasedController, are_finite};
use crate::panics::catch_panic;
use crate::{
    Condition, EMPTY_RANGE, Indicator, Input, LoopLimits, Parameter, StoredState, UNLIMITED_RANGE, ValueName, math,
};

/// Only `Program` calls this type, with slices of the lengths that the library declared.
pub struct LibraryController {
    state_size: usize,
    parameter_hash: u64,
    code_identity: CodeIdentity,
    initialize_state: Option<InitializeState>,
    step: Step,
    write_safe_setpoints: Option<WriteSafeSetpoints>,
    conditions: Vec<Condition>,
    indicators: Vec<Indicator>,
    parameters: Vec<Parameter>,
    value_names: Vec<ValueName>,
    safe_values: Vec<f32>,
    optional: OptionalFunctions,
    /// The addresses of the library's writable sections.
    pub global_variables: Vec<Range<usize>>,
    /// The bytes of an artifact, and its library, which is unloaded with this controller.
    pub artifact: Option<(Vec<u8>, LoadedLibrary)>,
}

impl LibraryController {
    pub fn new(raw: &RawController, optional: OptionalFunctions, file_hash: u64) -> Result<Self, String> {
        Ok(Self {
            state_size: raw.state_size,
            parameter_hash: if raw.parameter_hash == 0 { file_hash } else { raw.parameter_hash },
            code_identity: if raw.parameter_hash == 0 { CodeIdentity::File } else { CodeIdentity::Declared },
            initialize_state: raw.initialize_state,
            step: raw.step.ok_or("step is NULL")?,
            write_safe_setpoints: raw.write_safe_setpoints,
            conditions: optional.read_conditions()?,
            indicators: optional.read_indicators()?,
            parameters: optional.read_parameters()?,
            value_names: optional.read_value_names()?,
            safe_values: raw.read_description()?.setpoints.iter().map(|setpoint| setpoint.safe_value).collect(),
            optional,
            global_variables: Vec::new(),
            artifact: None,
        })
    }

    fn read_declared_setpoints(&self, write_setpoints: WriteSafeSetpoints) -> Vec<f32> {
        let mut setpoints = self.safe_values.clone();
        // SAFETY: `setpoints` has one value per declared setpoint.
        unsafe { write_setpoints(setpoints.as_mut_ptr()) };
        setpoints
    }
}

impl ErasedController for LibraryController {
    fn get_state_size(&self) -> usize {
        self.state_size
    }

    fn get_parameter_hash(&self) -> u64 {
        self.parameter_hash
    }

    fn get_code_identity(&self) -> CodeIdentity {
        self.code_identity
    }

    fn convert_state(&self, stored: &StoredState, state: &mut [u8]) -> bool {
        let Some(convert_state) = self.optional.convert_state else { return false };
        let StoredState { loop_id, version, stored_period_ns, period_ns, bytes } = *stored;
        let (version, size, bytes) = (version.unwrap_or(u32::MAX), bytes.len(), bytes.as_ptr().cast());
        let stored = RawStoredState { loop_id, version, stored_period_ns, period_ns, bytes, size };
        // SAFETY: the state is aligned and of the declared size, and the stored bytes outlive the call.
        call_with_guarded_copies(state, &mut [], |state, _| unsafe {
            convert_state(state.as_mut_ptr().cast(), &stored)
        })
    }

    fn has_state_adapter(&self) -> bool {
        self.optional.adapt_state.is_some()
    }

    fn adapt_state(&self, state: &mut [u8], former_parameters: &[f64], parameters: &[f64]) {
        let Some(adapt_state) = self.optional.adapt_state else { return };
        call_with_guarded_copies(state, &mut [], |state, _| {
            // SAFETY: the state is aligned and of the declared size, and both slices have one value per declared parameter.
            unsafe { adapt_state(state.as_mut_ptr().cast(), former_parameters.as_ptr(), parameters.as_ptr()) };
            true
        });
    }

    fn find_library_image(&self) -> Option<&[u8]> {
        self.artifact.as_ref().map(|(image, _)| &image[..])
    }

    fn get_plausible_range(&self, channel_index: usize) -> RangeInclusive<f32> {
        let (mut minimum, mut maximum) = UNLIMITED_RANGE.into_inner();
        if let Some(get_plausible_range) = self.optional.get_plausible_range {
            // SAFETY: the index is that of a declared channel, and both pointers are valid during the call.
            unsafe { get_plausible_range(channel_index as u32, &mut minimum, &mut maximum) };
        }
        minimum..=maximum
    }

    fn get_trip_range(&self, setpoint_index: usize) -> Option<RangeInclusive<f32>> {
        let (get_trip_range, (mut minimum, mut maximum)) = (self.optional.get_trip_range?, EMPTY_RANGE.into_inner());
        // SAFETY: the index is that of a declared setpoint, and both pointers are valid during the call.
        unsafe { get_trip_range(setpoint_index as u32, &mut minimum, &mut maximum) };
        Some(minimum..=maximum)
    }

    fn get_trip_setpoints(&self) -> Option<Vec<f32>> {
        self.optional.write_trip_setpoints.map(|function| self.read_declared_setpoints(function))
    }

    fn get_unknown_state_setpoints(&self) -> Option<Vec<f32>> {
        self.optional.write_unknown_state_setpoints.map(|function| self.read_declared_setpoints(function))
    }

    fn get_parameters(&self) -> Vec<Parameter> {
        self.parameters.clone()
    }

    fn apply_parameters(&self, parameters: &[f64], period_ns: i64, limits: LoopLimits) -> Result<(), String> {
        let Some(apply_parameters) = self.optional.apply_parameters else { return Ok(()) };
        let ranges = [limits.command_ranges, limits.plausible_ranges];
        let mut bounds =
            ranges.each_ref().map(|ranges| Vec::from_iter(ranges.iter().map(|range| [*range.start(), *range.end()])));
        let [command_ranges, plausible_ranges] = bounds.each_mut().map(|bounds| bounds.as_mut_ptr());
        let raw_limits =
            RawLimits { command_ranges, plausible_ranges, age_limits_ms: limits.age_limits_ms.as_mut_ptr() };
        // SAFETY: every array has the declared length and outlives the call.
        let reason = unsafe { apply_parameters(parameters.as_ptr(), period_ns, &raw_limits) };
        if !reason.is_null() {
            // SAFETY: the header requires a C string.
            return Err(unsafe { read_string(reason) });
        }
        for (range, [minimum, maximum]) in ranges.into_iter().flatten().zip(bounds.into_iter().flatten()) {
            *range = minimum..=maximum;
        }
        Ok(())
    }

    fn is_channel_used(&self, channel_index: usize) -> bool {
        // SAFETY: the index is that of a declared channel.
        self.optional.is_channel_used.is_none_or(|is_channel_used| unsafe { is_channel_used(channel_index as u32) })
    }

    fn get_age_limit_ms(&self, channel_index: usize) -> u32 {
        // SAFETY: the index is that of a declared channel.
        self.optional
            .get_age_limit_ms
            .map_or(DEFAULT_AGE_LIMIT_MS, |get_limit| unsafe { get_limit(channel_index as u32) })
    }

    fn is_latching_command(&self, values: &[f32]) -> bool {
        // SAFETY: `values` has one value per declared field.
        self.optional.is_latching_command.is_some_and(|is_latching| unsafe { is_latching(values.as_ptr()) })
    }

    fn get_value_names(&self) -> Vec<ValueName> {
        self.value_names.clone()
    }

    fn get_indicators(&self) -> Vec<Indicator> {
        self.indicators.clone()
    }

    fn get_conditions(&self) -> Vec<Condition> {
        self.conditions.clone()
    }

    fn write_demonstration_state(&self, loop_id: u32, state: &mut [u8]) {
        self.write_initial_state(loop_id, state);
    }

    fn write_initial_state(&self, loop_id: u32, state: &mut [u8]) {
        if let Some(initialize_state) = self.initialize_state {
            call_with_guarded_copies(state, &mut [], |state, _| {
                // SAFETY: the state is aligned, zeroed and of the declared size.
                unsafe { initialize_state(state.as_mut_ptr().cast(), loop_id) };
                true
            });
        }
    }

    fn step(&self, state: &mut [u8], input: &Input, setpoints: &mut [f32]) -> Result<(), StepError> {
        let mut values = ArrayVec::<f32, CHANNEL_COUNT_MAX>::new();
        let mut ages = ArrayVec::<u16, CHANNEL_COUNT_MAX>::new();
        values.extend(input.values.iter().map(|value| value.get()));
        ages.extend(input.ages.iter().map(|age| age.get()));
        let raw_input = RawInput {
            period: input.period,
            period_ns: input.period_ns,
            loop_id: input.loop_id,
            elapsed_periods: input.elapsed_periods,
            is_state_lost: input.is_state_lost,
            values: values.as_ptr(),
            ages: ages.as_ptr(),
            command: input.command.map_or(std::ptr::null(), <[f32]>::as_ptr),
            parameters: input.parameters.as_ptr(),
            is_gap_unknown: input.is_gap_unknown,
            is_operator_tripped: input.is_operator_tripped,
        };
        catch_panic(|| {
            _ = call_with_guarded_copies(state, setpoints.as_mut_bytes(), |state, setpoints| {
                // SAFETY: every array is aligned, has the declared length and outlives the call.
                unsafe { (self.step)(state.as_mut_ptr().cast(), &raw_input, setpoints.as_mut_ptr().cast()) };
                <[f32]>::ref_from_bytes(setpoints).is_ok_and(are_finite)
            })
        })
    }

    fn widen_guards(&self) {
        widen_guards();
    }

    fn hash_global_variables(&self) -> Option<u64> {
        let hash_section = |addresses: &Range<usize>| {
            let start = std::ptr::with_exposed_provenance(addresses.start);
            // SAFETY: the library is never unloaded, and the check runs none of its code during this call.
            math::hash_bytes(unsafe { std::slice::from_raw_parts(start, addresses.len()) })
        };
        Some(self.global_variables.iter().map(hash_section).fold(0, u64::wrapping_add))
    }

    fn write_safe_setpoints(&self, declared: &[f32], held: &mut [f32]) {
        assert_eq!(held.len(), declared.len(), "held length differs from the setpoint count");
        let Some(write_safe_setpoints) = self.write_safe_setpoints else { return held.copy_from_slice(declared) };
        call_with_guarded_copies(&mut [], held.as_mut_bytes(), |_, held| {
            // SAFETY: `held` is aligned, and has one value per declared setpoint.
            unsafe { write_safe_setpoints(held.as_mut_ptr().cast()) };
            true
        });
    }
}
