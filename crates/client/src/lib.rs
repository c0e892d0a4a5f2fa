//! The operator's client, which works through the management channel.
//!
//! [`dispatch`] sends commands, and holds the handlers with which a replica answers them. [`status`] judges the fleet
//! from each node's [`report`].

#[warn(missing_docs)]
pub mod dispatch;
pub mod report;
mod running_configuration;
pub mod status;

pub use running_configuration::read_running_configuration;
