//! The interface that Rust and C controllers share.

use std::io;
use std::ops::RangeInclusive;
use std::sync::OnceLock;

use object::read::elf::ElfFile64;
use object::{NativeEndian, Object, ReadCache};
use zerocopy::{FromBytes, IntoBytes};

use crate::{Condition, Controller, Input, LoopLimits, Parameter, StoredState, math};

/// What a controller contributes to its trial run.
pub(crate) struct TrialSettings {
    pub step_count: u32,
    /// The steps that show parameters which are neither in the code's file nor in the parameter hash.
    pub first_step_count: u32,
    /// The controller cannot have such parameters.
    pub is_self_contained: bool,
    /// By channel, or empty.
    pub typical_readings: Vec<f32>,
}

/// [`Controller`] with unaligned bytes in place of the associated state type, which makes it object-safe.
pub(crate) trait ErasedController: Send + Sync {
    fn get_state_size(&self) -> usize;
    fn get_parameter_hash(&self) -> u64;
    fn get_plausible_range(&self, channel_index: usize) -> RangeInclusive<f32>;
    fn is_channel_used(&self, channel_index: usize) -> bool;
    fn get_age_limit_ms(&self, channel_index: usize) -> u32;
    fn is_latching_command(&self, values: &[f32]) -> bool;
    fn uses_loop_id(&self) -> bool;
    /// Returns a hash of the library or the executable.
    fn hash_code_file(&self) -> io::Result<u64>;
    fn get_trip_range(&self, setpoint_index: usize) -> Option<RangeInclusive<f32>>;
    fn is_integer_field(&self, _field_index: usize) -> bool {
        false
    }
    fn get_trip_setpoints(&self) -> Option<Vec<f32>>;
    fn get_unknown_state_setpoints(&self) -> Option<Vec<f32>>;
    fn get_parameters(&self) -> Vec<Parameter>;
    fn apply_parameters(&self, parameters: &[f64], period_ns: i64, limits: LoopLimits) -> Result<(), String>;
    fn get_conditions(&self) -> Vec<Condition>;
    fn write_initial_state(&self, loop_id: u32, state: &mut [u8]);
    fn write_demonstration_state(&self, loop_id: u32, state: &mut [u8]);
    /// Leaves `state` unchanged unless it returns with finite `setpoints`.
    fn step(&self, state: &mut [u8], input: &Input, setpoints: &mut [f32]);
    fn write_safe_setpoints(&self, declared: &[f32], held: &mut [f32]);
    fn get_provisional_setpoints(&self) -> Option<Vec<f32>> {
        None
    }
    /// `None` unless the controller is a library of its own.
    fn hash_global_variables(&self) -> Option<u64> {
        None
    }
    fn get_trial_settings(&self) -> TrialSettings;
    /// Leaves `state` unchanged unless it returns true.
    fn convert_state(&self, stored: &StoredState, state: &mut [u8]) -> bool;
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

    fn uses_loop_id(&self) -> bool {
        self.0.uses_loop_id()
    }

    fn hash_code_file(&self) -> io::Result<u64> {
        static HASH: OnceLock<u64> = OnceLock::new();
        if let Some(&hash) = HASH.get() {
            return Ok(hash);
        }
        hash_executable().map(|hash| *HASH.get_or_init(|| hash))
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

    fn get_provisional_setpoints(&self) -> Option<Vec<f32>> {
        self.0.get_provisional_setpoints()
    }

    fn get_trial_settings(&self) -> TrialSettings {
        TrialSettings {
            step_count: C::TRIAL_STEP_COUNT,
            first_step_count: C::TRIAL_STEP_COUNT.min(16),
            is_self_contained: false,
            typical_readings: self.0.get_typical_readings(),
        }
    }

    fn convert_state(&self, stored: &StoredState, state: &mut [u8]) -> bool {
        self.0.convert_state(stored).map(|converted| state.copy_from_slice(converted.as_bytes())).is_some()
    }
}

/// The linker's build id, if there is one, saves reading the whole file.
fn hash_executable() -> io::Result<u64> {
    const PATH: &str = "/proc/self/exe";
    let reader = ReadCache::new(std::fs::File::open(PATH)?);
    match ElfFile64::<NativeEndian, _>::parse(&reader).and_then(|file| file.build_id()) {
        Ok(Some(build_id)) => Ok(math::hash_bytes(build_id)),
        _ => Ok(math::hash_bytes(&std::fs::read(PATH)?)),
    }
}

#[inline]
pub(crate) fn are_finite(setpoints: &[f32]) -> bool {
    setpoints.iter().fold(true, |are_finite, value| are_finite & value.is_finite())
}
