//! What became of a request for one loop.

use quorumloop_wire::Period;
use serde::Serialize;

/// Each `replies` has the reason, or one line per replica about which there is anything to say.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(tag = "outcome", rename_all = "snake_case")]
pub enum Outcome {
    /// It has taken effect, and 3 replicas report that on their disks. So it survives a power loss on all replicas, even
    /// if one of them is faulty or loses its disk. A later command may have replaced it.
    InEffect {
        /// The period of the first step with the command.
        period: Period,
    },
    /// It starts in over 60 s, and 3 replicas report it as pending on their disks.
    Scheduled {
        /// The period in which it starts, unless the timeline moves.
        period: Period,
    },
    /// Two replicas report that it took effect, but fewer than 3 that they have saved it.
    Unsaved {
        /// The period of the first step with the command.
        period: Period,
        /// What the replicas that have not saved it said.
        replies: Vec<String>,
    },
    /// Three replicas have it on their disks, but no step has got it in time. It takes effect once the loop runs and knows its time,
    /// unless it has expired or is cancelled.
    Pending {
        /// What the replicas said.
        replies: Vec<String>,
    },
    /// Three replicas have saved that it expired before any step got its values. Its fallback, if it has one, took effect instead.
    Expired,
    /// A trip, a cancellation, the replacement of its key or a later command removed it before any step got its values,
    /// and 3 replicas have saved that.
    Cancelled,
    /// It is not in force and never will be.
    Refused {
        /// Why.
        replies: Vec<String>,
    },
    /// No 2 replicas reported the loop's commands, so nothing was sent.
    Unreachable {
        /// What the replicas said.
        replies: Vec<String>,
    },
    /// The outcome is unknown: it may have taken effect, or be pending.
    Unconfirmed {
        /// What the replicas said.
        replies: Vec<String>,
    },
}

impl Outcome {
    /// True if it has taken effect or is scheduled, and no power loss undoes that.
    pub fn is_confirmed(&self) -> bool {
        matches!(self, Self::InEffect { .. } | Self::Scheduled { .. })
    }
}

/// The result of one request of [`dispatch_commands`](super::dispatch_commands).
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct DispatchResult {
    /// What became of the request.
    #[serde(flatten)]
    pub outcome: Outcome,
    /// The number by which `status` shows a command with values.
    pub sequence: Option<u64>,
    /// By how much it has started after its [`Activation::Time`](super::Activation::Time), if it has.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub late_period_count: Option<Period>,
    /// It was refused, but the loop has a command or a schedule with its values, perhaps from an earlier run of the client.
    #[serde(skip)]
    pub has_equal_command: bool,
    /// The request is a trip, or has latching values.
    #[serde(skip)]
    pub is_trip: bool,
    /// What else a switch of the program has meant for a loop of a fleet.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
}

impl From<Outcome> for DispatchResult {
    fn from(outcome: Outcome) -> Self {
        Self {
            outcome,
            sequence: None,
            late_period_count: None,
            has_equal_command: false,
            is_trip: false,
            warnings: Vec::new(),
        }
    }
}
