//! The operator's client, which works through the management channel.
//!
//! [`dispatch`] sends commands, [`schedule`] and [`programs`] load [`artifacts`], and [`audit`] reads the log of all these.
//! [`start_replica_services`] starts their other side. [`status`] judges the fleet from each node's [`report`].

pub mod artifacts;
#[warn(missing_docs)]
pub mod audit;
#[warn(missing_docs)]
pub mod dispatch;
pub mod fleet;
#[warn(missing_docs)]
pub mod programs;
mod replica_services;
pub mod report;
mod running_configuration;
#[warn(missing_docs)]
pub mod schedule;
mod service_context;
pub mod status;
#[warn(missing_docs)]
pub mod times;

pub use replica_services::{ReplicaServices, start_replica_services};
pub use running_configuration::read_running_configuration;
pub use service_context::ServiceContext;
