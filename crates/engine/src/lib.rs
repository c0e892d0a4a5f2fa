#![doc = include_str!("../README.md")]

mod actuator;
mod applied_trips;
mod bindings;
mod budget;
mod certificates;
mod challenges;
mod cluster;
mod commands;
mod constants;
mod device_kind;
mod digest_cache;
mod fair_queue;
mod feedback;
mod frame_selector;
mod handover;
mod host;
mod interface;
mod lane;
mod layout;
mod link;
mod loop_names;
mod loss_detector;
mod network_pair;
mod node;
mod output_sender;
mod pair_feedback;
mod parallel;
mod placement;
mod published_timeline;
mod receipts;
mod record;
mod replacement;
mod replica;
mod reply_pacer;
mod roots;
mod samples;
mod schedule;
mod sensor;
mod shard_runtimes;
mod simulation_guard;
mod start_conditions;
mod succession;
mod timeline;
mod unused_votes;
mod visit_log;
mod vote_demand;
mod vote_verifier;
mod voters;
mod work_meter;

pub use actuator::{ActuatorDevice, create_actuator_workers};
pub use applied_trips::{AppliedTrips, read_trip_history};
pub use certificates::{CertificateOpener, OpenError};
pub use cluster::{Cluster, ClusterError};
pub use commands::{CommandMailbox, CommandSnapshot, CommandStatus, SubmissionError, select_command};
pub use constants::{REFUSAL_STARTUP_PERIODS, SLOW_STEP_DURATION, WITNESS_PERIODS};
pub use device_kind::DeviceKind;
pub use handover::{Handover, SigningKeys, StateConverter};
pub use host::{Host, LinkSet, Poll, RECEIVE_SIZE_MAX, Reception, Work, Worker};
pub use interface::compute_interface_hash;
pub use layout::{CHECKPOINT_VERSION, Layout, Predecessor, STABLE_ID_VERSION};
pub use loop_names::{LOOP_ID_END_MAX, LoopName, LoopRun, Sites};
pub use network_pair::{ALL_NETWORKS, ArrivalCounts, NETWORK_COUNT_MAX, NetworkCounters, NetworkSet};
pub use node::Node;
pub use placement::{
    DEFAULT_SHARD_SIZE, DEVICE_COUNT_MAX, DEVICE_NODE_COUNT_MAX, Device, Replacement, Role, Shard, assign_ports,
    place_devices, place_loops, split_evenly,
};
pub use published_timeline::{PublishedTimeline, TimelineEntry};
pub use quorumloop_protocol::{
    CHECKPOINT_PERIODS, Clock, ExecutionMode, LoopSet, Milestones, RestartCause, SHARD_SIZE_MAX, START_TIME_MAX,
    SavedTimeline, Settings, StepFailure, Timing, allocate_vector,
};
pub use record::{
    ApplicationRow, ApplicationRun, Block, BlockWriter, Decision, DecisionRun, DropReason, FrameRun, Item, Record,
    hash_state,
};
pub use replacement::{Acknowledgement, JoinEvidence, JoinObstacle};
pub use replica::{classify_step_error, count_standby_workers, create_replica_workers};
pub use samples::{SampleBuffer, SampleHeader, SamplePlan, SampleQueues, is_sample_period};
pub use sensor::{SensorDevice, create_sensor_workers};
pub use start_conditions::StartConditions;

/// The parts of which the roles are built, for a role that is defined outside this crate.
pub mod service {
    pub use crate::budget::Budget;
    pub use crate::lane::Lane;
    pub use crate::link::Datagram;
    pub use crate::output_sender::send_outputs;
    pub use crate::schedule::{Service, WorkerContext, create_workers};
    pub use crate::timeline::{ClockOutbox, LaneTimeline};
}
