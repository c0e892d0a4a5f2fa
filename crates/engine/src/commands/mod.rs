//! Operator commands in a replica node. Ordinary threads use the [`CommandMailbox`], and the workers offer its commands
//! as input.
//!
//! A worker never waits for those threads, and while there is no command a visit reads only two fields.

mod executed;
mod held_conditions;
mod loop_programs;
mod mailbox;
mod offers;
mod pacing;
mod selection;

pub use mailbox::{CommandMailbox, CommandSnapshot, CommandStatus, SubmissionError};
pub(crate) use offers::CommandOffers;
pub(crate) use pacing::count_time_offer_periods;
pub use selection::select_command;
