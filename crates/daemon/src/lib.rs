//! A node's process on a real host.
//!
//! [`Daemon`] opens a node's stored state and runs it. The [`observer`] turns its records into a report, which the
//! management channel and the [`metrics`] serve. [`preflight`] tests a host before its first start.

#[warn(missing_docs)]
mod daemon;
pub mod log;
pub mod metrics;
pub mod observer;
pub mod preflight;
mod serial_thread;
mod unit_costs;

pub use daemon::{
    Daemon, DaemonOptions, DeviceHealth, DeviceReporter, DeviceSettingsError, StartCancelled, TransientError,
};
