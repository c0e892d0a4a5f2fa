//! The rules for commands that depend on which values a controller declares as latching or as integers.

use crate::{Command, CommandError, CommandOrder, CommandRules, Program};

impl Command {
    /// Validates a command that an operator submits. Stored commands of release 0.3.0 can have a fraction in any field.
    pub fn validate_submission(&self, program: &Program, loop_id: u32) -> Result<(), CommandError> {
        let fields = program.get_command_fields(loop_id);
        self.validate(fields)?;
        for values in [&self.values].into_iter().chain(&self.fallback) {
            if let Some(&index) = program.law.integer_field_indexes.iter().find(|&&index| values[index].fract() != 0.0)
            {
                return Err(CommandError::NotInteger { name: fields[index].name.clone(), value: values[index] });
            }
        }
        Ok(())
    }

    /// Returns the key by which the commands of a loop are ordered.
    pub fn get_order(&self, program: &Program) -> CommandOrder {
        self.create_order(program.is_latching_command(&self.values))
    }

    /// Removes the expiry and the fallback if the values are latching, such as a trip. Returns true if there was one.
    pub fn remove_latch_expiry(&mut self, program: &Program) -> bool {
        let has_expiry = self.expiry_period != i64::MAX && program.is_latching_command(&self.values);
        if has_expiry {
            (self.expiry_period, self.fallback) = (i64::MAX, None);
        }
        has_expiry
    }
}

impl Program {
    /// Returns the rules by which a step of this program accepts a command, if a period lasts `period_ns`.
    pub fn get_command_rules(&self, period_ns: i64) -> CommandRules<impl Fn(&[f32]) -> bool> {
        CommandRules { period_ns, is_latching: |values: &[f32]| self.is_latching_command(values) }
    }
}
