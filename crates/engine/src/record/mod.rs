//! What nodes record about their own actions. The checker, the metrics and the alarms all derive from these records.

mod reader;
mod runs;
mod writer;

pub use reader::Block;
pub use runs::{ApplicationRow, ApplicationRun, DecisionRun, FrameRun, Item};
pub use writer::BlockWriter;

use quorumloop_protocol::{Milestones, RestartCause, StepFailure};
use quorumloop_wire::{
    CheckpointId, Epoch, LoopId, NodeId, Period, ReplicaSet, SOURCE_COUNT_MAX, Sample, Time, TripHistory,
};

/// Setpoints are little-endian `f32`. Times are on the recording node's shared clock.
#[derive(Clone, Copy, Debug)]
pub enum Record<'a> {
    /// A sensor node sent this frame. A later record overrides an earlier one for its recipients.
    Frame {
        sample: Sample<'a>,
        recipients: ReplicaSet,
    },
    /// A replica offered this operator command as input. The values are its frame.
    Command(Sample<'a>),
    /// This is now the newest operator command in the certified state on a replica's disk.
    CommandSaved {
        loop_id: LoopId,
        effect_period: Period,
        sequence: u64,
    },
    /// A replica executed a decided slot, at the block's time.
    Decision(Decision<'a>),
    /// A replica signed a `RESET` for the state after this slot, which it has not decided.
    Carried(Decision<'a>),
    /// An actuator node verified this [`SignedBatch`](quorumloop_wire::SignedBatch) of outputs.
    Votes {
        replica: usize,
        payload: &'a [u8],
    },
    /// `delay` is the time from the block's clock reading to the application.
    Applied {
        loop_id: LoopId,
        epoch: Epoch,
        period: Period,
        voters: ReplicaSet,
        delay: Time,
        setpoints: &'a [u8],
    },
    /// `setpoints` are the values held.
    Missed {
        loop_id: LoopId,
        first_period: Period,
        period_count: i64,
        setpoints: &'a [u8],
    },
    /// The device call for the loop's last [`Record::Applied`] returned `lateness` after its deadline.
    LateOutput {
        loop_id: LoopId,
        period: Period,
        lateness: Time,
    },
    /// The ride-through latch was already closed at the loop's next [`Record::Missed`].
    Latched {
        loop_id: LoopId,
    },
    /// The loop's next [`Record::Missed`] had a quorum, whose state lacked the last of the applied `trips`.
    TripMissing {
        loop_id: LoopId,
        trips: TripHistory,
        /// A new process then holds the trip setpoints. False only in earlier recordings, where it keeps the unknown-state ones.
        assumes_trip: bool,
    },
    /// A replica signed the trip setpoints for a decided slot before it had executed that.
    TripOutput {
        loop_id: LoopId,
        epoch: Epoch,
        period: Period,
    },
    /// A replica replaced its state by that of this [`Certificate`](quorumloop_wire::Certificate).
    Installed {
        certificate: &'a [u8],
    },
    /// A replica's newest certificate, about once a second. Re-execution starts there if earlier records are missing.
    Certified {
        certificate: &'a [u8],
    },
    Rejoined {
        loop_id: LoopId,
        checkpoint_period: Period,
        signers: ReplicaSet,
    },
    Restarted {
        loop_id: LoopId,
        cause: RestartCause,
    },
    Stalled {
        loop_id: LoopId,
        last_period: Period,
        voters: ReplicaSet,
    },
    /// A replica's step for `period` failed. Its input may be a candidate that is not decided.
    StepFailed {
        loop_id: LoopId,
        period: Period,
        failure: StepFailure,
        /// UTF-8 text for the operator.
        cause: &'a [u8],
    },
    /// A replica's step for `period` ended too late for the hop to the actuator node. It ran for `duration`, without its waits.
    LateStep {
        loop_id: LoopId,
        period: Period,
        duration: Time,
    },
    /// A datagram was handled, at the block's time, more than the delay bound after what caused it.
    LateHop {
        peer: NodeId,
        caused_at: Time,
    },
    /// Since the last block, a worker with its own core has served its lanes for `duration` without a pause, which is over the delay bound. A poll counts
    /// as the delay bound at most, because the host may have stalled it.
    Busy {
        duration: Time,
    },
    /// Since the last block, a worker that polls on its own core and had no work has not run for `duration`, which is over the delay bound.
    HostStall {
        duration: Time,
    },
    /// Datagrams or messages of one link were dropped since the last such record.
    Dropped {
        peer: NodeId,
        reason: DropReason,
        count: u32,
    },
    /// A worker repeated the shard's work because another had held it for too long.
    Repeated,
    /// An authentic datagram of `peer` was accepted. Recorded once per link and [`crate::WITNESS_PERIODS`].
    Heard {
        peer: NodeId,
    },
    /// Recorded by a voting replica once per loop and checkpoint interval.
    Health {
        loop_id: LoopId,
        /// Voted for a decided value in the interval.
        supporters: ReplicaSet,
        /// Cast a vote or signed a checkpoint that no correct replica could have.
        liars: ReplicaSet,
        /// The age of each channel as little-endian `u16`; empty if all are 0.
        ages: &'a [u8],
    },
    /// An actuator node no longer needed this batch of outputs, so it checked only the MAC. Recorded in one period of
    /// every [`crate::WITNESS_PERIODS`], so that the slower replicas can be judged too.
    SurplusVotes {
        replica: usize,
        payload: &'a [u8],
    },
}

#[derive(Clone, Copy, Debug)]
pub struct Decision<'a> {
    pub loop_id: LoopId,
    pub position: CheckpointId,
    pub period: Period,
    /// From [`quorumloop_wire::hash_frame`] or [`quorumloop_wire::truncate_frame_digest`]; 0 if the frame is absent.
    pub frames: [u64; SOURCE_COUNT_MAX],
    /// Empty if the step panicked or gave a non-finite setpoint.
    pub setpoints: &'a [u8],
    /// From [`hash_state`].
    pub state_hash: u64,
    /// The replica was voting and signed these setpoints.
    pub is_output: bool,
    pub was_candidate: bool,
    pub execution_count: u8,
    pub milestones: Milestones,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DropReason {
    Unauthenticated,
    Malformed,
    /// For an epoch, slot, period or ballot that the node does not store.
    OutOfRange,
    InvalidSignature,
    /// The peer exceeded its limit of signatures.
    OverBudget,
    /// Another worker held the shard for too long.
    ShardLocked,
    /// The send buffer was full.
    Overflow,
    /// It waited in the socket while the node was stopped.
    Backlog,
    ControllerDiffers,
    TimingDiffers,
    PlacementDiffers,
    /// Occurs only in recordings of version 0.2.0 and earlier: the peer sent far more messages than any other.
    Excessive,
    /// One of a sensor node and an actuator node is simulated, and the other is real.
    DevicesDiffer,
    /// The two ends of a device node's link differ in loop numbers, period, channels or setpoints.
    InterfaceDiffers,
    /// A replica answered a clock request after leaving earlier ones unanswered. Each such interruption counts once.
    Lost,
}

impl DropReason {
    pub const ALL: [Self; 15] = [
        Self::Unauthenticated,
        Self::Malformed,
        Self::OutOfRange,
        Self::InvalidSignature,
        Self::OverBudget,
        Self::ShardLocked,
        Self::Overflow,
        Self::Backlog,
        Self::ControllerDiffers,
        Self::TimingDiffers,
        Self::PlacementDiffers,
        Self::Excessive,
        Self::DevicesDiffer,
        Self::InterfaceDiffers,
        Self::Lost,
    ];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Unauthenticated => "unauthenticated",
            Self::Malformed => "malformed",
            Self::OutOfRange => "out_of_range",
            Self::InvalidSignature => "invalid_signature",
            Self::OverBudget => "over_budget",
            Self::ShardLocked => "shard_locked",
            Self::Overflow => "overflow",
            Self::Backlog => "backlog",
            Self::ControllerDiffers => "controller_differs",
            Self::TimingDiffers => "timing_differs",
            Self::PlacementDiffers => "placement_differs",
            Self::Excessive => "excessive",
            Self::DevicesDiffer => "devices_differ",
            Self::InterfaceDiffers => "interface_differs",
            Self::Lost => "lost",
        }
    }
}

/// A fast hash that identifies a state in a recording. It detects faults, not forgery.
#[inline]
pub fn hash_state(state: &[u8]) -> u64 {
    twox_hash::XxHash3_64::oneshot(state)
}
