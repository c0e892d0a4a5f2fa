//! A program's view of the time and the commands in a loop's state, and the checks that need its declarations.

use zerocopy::{FromBytes, IntoBytes};

use crate::commands::{
    Command, CommandError, CommandState, CommandValues, RowDemand, Schedule, ScheduleError, StepTime, Target,
    find_row_demand, validate_values,
};
use crate::{LoopTime, Program, ValueNames};

impl Program {
    /// See [`Controller::get_value_names`](crate::Controller::get_value_names).
    pub fn get_value_names(&self) -> &ValueNames {
        &self.law.value_names
    }

    /// Returns the range of [`Self::get_command_bytes`], which a deployed controller shares.
    pub fn get_command_range(&self) -> std::ops::Range<usize> {
        self.law.get_command_range()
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

    /// True if the step that produced `state` has failed or was skipped, so that the controller has kept nothing of its input.
    pub fn has_failed_step(&self, state: &[u8]) -> bool {
        self.law.has_failed_step(state)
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
        command.list_targets().try_for_each(|target| self.validate_new_values(loop_id, &target.values))
    }

    fn validate_new_values(&self, loop_id: u32, values: &[f32]) -> Result<(), CommandError> {
        let fields = self.get_command_fields(loop_id);
        validate_values(values, fields)?;
        match self.law.integer_field_indexes.iter().find(|&&index| values[index].fract() != 0.0) {
            Some(&index) => Err(CommandError::NotInteger { name: fields[index].name.clone(), value: values[index] }),
            None => Ok(()),
        }
    }

    /// Checks that `schedule` is one for this controller's fields.
    pub fn check_schedule_fields(&self, schedule: &Schedule) -> Result<(), ScheduleError> {
        let expected = Vec::from_iter(self.law.description.command_fields.iter().map(|field| field.name.clone()));
        match schedule.get_field_names() {
            names if names == expected => Ok(()),
            names => Err(ScheduleError::Fields { names: names.into(), expected }),
        }
    }

    /// Checks a new `schedule` for `loop_id`, as [`Self::validate_submission`] checks a command. A row may not latch.
    pub fn validate_schedule(&self, loop_id: u32, schedule: &Schedule) -> Result<(), ScheduleError> {
        self.check_schedule_fields(schedule)?;
        for (index, row) in schedule.get_rows().iter().enumerate() {
            let reason = match self.validate_new_values(loop_id, &row.values) {
                Err(error) => error.to_string(),
                Ok(()) if self.is_latching_command(&row.values) => {
                    "these values are an operator's trip, which a schedule cannot contain; use `quorumloop trip`".into()
                }
                Ok(()) => continue,
            };
            return Err(ScheduleError::Row { index, reason });
        }
        Ok(())
    }

    /// Returns the rows of its schedule that `state` needs in `step`.
    #[inline]
    pub fn find_row_demand(&self, state: &[u8], step: StepTime) -> Option<RowDemand> {
        let mut time = self.get_loop_time(state);
        time.advance(step.period, step.period_ns, false);
        let field_count = self.law.description.command_fields.len();
        let bytes = &state[self.law.get_command_range().start..self.law.program_offset];
        find_row_demand(bytes, field_count, time.get_interval().earliest)
    }
}
