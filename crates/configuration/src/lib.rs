//! A deployment's configuration file and keys, and the management channel to the nodes that the file names.
//!
//! [`init`] writes the file and the keys. Every host reads the file as a [`Configuration`]. Tools and nodes reach a
//! running node through [`management`].
//!
//! The modules with `missing_docs` hold the items that the crate `quorumloop` exports to users.

#[warn(missing_docs)]
mod address;
pub mod apply;
mod configuration;
mod connection_pools;
mod file_edits;
pub mod hedged_requests;
mod hedging;
pub mod init;
#[warn(missing_docs)]
pub mod keys;
pub mod lookup;
pub mod management;
mod operator_tables;
#[warn(missing_docs)]
pub mod operators;
pub mod parallel;
mod read_budget;
#[warn(missing_docs)]
mod replacement;
pub mod server;
pub mod votes;

pub use address::Address;
pub use configuration::parameters::FileParameters;
pub use configuration::{
    Configuration, FlightRecorderSettings, NodeConfiguration, NodeKind, ReplicaState, RunningController, Site,
    TelemetrySettings, TripCondition, layout, members, plan, read_text, settings, stored,
};
pub use file_edits::replace_text;
pub use operator_tables::{add_operator, remove_operator};
pub use replacement::{create_node_key, replace_node};
