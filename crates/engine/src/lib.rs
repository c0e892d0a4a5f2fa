//! Runs the many loops of one node: routing, batching, budgets and step scheduling. It does no I/O and starts no
//! thread. A driver creates the node's [`Worker`]s and polls each with a [`Host`], in real or in virtual time.
//!
//! No work depends on one worker. Each has its usual shards, for the cache, but takes over any shard whose usual
//! worker's lease has expired, and repeats work that another has held for too long. A shard's lock covers only
//! protocol transitions, never a step, a signature or a system call.

mod actuator;
mod budget;
mod certificates;
mod cluster;
mod commands;
mod constants;
mod digest_cache;
mod fair_queue;
mod feedback;
mod host;
mod lane;
mod layout;
mod link;
mod output_sender;
mod parallel;
mod placement;
mod record;
mod replica;
mod roots;
mod schedule;
mod sensor;
mod simulation_guard;
mod timeline;
mod vote_demand;
mod vote_verifier;

pub use actuator::{ActuatorDevice, create_actuator_workers};
pub use certificates::{CertificateOpener, EarlierLayouts, OpenError};
pub use cluster::{Cluster, ClusterError, Node};
pub use commands::{CommandMailbox, CommandRefusal, CommandStatus};
pub use constants::WITNESS_PERIODS;
pub use host::{Host, LinkSet, Poll, RECEIVE_SIZE_MAX, Reception, Step, Work, Worker};
pub use layout::{Layout, LoopName, Sites};
pub use placement::{
    DEFAULT_SHARD_SIZE, DEVICE_COUNT_MAX, DEVICE_NODE_COUNT_MAX, Device, Role, Shard, place_devices, place_loops,
    split_evenly,
};
pub use quorumloop_protocol::{
    Clock, ExecutionMode, LoopSet, Milestones, RestartCause, SHARD_SIZE_MAX, Settings, StepFailure, Timing,
    allocate_vector,
};
pub use record::{Block, BlockWriter, Decision, DropReason, Record, hash_state, truncate_digest};
pub use replica::create_replica_workers;
pub use sensor::{SensorDevice, create_sensor_workers};
pub use simulation_guard::DeviceKind;
pub use timeline::PublishedTimeline;

/// The parts of which the roles are built, for a role that is defined outside this crate.
pub mod service {
    pub use crate::budget::Budget;
    pub use crate::lane::Lane;
    pub use crate::link::Datagram;
    pub use crate::output_sender::send_outputs;
    pub use crate::schedule::{Service, WorkerContext, create_workers};
    pub use crate::timeline::{ClockOutbox, follow_timeline};
}
