//! One line of a replica's audit log, and the request that reads them.

use quorumloop_configuration::management::Request;
use quorumloop_wire::{LoopId, Period, Time};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// What a replica knows about the outcome of a command or a change.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(tag = "result", rename_all = "snake_case")]
pub enum AuditResult {
    /// The loop's state no longer shows what became of it, or no 2 replicas agree on that.
    Unknown,
    /// The replica has verified it, and offers it to the loop.
    Received,
    /// The replica has refused it.
    Refused {
        /// Why.
        reason: String,
    },
    /// The equipment has not done what the actuator node asked, or a controller has not converted the state.
    Failed {
        /// Why.
        reason: String,
    },
    /// The loop has not accepted it, because another command or a new epoch came first, or its periods have passed.
    Lapsed,
    /// The loop holds it until its start.
    Pending,
    /// It expired before any step got its values.
    Expired,
    /// Another command or the revocation of its key removed it before it took effect.
    Cancelled,
    /// A step has got it.
    InEffect {
        /// That of the first such step.
        period: Period,
    },
    /// The replica runs the changed configuration, or the equipment has done what the actuator node asked.
    Applied,
}

impl AuditResult {
    /// True if the loop's state may yet show another result.
    pub(super) fn is_open(&self) -> bool {
        matches!(self, Self::Received | Self::Pending)
    }

    /// True if the loop has accepted the command, and nothing more can become of it.
    pub(super) fn is_final(&self) -> bool {
        matches!(self, Self::Expired | Self::Cancelled | Self::InEffect { .. })
    }
}

/// A later record with the same `id` replaces the result for its `loops`, unless that is final.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Record {
    /// By the replica's clock, when it received the command.
    pub time: Time,
    /// The command's id, or a hash of the changed configuration.
    pub id: u64,
    /// By which a loop's state shows the result, while that is still open. `None` stands for `id`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub receipt_id: Option<u64>,
    /// The name of the key that has signed it. It is empty for a file that was edited on the host.
    pub key: String,
    pub action: String,
    /// Empty for a change of the configuration.
    pub loops: Vec<Range<LoopId>>,
    #[serde(flatten)]
    pub result: AuditResult,
}

pub(super) fn create_ranges(mut loop_ids: Vec<LoopId>) -> Vec<Range<LoopId>> {
    loop_ids.sort_unstable();
    let runs = loop_ids.chunk_by(|&left, &right| right - left <= 1);
    runs.map(|run| run[0]..run[run.len() - 1].saturating_add(1)).collect()
}

/// The number of a file of the log, and an offset in it.
pub(super) type Position = (u64, u64);

/// Asks for the next records from `position` on whose time is in `times`. It needs no key, like `status`.
#[derive(Serialize, Deserialize)]
pub(super) struct AuditRequest {
    pub times: Range<Time>,
    pub position: Position,
}

impl Request for AuditRequest {
    const NAME: &'static str = "read_audit_log";
    /// The position to ask for next is `None` at the end of the log.
    type Response = (Vec<Record>, Option<Position>);
}
