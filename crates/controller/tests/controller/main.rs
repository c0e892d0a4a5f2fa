//! Tests of the controller interfaces through the crate's public API.

mod c_library;
mod c_linking;
mod check;
mod command;
mod conditions;
mod conversion;
mod host_failures;
mod identity;
mod indicators;
mod isolation;
mod optional_items;
mod parameters;
mod preemption;
mod program;
mod ride_through;
mod switch_isolation;
mod switching;
mod trips;

/// Fails without the panic hook. A process that another test forks while the hook prints a backtrace inherits its locks.
fn assert_promise(holds: bool, message: &str) {
    if !holds {
        std::panic::resume_unwind(Box::new(message.to_owned()));
    }
}
