//! Byzantine state machine replication with eager parallel execution, for hard real-time control.
//!
//! Implement [`Controller`] and [`Plant`], add them to a [`Registry`], and pass that to [`run_cli`] from `main`. For
//! real I/O, implement [`SensorDevice`], [`ActuatorDevice`] and [`Devices`], and call [`run_cli_with_devices`].

mod cli;
mod devices;
mod merge;
mod time_of_day;

pub use cli::{run_cli, run_cli_with_devices};
pub use devices::Devices;
pub use quorumloop_controller::*;
pub use quorumloop_engine::{ActuatorDevice, LoopName, SensorDevice};
pub use quorumloop_operations as operations;
pub use {anyhow, zerocopy};
