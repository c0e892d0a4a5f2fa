//! A validated scenario: the load, the grid events and the faults of one run. `docs/scenarios.md` describes the file.

mod changes;
mod commands;
mod events;
mod faults;
mod file;
mod loops;
mod names;
mod networks;
mod random_faults;
mod ranges;
mod revision;
mod scheduled_command;
mod switches;

pub use file::ScenarioError;
pub use loops::Loops;
pub use names::{ACTUATOR_NODE, SENSOR_NODE, find_replica_number, get_node_name, get_replica_node};
pub use revision::{Change, MemberChange, NodeReplacement, ReplacementStep, Revision};
pub use scheduled_command::{ScheduledCommand, ScheduledProgram};

use quorumloop_controller::{ArtifactHash, Program, Registration, RideThrough};
use quorumloop_engine::{ExecutionMode, StepFailure, Timing};
use quorumloop_node::Polling;
use quorumloop_trace::TraceFile;
use quorumloop_wire::{LoopId, NodeId, Period, SOURCE_COUNT_MAX, Time};
use serde::Deserialize;
use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::path::PathBuf;
use std::sync::Arc;

/// The time of a datagram on a link of the simulator that has no fault.
pub const SIMULATED_HOP_TIME: RangeInclusive<Time> = 20_000..=60_000;

/// Times are nanoseconds from time 0.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// The TOML source, which a recording stores.
    pub text: String,
    /// The absolute directory that paths in `text` are relative to.
    pub directory: PathBuf,
    pub seed: u64,
    pub duration: Time,
    /// With those that `changes` add, like `device_count`.
    pub loop_count: usize,
    /// The loops and the devices at the start.
    pub initial_counts: (usize, usize),
    pub timing: Timing,
    /// The name of `registration`.
    pub controller: String,
    pub registration: Registration,
    pub mode: ExecutionMode,
    pub candidate_limit: usize,
    pub early_votes: bool,
    pub step_timeout: Option<Time>,
    /// Executes a built-in controller in step processes too, like a user's. That contains a crash or a hang, and is off
    /// because the hand-overs add over a tenth to the main job's work. Turn it on to measure what a user's controller
    /// pays; see `journal/failing-steps.md`.
    pub isolate_steps: bool,
    /// In the simulator, the datagrams of one send arrive together and take one read.
    pub receive_offload: bool,
    pub cost_model: CostModel,
    /// Multiplies the simulator's costs of computation.
    pub host_slowdown: f64,
    /// With those that `changes` add.
    pub replica_node_count: usize,
    pub initial_replica_node_count: usize,
    /// Pairs of a sensor node and an actuator node, among which the loops are divided evenly.
    pub device_count: usize,
    /// With 2, each datagram is sent on both.
    pub network_count: usize,
    /// Per device: 1, or 2 for a redundant pair.
    pub sensor_node_count: usize,
    pub actuator_node_count: usize,
    /// Per replica node.
    pub worker_count: Option<usize>,
    pub sensor_worker_count: Option<usize>,
    pub actuator_worker_count: Option<usize>,
    pub shard_count: Option<usize>,
    /// The most loops per shard.
    pub shard_size: usize,
    /// The file does not set the key, so `run` may fit it to the machine.
    pub has_default_shard_size: bool,
    pub has_default_sensor_delay: bool,
    pub polling: Option<Polling>,
    pub recording_budget_mib: u64,
    pub ride_through: Option<RideThrough>,
    pub latch_resets: Vec<Time>,
    /// In order of their activation.
    pub commands: Vec<ScheduledCommand>,
    /// Those that `commands` switch to. Empty in a scenario that was read from a recording.
    pub deployed_controllers: BTreeMap<ArtifactHash, Program>,
    /// In order. Each makes the next generation.
    pub changes: Vec<Change>,
    pub loads: Vec<Load>,
    pub events: Vec<Event>,
    /// In order of their start.
    pub faults: Vec<Fault>,
    /// Some of `faults` were drawn from the seed.
    pub has_random_faults: bool,
}

#[derive(Clone, Debug)]
pub struct Load {
    /// Starts at [`Time::MIN`] if the load is there before time 0.
    pub interval: Range<Time>,
    pub loops: Loops,
    pub extra_step_time: Time,
    pub noise_scale: f64,
}

#[derive(Clone, Debug)]
pub struct Event {
    pub at: Time,
    pub kind: String,
    pub loops: Loops,
    /// Set for the kind `trace`, except in a scenario that was read from a recording.
    pub trace: Option<Arc<TraceFile>>,
}

#[derive(Clone, Debug)]
pub struct Fault {
    /// Ends at [`Time::MAX`] if nothing ends it. Empty for a restart.
    pub interval: Range<Time>,
    /// The faulty node; `None` for a fault of the network.
    pub node: Option<NodeId>,
    /// The nodes that a lie is told to; `None` for all.
    pub peers: Option<Vec<NodeId>>,
    pub loops: Loops,
    pub kind: FaultKind,
}

impl Fault {
    pub fn is_directed_at(&self, peer: NodeId) -> bool {
        self.peers.as_ref().is_none_or(|peers| peers.contains(&peer))
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum FaultKind {
    /// If it ends, a [`FaultKind::Restart`] follows at that time.
    Crash,
    Restart(Disk),
    Pause,
    /// Each thread of `nodes` stops for `share` of the time, in stalls of an eighth of `duration_max` up to all of it.
    Stall {
        nodes: Vec<NodeId>,
        share: f64,
        duration_max: Time,
    },
    /// A partition is given as links with a loss of 1.
    Link(Link),
    /// As [`Self::Link`], on one of two networks. It excuses no miss; see [`Link::is_implied`].
    NetworkLink(usize, Link),
    ClockOffset(Time),
    CorruptState {
        interval_periods: Option<i64>,
    },
    /// Each step of the loops is aborted, as by a panic that does not unwind.
    PanicStep,
    /// Without a node, on every replica, for the periods that start in the interval.
    FailStep(StepFailure),
    /// Writing a checkpoint fails as on a full disk.
    FullDisk,
    /// Writing a checkpoint takes this long.
    SlowDisk(Time),
    Equivocate {
        variant_count: u32,
        /// Sends no `COMMIT` and no `DECIDED`, which are the votes that can prove a replica faulty.
        withholds_commits: bool,
        /// The loops of a shard that get whole false values and readings in one period, in turn; by default all. The others get
        /// false digests. That makes the liar as cheap as a correct replica, which suits a benchmark; see `journal/liar.md`.
        focus_loop_count: Option<usize>,
    },
    Withhold,
    /// Sends no messages of these classes.
    Omit(Vec<MessageClass>),
    /// Draws another lie for each peer and each loop, again and again.
    RandomLies {
        interval_periods: i64,
    },
    /// Each message reaches each peer at once, just before one of its timeouts, or just after.
    DelayVotes,
    FalseOutput,
    FalseCheckpoint,
    /// Signs a false checkpoint for the slot `lead_periods` after the open one, and announces false decisions.
    FutureCheckpoint {
        lead_periods: i64,
        /// The slot counts from the start of an epoch that does not exist.
        claims_new_epoch: bool,
    },
    /// Supports what earlier faults of the kind [`Self::FutureCheckpoint`] have sent to this replica.
    Accomplice,
    Replay,
    Flood {
        rate_per_s: f64,
    },
    /// Datagrams of votes to each shard's actuator.
    VoteFlood {
        rate_per_s: f64,
        is_signed: bool,
    },
    /// As much of `input` as the budget of a link to a replica admits, in one of `interval_periods`.
    BudgetFlood {
        input: FloodInput,
        interval_periods: i64,
    },
    DivergentSensor {
        /// By source index.
        sources: [bool; SOURCE_COUNT_MAX],
    },
}

/// What a [`FaultKind::Omit`] can leave out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum MessageClass {
    Observation,
    /// Of a recovery ballot.
    Prepare,
    Commit,
    Decision,
    Status,
    Relay,
    Readings,
    /// Signatures and certificates.
    Checkpoint,
    /// Early and final votes to an actuator node.
    Output,
    Other,
}

impl MessageClass {
    pub const ALL: [Self; 10] = [
        Self::Observation,
        Self::Prepare,
        Self::Commit,
        Self::Decision,
        Self::Status,
        Self::Relay,
        Self::Readings,
        Self::Checkpoint,
        Self::Output,
        Self::Other,
    ];
}

/// What a [`FaultKind::BudgetFlood`] consists of. `crates/faults/README.md` describes each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FloodInput {
    Masks,
    DeferredMasks,
    Values,
    DeferredValues,
    Readings,
    Logged,
    DeferredLogged,
    Statuses,
    Requests,
    Reports,
    Certificates,
    Signatures,
    Statements,
    TinyDatagrams,
    StaggeredCommits,
}

impl FloodInput {
    /// As in a scenario file.
    pub const NAMES: [&str; 15] = [
        "masks",
        "deferred_masks",
        "values",
        "deferred_values",
        "readings",
        "logged",
        "deferred_logged",
        "statuses",
        "requests",
        "reports",
        "certificates",
        "signatures",
        "statements",
        "tiny_datagrams",
        "staggered_commits",
    ];
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Disk {
    #[default]
    Intact,
    Empty,
    /// The data directory as it was at time 0.
    Old,
    Corrupt,
}

/// Impairs the datagrams from each of `senders` to each of `recipients`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Link {
    pub senders: Vec<NodeId>,
    pub recipients: Vec<NodeId>,
    pub loss: f64,
    pub delay: Time,
    pub jitter: Time,
    pub duplicate: f64,
    /// It is not injected, but tells the checker what two [`FaultKind::NetworkLink`] faults do together.
    pub is_implied: bool,
}

impl FaultKind {
    pub fn find_step_failure(&self) -> Option<StepFailure> {
        match *self {
            Self::PanicStep => Some(StepFailure::Crash),
            Self::FailStep(failure) => Some(failure),
            _ => None,
        }
    }

    pub fn stalls_node(&self, node_id: NodeId) -> bool {
        matches!(self, Self::Stall { nodes, .. } if nodes.contains(&node_id))
    }

    /// True if a replica with this fault sends other messages than a correct one.
    pub fn is_lie(&self) -> bool {
        use FaultKind::*;
        match self {
            Equivocate { .. } | Withhold | Omit(_) | RandomLies { .. } | DelayVotes | FalseOutput | Replay => true,
            FalseCheckpoint | FutureCheckpoint { .. } | Accomplice => true,
            Flood { .. } | VoteFlood { .. } | BudgetFlood { .. } => true,
            Crash | Restart(_) | Pause | Link(_) | ClockOffset(_) | FullDisk | SlowDisk(_) | DivergentSensor { .. } => {
                false
            }
            CorruptState { .. } | PanicStep | FailStep(_) | Stall { .. } | NetworkLink(..) => false,
        }
    }

    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Crash => "crash",
            Self::Restart(_) => "restart",
            Self::Pause => "pause",
            Self::Stall { .. } => "stall",
            Self::Link(_) | Self::NetworkLink(..) => "link",
            Self::ClockOffset(_) => "clock_offset",
            Self::CorruptState { .. } => "corrupt_state",
            Self::PanicStep => "panic_step",
            Self::FailStep(_) => "fail_step",
            Self::FullDisk => "full_disk",
            Self::SlowDisk(_) => "slow_disk",
            Self::Equivocate { .. } => "equivocate",
            Self::Withhold => "withhold",
            Self::Omit(_) => "omit",
            Self::RandomLies { .. } => "random_lies",
            Self::DelayVotes => "delay_votes",
            Self::FalseOutput => "false_output",
            Self::FalseCheckpoint => "false_checkpoint",
            Self::FutureCheckpoint { .. } => "future_checkpoint",
            Self::Accomplice => "accomplice",
            Self::VoteFlood { .. } => "vote_flood",
            Self::BudgetFlood { .. } => "budget_flood",
            Self::Replay => "replay",
            Self::Flood { .. } => "flood",
            Self::DivergentSensor { .. } => "divergent_sensor",
        }
    }
}

impl Scenario {
    pub fn is_unreplicated(&self) -> bool {
        self.replica_node_count == 1
    }

    /// By default, enough shards that every worker of every replica node has one.
    pub fn get_shard_count_min(&self, worker_count: usize) -> usize {
        self.shard_count
            .unwrap_or(worker_count * self.initial_replica_node_count.div_ceil(quorumloop_wire::REPLICA_COUNT))
    }

    pub fn get_simulated_worker_count(&self) -> usize {
        self.worker_count.unwrap_or(4)
    }

    pub fn get_period_count(&self) -> i64 {
        self.duration / self.timing.period_ns
    }

    /// Of the loads that cover the loop at `time`, the last applies.
    fn find_load(&self, loop_id: LoopId, time: Time) -> Option<&Load> {
        self.loads.iter().rfind(|load| load.loops.contains(loop_id) && load.interval.contains(&time))
    }

    pub fn get_extra_step_time(&self, loop_id: LoopId, time: Time) -> Time {
        self.find_load(loop_id, time).map_or(0, |load| load.extra_step_time)
    }

    /// Returns how the loop's step for `period`, counted from time 0, fails on every replica. It depends on the period and
    /// not on the time of the execution, so that a replica that catches up and the checker get the same result.
    pub fn find_common_failure(&self, loop_id: LoopId, period: Period) -> Option<StepFailure> {
        let tick = period.saturating_mul(self.timing.period_ns);
        self.faults.iter().take_while(|fault| fault.interval.start <= tick).find_map(|fault| match fault.kind {
            FaultKind::FailStep(failure) if fault.node.is_none() && tick < fault.interval.end => {
                fault.loops.contains(loop_id).then_some(failure)
            }
            _ => None,
        })
    }

    pub fn get_noise_scale(&self, loop_id: LoopId) -> f64 {
        self.find_load(loop_id, Time::MIN).map_or(1.0, |load| load.noise_scale)
    }
}

/// What the simulator charges for computation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CostModel {
    /// Fitted to profiles of real nodes.
    Measured,
    /// A recovery ballot costs about a quarter of that. It shows what the rules achieve where the CPU is not the limit, but
    /// hides overloads, so it is not for sizing. See `journal/late-loops.md`.
    Optimistic,
}
