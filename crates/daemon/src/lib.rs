//! Deploys and operates quorumloop on real hosts.
//!
//! [`init`] writes a configuration file and keys. Every host reads that file as a [`Configuration`] and runs its node
//! as a [`Daemon`]. Tools reach a running node through the [`management`] channel.
//!
//! The modules with `missing_docs` hold the items that the crate `quorumloop` exports to users.

#[warn(missing_docs)]
mod address;
pub mod alarm;
#[warn(missing_docs)]
mod configuration;
#[warn(missing_docs)]
mod daemon;
#[warn(missing_docs)]
pub mod dispatch;
pub mod init;
#[warn(missing_docs)]
pub mod keys;
pub mod log;
mod lookup;
pub mod management;
pub mod metrics;
pub mod observer;
mod parallel;
pub mod preflight;
pub mod recording;
#[warn(missing_docs)]
mod replacement;
pub mod report;
mod server;
pub mod status;

pub use address::Address;
pub use configuration::{Configuration, NodeConfiguration, NodeKind, Site};
pub use daemon::{
    Daemon, DaemonOptions, DeviceHealth, DeviceReporter, DeviceSettingsError, RenumberedLoops, StartCancelled,
    TransientError,
};
pub use replacement::replace_node;
