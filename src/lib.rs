//! Byzantine state machine replication with eager parallel execution, for hard real-time control.
//!
//! Implement [`Controller`] and [`Plant`], add them to a [`Registry`], and pass that to [`run_cli`] from `main`.

mod cli;

pub use cli::run_cli;
pub use quorumloop_controller::*;
pub use quorumloop_engine::{ActuatorDevice, SensorDevice};
pub use quorumloop_operations as operations;
