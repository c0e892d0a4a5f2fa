//! A gateway between loops and SunSpec equipment on Modbus TCP. `docs/sunspec.md` is its manual.
//!
//! The engine's workers only exchange values with wait-free buffers. One other thread does all Modbus I/O.

mod actuator;
mod channels;
mod check;
mod commands;
mod configuration;
mod connection;
mod entry;
mod function;
mod gateway;
mod heartbeat;
mod load_test;
mod loop_state;
mod model_gaps;
mod points;
mod poller;
mod position;
mod read_back_lag;
mod response_filter;
mod saved_addresses;
mod scheduler;
mod sensor;
mod setpoints;
#[cfg(test)]
mod simulation;
mod socket;
mod switch;
#[cfg(test)]
mod test_support;
mod timer;
mod units;
mod writer;

pub use check::check_equipment;
pub use configuration::{EquipmentGroup, list_equipment};
pub use gateway::Gateway;
