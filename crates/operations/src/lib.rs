//! Deploys and operates quorumloop on real hosts.
//!
//! [`init`] writes a configuration file and keys. Every host reads that file as a [`Configuration`] and runs its node
//! as a [`Daemon`]. Tools reach a running node through the [`management`] channel.

mod address;
mod configuration;
mod daemon;
pub mod init;
pub mod keys;
pub mod management;
mod server;

pub use address::Address;
pub use configuration::{Configuration, NodeConfiguration, NodeKind, Site};
pub use daemon::{Daemon, DaemonOptions};
