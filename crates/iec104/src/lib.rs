//! The gateway to control centres, as a controlled station of IEC 60870-5-104. `docs/iec104.md` describes its use, and this
//! crate's README its rules.

mod alarm_reader;
mod alarms;
mod asdu;
mod command_queue;
mod control_centre;
mod deployment;
mod dispatcher;
mod example;
#[doc(hidden)]
pub mod fuzzing;
mod link;
mod measurement_reader;
mod merging;
mod point_list;
mod point_table;
mod server;
mod settings;
mod station;
#[cfg(test)]
mod tests;

pub use example::format_example;
pub use point_list::format_point_list;
pub use server::run_gateway;
pub use settings::Settings;
