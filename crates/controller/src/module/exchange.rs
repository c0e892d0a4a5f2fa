//! Writes the arguments of a module's functions to its exchange, and reads their results.

use std::mem::offset_of;

use quorumloop_controller_api::module_abi::{Exchange, Function, Header};
use quorumloop_sandbox::{CallError, CallResult, Instance, Return};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::erased_controller::are_finite;
use crate::{Input, StepError};

pub const SETPOINTS: usize = offset_of!(Exchange, setpoints);
pub const COMMAND: usize = offset_of!(Exchange, command);
pub const AGES: usize = offset_of!(Exchange, ages);
pub const VALUES: usize = offset_of!(Exchange, values);
pub const PARAMETERS: usize = offset_of!(Exchange, parameters);
pub const STATE: usize = offset_of!(Exchange, state);
pub const COMMAND_RANGES: usize = offset_of!(Exchange, command_ranges);
pub const PLAUSIBLE_RANGES: usize = offset_of!(Exchange, plausible_ranges);
pub const AGE_LIMITS: usize = offset_of!(Exchange, age_limits_ms);
const MESSAGE: usize = offset_of!(Exchange, message);
pub const DATA: usize = offset_of!(Exchange, data);
pub const DATA_SIZE_MAX: usize = size_of::<Exchange>() - DATA;

/// The host lacks the memory or the address space for an instance.
pub const INSTANCE_ERROR: StepError = StepError::Crash { signal: "an error in creating its instance" };

/// Where a module has its exchange, which the loader has found to be within the memory.
#[derive(Clone, Copy, Default)]
pub struct ExchangeLayout {
    pub address: usize,
    /// Has only the declared counts.
    pub header: Header,
}

impl ExchangeLayout {
    #[inline]
    pub fn write_field<T: IntoBytes + Immutable + ?Sized>(&self, instance: &mut Instance, offset: usize, value: &T) {
        let (start, bytes) = (self.address + offset, value.as_bytes());
        instance.borrow_memory(start..start + bytes.len()).copy_from_slice(bytes);
    }

    #[inline]
    pub fn read_field<T: FromBytes + IntoBytes + ?Sized>(&self, instance: &Instance, offset: usize, value: &mut T) {
        let bytes = value.as_mut_bytes();
        bytes.copy_from_slice(&instance.get_memory()[self.address + offset..][..bytes.len()]);
    }

    #[inline]
    pub fn write_header(&self, instance: &mut Instance, header: &Header) {
        self.write_field(instance, offset_of!(Exchange, header), header);
    }

    /// Returns the text that the last call has left, as one line.
    pub fn read_message(&self, instance: &Instance) -> String {
        let mut size = 0_u32;
        self.read_field(instance, offset_of!(Exchange, header.message_size), &mut size);
        let bytes = &instance.get_memory()[self.address + MESSAGE..][..(size as usize).min(DATA - MESSAGE)];
        String::from_utf8_lossy(bytes).replace(char::is_control, " ")
    }

    #[cold]
    pub fn convert_error(&self, instance: &Instance, error: CallError) -> StepError {
        match (error, self.read_message(instance)) {
            (CallError::OutOfFuel, _) => StepError::OutOfFuel,
            (CallError::HostStackOverflow, _) => StepError::Crash { signal: "an overflow of the host's stack" },
            (CallError::Unreachable, message) if !message.is_empty() => StepError::Panic { message },
            (CallError::Unreachable, _) => StepError::Trap { cause: "a call of abort" },
            (CallError::Trap(cause), _) => StepError::Trap { cause },
        }
    }

    /// Calls `function` with the arguments that have been written, and returns its value.
    pub fn call_function(
        &self,
        instance: &mut Instance,
        function: Function,
        fuel_limit: u64,
    ) -> Result<u32, StepError> {
        let result = instance.call_entry(function as u32, fuel_limit);
        result.map(|result| result.value).map_err(|error| self.convert_error(instance, error))
    }

    #[inline]
    pub fn write_step_arguments(&self, instance: &mut Instance, state: &[u8], input: &Input, setpoints: &[f32]) {
        let header = Header {
            period: input.period,
            period_ns: input.period_ns,
            loop_id: input.loop_id,
            elapsed_periods: input.elapsed_periods,
            has_command: input.command.is_some().into(),
            has_had_command: input.has_had_command.into(),
            is_state_lost: input.is_state_lost.into(),
            is_gap_unknown: input.is_gap_unknown.into(),
            is_operator_tripped: input.is_operator_tripped.into(),
            ..self.header
        };
        let exchange = instance.borrow_memory(self.address..self.address + STATE + state.len());
        let mut write_bytes = |offset: usize, bytes: &[u8]| exchange[offset..][..bytes.len()].copy_from_slice(bytes);
        write_bytes(offset_of!(Exchange, header), header.as_bytes());
        write_bytes(SETPOINTS, setpoints.as_bytes());
        write_bytes(COMMAND, input.command.unwrap_or_default().as_bytes());
        write_bytes(AGES, input.ages.as_bytes());
        write_bytes(VALUES, input.values.as_bytes());
        write_bytes(PARAMETERS, input.parameters.as_bytes());
        write_bytes(STATE, state);
    }

    /// Leaves `state` unchanged unless the step has returned with finite `setpoints`. Returns the fuel used.
    #[inline]
    pub fn read_step_results(
        &self,
        instance: &Instance,
        result: CallResult,
        state: &mut [u8],
        setpoints: &mut [f32],
    ) -> Result<u64, StepError> {
        let Return { fuel, .. } = result.map_err(|error| self.convert_error(instance, error))?;
        self.read_field(instance, SETPOINTS, setpoints);
        if are_finite(setpoints) {
            self.read_field(instance, STATE, state);
        }
        Ok(fuel)
    }

    /// Executes a step on the memory as it is, and returns the fuel used.
    #[inline]
    pub fn execute_step(
        &self,
        instance: &mut Instance,
        fuel_limit: u64,
        (state, input, setpoints): (&mut [u8], &Input, &mut [f32]),
    ) -> Result<u64, StepError> {
        self.write_step_arguments(instance, state, input, setpoints);
        let result = instance.call_entry(Function::Step as u32, fuel_limit);
        self.read_step_results(instance, result, state, setpoints)
    }
}
