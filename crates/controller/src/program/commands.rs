//! The rules for commands that depend on which values a controller declares as latching.

use crate::{Command, CommandOrder, CommandRules, Program};

impl Command {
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
