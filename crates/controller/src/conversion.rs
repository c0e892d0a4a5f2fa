//! What identifies a controller in stored data, and the terms in which a stored state is converted.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A controller as a stored file names it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControllerIdentity {
    /// The name in its description.
    pub name: String,
    /// `None` for data of format version 1, whose states also have another layout.
    pub revision: Option<ControllerRevision>,
}

/// What tells two builds of one controller apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControllerRevision {
    /// The version in its description.
    pub version: u32,
    /// From [`Program::get_fingerprint`](crate::Program::get_fingerprint).
    pub fingerprint: u64,
    /// The number of declared channels.
    pub channel_count: u16,
    /// Of the channels' names and units.
    pub channel_hash: u64,
    /// The number of declared command fields.
    pub command_field_count: u8,
    /// Of the command fields' names.
    pub command_field_hash: u64,
}

impl fmt::Display for ControllerIdentity {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self.revision {
            Some(ControllerRevision { version, fingerprint, .. }) => {
                write!(formatter, "{:?} version {version} (fingerprint {fingerprint:016x})", self.name)
            }
            None => write!(formatter, "{:?} as quorumloop 0.1.0 ran it", self.name),
        }
    }
}

/// What an operator has chosen to keep of states that cannot be converted without a decision.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Retention {
    /// The controller's own state has kept its meaning.
    Everything,
    /// The controller starts from its initial state, under the stored commands.
    Commands,
    /// The loop starts from its initial state, without a command.
    Nothing,
}

/// The arguments of [`Program::convert_state`](crate::Program::convert_state).
#[derive(Clone, Copy, Debug)]
pub struct Conversion<'a> {
    /// The loop's number.
    pub loop_id: u32,
    /// The controller that wrote the state.
    pub stored_controller: &'a ControllerIdentity,
    /// The length of a period when the state was written.
    pub stored_period_ns: i64,
    /// The length of a period from now on.
    pub period_ns: i64,
    /// The operator's choice, if there is one.
    pub retention: Option<Retention>,
}

impl Conversion<'_> {
    /// Returns the period that contains the tick of `stored_period`. [`i64::MAX`] means never, and stays.
    pub fn convert_period(&self, stored_period: i64) -> i64 {
        let period = (i128::from(stored_period) * i128::from(self.stored_period_ns)).div_euclid(self.period_ns.into());
        period.try_into().ok().filter(|_| stored_period != i64::MAX).unwrap_or(i64::MAX)
    }
}

/// Why a stored state cannot be taken over.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum ConversionError {
    /// The controller has changed, and its `convert_state` declined.
    #[error("the controller does not convert its stored state")]
    NotConverted,
    /// The state cannot be kept, because its size has changed.
    #[error("the controller's stored state has {stored_size} bytes, and its present one has {size}")]
    StateSize {
        /// The size of the stored state in bytes.
        stored_size: usize,
        /// The size of the present state in bytes.
        size: usize,
    },
    /// The stored bytes end too early.
    #[error("the stored state is too short for the controller's channels and commands")]
    Truncated,
    /// The state is that of a controller which a command has deployed.
    #[error(
        "the loop runs a deployed controller that is not the file's; apply it as controller_library first, or run `quorumloop rollback --to-file`"
    )]
    DeployedController,
    /// The command fields have changed.
    #[error("the stored commands have other fields")]
    CommandFields,
    /// The latching values of a pending command or of a fallback would no longer latch.
    #[error("the values of a pending trip or of a fallback would no longer be a trip; cancel or replace that command")]
    PendingTrip,
}
