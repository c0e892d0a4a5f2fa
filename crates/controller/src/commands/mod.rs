//! Operator commands: their frame in the agreed input, the part of a loop's state that holds them, and the rules by which
//! a step changes that part. None of this calls the controller. `docs/dispatch.md` describes the behaviour.

mod encoding;
mod frame;
mod order;
mod rules;
mod schedule;
mod schedule_rules;
mod state;
mod validation;
mod values;

pub use encoding::get_state_size;
pub(crate) use encoding::{PROGRAM_SIZE, Selection, advance_commands, find_row_demand};
pub use frame::{Action, Base, Command, CommandFrame, SequenceRule, Setting, SignerIds, Target, get_frame_size};
pub use order::{RANDOM_ID_BIT_COUNT, RequestOrder};
pub use rules::{Refusal, StepTime};
pub use schedule::{
    Continuation, KeptSchedule, ROW_COUNT_MAX, ROW_INTERVAL_MIN, Row, RowDemand, RowWindow, SCHEDULE_MAGIC, Schedule,
    ScheduleError, ScheduleState,
};
pub use state::{
    CommandState, ENTRY_COUNT_MAX, Effect, Entry, ProgramOrigin, ProgramReference, RECEIPT_COUNT_MAX, Receipt, Verdict,
};
pub use validation::CommandError;
pub(crate) use validation::validate_values;
pub use values::{CommandValues, NO_SIGNER, SignerId};

/// The index of the command's frame in a step's input, after those of the sensors.
pub const COMMAND_SOURCE: usize = crate::SOURCE_COUNT_MAX;

/// Returns for how many periods an operator's command stays valid, and so the most by which an outage can delay it. A
/// trip's validity also covers the start of two epochs, since it needs no particular one.
pub fn count_valid_periods(is_immediate_trip: bool, period_ns: i64) -> i64 {
    let (duration_ns, period_count_min) = if is_immediate_trip { (10_000_000_000, 512) } else { (2_000_000_000, 32) };
    (duration_ns / period_ns).max(period_count_min)
}
