//! What identifies a controller in stored data, and the terms in which a stored state is converted.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::CommandError;

/// The argument of [`Controller::convert_state`](crate::Controller::convert_state).
#[derive(Clone, Copy, Debug)]
pub struct StoredState<'a> {
    pub loop_id: u32,
    /// The [`Description::version`](crate::Description::version) that wrote it. Files of quorumloop 0.1.0 name none;
    /// unless the controller converts such a state, it is taken as that of the same controller if the size is equal.
    pub version: Option<u32>,
    /// The length of a period when the state was written.
    pub stored_period_ns: i64,
    /// The length of a period from now on.
    pub period_ns: i64,
    /// The bytes of that version's `State`, of any alignment.
    pub bytes: &'a [u8],
}

/// A controller as a stored file names it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControllerIdentity {
    pub name: String,
    /// `None` for data of format version 1, whose states also have another layout.
    pub revision: Option<ControllerRevision>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControllerRevision {
    pub version: u32,
    pub fingerprint: u64,
    pub channel_count: u16,
    /// Of the channels' names and units.
    pub channel_hash: u64,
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
    Nothing,
}

/// The arguments of [`Program::convert_state`](crate::Program::convert_state).
#[derive(Clone, Copy, Debug)]
pub struct Conversion<'a> {
    pub loop_id: u32,
    pub stored_controller: &'a ControllerIdentity,
    pub stored_period_ns: i64,
    pub period_ns: i64,
    pub retention: Option<Retention>,
}

impl Conversion<'_> {
    /// Returns the period that contains the tick of `stored_period`. [`i64::MAX`] means never, and stays.
    pub fn convert_period(&self, stored_period: i64) -> i64 {
        let period = (i128::from(stored_period) * i128::from(self.stored_period_ns)).div_euclid(self.period_ns.into());
        period.try_into().ok().filter(|_| stored_period != i64::MAX).unwrap_or(i64::MAX)
    }
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum ConversionError {
    #[error("the controller does not convert its stored state")]
    NotConverted,
    #[error("the controller's stored state has {stored_size} bytes, and its present one has {size}")]
    StateSize { stored_size: usize, size: usize },
    #[error("the stored state is too short for the controller's channels and commands")]
    Truncated,
    #[error("the stored commands have other fields")]
    CommandFields,
    #[error("a stored command is no longer valid: {0}")]
    Command(#[from] CommandError),
}
