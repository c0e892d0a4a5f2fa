//! One line of a replica's audit log, and the request that reads them.

use crate::dispatch::CONVERSION_FAILURE;
use quorumloop_configuration::management::Request;
use quorumloop_controller::commands::Effect;
use quorumloop_wire::{LoopId, Period, Time};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// What a replica knows about the outcome of a command or a change.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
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
    /// True if the loop has accepted the command, and nothing more can become of it.
    pub(super) fn is_final(&self) -> bool {
        matches!(self, Self::Expired | Self::Cancelled | Self::InEffect { .. })
    }

    /// True if the loop has accepted the command.
    pub(super) fn is_accepted(&self) -> bool {
        self.is_final() || *self == Self::Pending
    }
}

impl From<Effect> for AuditResult {
    fn from(effect: Effect) -> Self {
        match effect {
            Effect::Pending => Self::Pending,
            Effect::InEffect(period) => Self::InEffect { period },
            Effect::Expired => Self::Expired,
            Effect::Removed => Self::Cancelled,
            Effect::Failed => Self::Failed { reason: CONVERSION_FAILURE.into() },
        }
    }
}

/// A later record that differs only in `loops` and `result` replaces the result for its `loops`, unless that is final.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "RecordFields")]
pub(super) struct Record {
    /// By the replica's clock, when it received the command.
    pub time: Time,
    /// The command's id, or a hash of the changed configuration.
    pub id: u64,
    /// The number by which a loop's state names the command. Without it, that is `id`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub receipt_id: Option<u64>,
    /// The name of the key that has signed it. It is empty for a file that was edited on the host.
    pub key: String,
    pub action: String,
    /// Empty for a change of the configuration.
    pub loops: Vec<Range<LoopId>>,
    #[serde(flatten)]
    pub result: AuditResult,
}

/// A [`Record`] as it is parsed. A flattened field would buffer all unknown ones, at 16 times their size.
#[derive(Deserialize)]
struct RecordFields {
    time: Time,
    id: u64,
    receipt_id: Option<u64>,
    key: String,
    action: String,
    loops: Vec<Range<LoopId>>,
    result: String,
    reason: Option<String>,
    period: Option<Period>,
}

impl TryFrom<RecordFields> for Record {
    type Error = &'static str;

    fn try_from(fields: RecordFields) -> Result<Self, Self::Error> {
        let RecordFields { time, id, receipt_id, key, action, loops, result, reason, period } = fields;
        if loops.iter().any(Range::is_empty) {
            return Err("a record has an empty range of loops");
        }
        let result = match (&*result, reason, period) {
            ("unknown", ..) => AuditResult::Unknown,
            ("received", ..) => AuditResult::Received,
            ("refused", Some(reason), _) => AuditResult::Refused { reason },
            ("failed", Some(reason), _) => AuditResult::Failed { reason },
            ("lapsed", ..) => AuditResult::Lapsed,
            ("pending", ..) => AuditResult::Pending,
            ("expired", ..) => AuditResult::Expired,
            ("cancelled", ..) => AuditResult::Cancelled,
            ("in_effect", _, Some(period)) => AuditResult::InEffect { period },
            ("applied", ..) => AuditResult::Applied,
            _ => return Err("a record has an unknown or incomplete result"),
        };
        Ok(Self { time, id, receipt_id, key, action, loops, result })
    }
}

impl Record {
    pub fn get_receipt_id(&self) -> u64 {
        self.receipt_id.unwrap_or(self.id)
    }

    /// Returns its bytes in memory.
    pub fn compute_size(&self) -> usize {
        let reason_size = match &self.result {
            AuditResult::Refused { reason } | AuditResult::Failed { reason } => reason.len(),
            _ => 0,
        };
        size_of::<Self>() + self.key.len() + self.action.len() + size_of_val(&*self.loops) + reason_size
    }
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
    const LOOP_RESPONSE_SIZE_MAX: usize = 0;
    /// The position to ask for next is `None` at the end of the log.
    type Response = (Vec<Record>, Option<Position>);
}
