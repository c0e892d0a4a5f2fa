//! A gateway between loops and SunSpec equipment on Modbus TCP. `docs/sunspec.md` is its manual.
//!
//! The engine's workers only exchange values with wait-free buffers. One other thread does all Modbus I/O.

mod actuator;
mod arm;
mod channels;
mod commissioning;
mod configuration;
mod connection;
mod controls;
mod function;
mod function_writer;
mod gateway;
mod heartbeat;
mod loop_changes;
mod loop_state;
mod points;
mod poller;
mod read_back_lag;
mod records;
mod response_filter;
mod reversal_file;
mod saturation;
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
mod transport;
mod unit_outage;
mod writer;

pub use arm::arm_loops;
pub use commissioning::check::{CheckOptions, check_equipment};
pub use commissioning::{check_stopped_actuators, commission_loops, describe_test_power};
pub use configuration::{EquipmentGroup, list_equipment};
pub use gateway::Gateway;
pub use records::EquipmentFile;
