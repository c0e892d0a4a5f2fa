//! A program's view of the time and the commands in a loop's state, and the checks that need its declarations.

use zerocopy::{FromBytes, IntoBytes};

use crate::commands::{Command, CommandError, CommandState, CommandValues, Target};
use crate::{LoopTime, Program, ValueNames};

impl Program {
    /// See [`Controller::get_value_names`](crate::Controller::get_value_names).
    pub fn get_value_names(&self) -> &ValueNames {
        &self.law.value_names
    }

    /// Returns the command part of `state`, for [`CommandState::decode`].
    #[inline]
    pub fn get_command_bytes<'a>(&self, state: &'a [u8]) -> &'a [u8] {
        &state[self.law.get_command_range()]
    }

    /// Returns the commands in `state`; the default if its memory is corrupt.
    pub fn get_command_state(&self, state: &[u8]) -> CommandState {
        CommandState::decode(self.get_command_bytes(state)).unwrap_or_default()
    }

    /// Returns what `state` knows about UTC.
    #[inline]
    pub fn get_loop_time(&self, state: &[u8]) -> LoopTime {
        LoopTime::read_from_bytes(&state[self.law.get_time_range()]).expect("the range has that size")
    }

    /// Replaces the time part and the command part of `state`.
    pub fn write_commands(&self, time: &LoopTime, commands: &CommandState, state: &mut [u8]) {
        state[self.law.get_time_range()].copy_from_slice(time.as_bytes());
        commands.encode(&mut state[self.law.get_command_range()]);
    }

    /// Returns `values` with the controller's declaration of whether they latch.
    pub fn create_target(&self, values: CommandValues) -> Target {
        Target { is_latching: self.is_latching_command(&values), values }
    }

    /// Checks the values of a new `command` for `loop_id`. Stored ones can have a fraction in any field.
    pub fn validate_submission(&self, loop_id: u32, command: &Command) -> Result<(), CommandError> {
        let fields = self.get_command_fields(loop_id);
        command.validate(fields)?;
        for Target { values, .. } in command.list_targets() {
            if let Some(&index) = self.law.integer_field_indexes.iter().find(|&&index| values[index].fract() != 0.0) {
                return Err(CommandError::NotInteger { name: fields[index].name.clone(), value: values[index] });
            }
        }
        Ok(())
    }
}
