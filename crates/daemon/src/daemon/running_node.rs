//! What the main thread of a running node owns.

use super::peers::Peers;
use super::reload::Reloader;
use super::roles::Role;
use super::start_checks::{ChangeCheck, ProgramChecks};
use super::telemetry::Telemetry;
use crate::preflight::probe::Responder;
use quorumloop_engine::DeviceKind;
use quorumloop_node::Runtime;
use std::time::Instant;

/// Why a node stops without a signal.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Exit {
    Restart,
    Stop,
}

/// See [`Daemon::follow_site_table`](super::Daemon::follow_site_table).
pub struct FollowedTable {
    pub key: &'static str,
    pub check_change: Box<ChangeCheck>,
}

/// The workers are dropped first.
pub struct RunningNode<'a> {
    pub runtime: Runtime,
    pub role: Role<'a>,
    pub telemetry: Telemetry,
    /// Has the configuration that the workers run.
    pub peers: Peers,
    pub reloader: Reloader,
    /// `None` if its port was in use at the last change.
    pub responder: Option<Responder>,
    pub device_kind: DeviceKind,
    /// See [`Daemon::allow_loop_changes`](super::Daemon::allow_loop_changes).
    pub allows_loop_changes: bool,
    pub followed_table: Option<FollowedTable>,
    pub program_checks: ProgramChecks,
    /// Of the node, or of its newest shard.
    pub started_at: Instant,
    /// When the memory of former generations and programs is given back to the kernel.
    pub trim_at: Option<Instant>,
    pub exit: Option<Exit>,
}
