//! The audit log: each command and each change of the configuration, with its key, time and result.
//!
//! Every replica keeps its own, in the directory `audit` of its data directory. [`read_audit_log`] merges them, and marks what
//! only one replica reports. An actuator node keeps a [`DeviceLog`] there.

mod changes;
mod checksums;
mod device_log;
mod files;
mod merging;
mod open_commands;
mod reading;
mod record;
mod recovery;
mod repair;
mod service;

pub use changes::list_revoked_keys;
pub use device_log::DeviceLog;
pub use merging::AuditEntry;
pub(crate) use open_commands::ReceivedCommand;
pub use reading::{AuditLog, read_audit_log};
pub use record::AuditResult;
pub(crate) use repair::Repair;
pub(crate) use service::{AuditRecorder, describe_for_log};
