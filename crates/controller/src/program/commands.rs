//! The rules for commands that depend on which values a controller declares as latching.

use crate::{Command, CommandHistory, CommandOrder, Program};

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

impl CommandHistory {
    /// Returns the order that a command must exceed to take effect in `period`.
    pub fn find_last_order(&self, program: &Program, period: i64) -> Option<CommandOrder> {
        self.find_last_command(period).map(|command| command.get_order(program))
    }
}
