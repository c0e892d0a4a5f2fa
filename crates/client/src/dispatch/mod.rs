//! Operator commands on a deployed cluster. `docs/dispatch.md` describes them.
//!
//! The operator sends a [`SignedCommand`] to each replica's management channel. Each correct replica verifies it and
//! offers it as input. A decided frame always comes from a correct replica, so the workers verify no signature.

mod answers;
mod client;
mod clock;
mod messages;
mod outcome;
mod recovery;
mod report;
mod service;
mod targets;

pub use client::{dispatch_command, dispatch_commands, stream_command_results};
pub use clock::{LoopClocks, read_period};
pub use messages::{RunningController, SignedCommand};
pub use outcome::{DispatchResult, Outcome};
pub use report::{CommandInForce, CommandReport, list_commands_in_force};
pub use service::add_handlers;
pub use targets::describe_loops;

use quorumloop_wire::Time;
use std::time::Duration;

/// How long after its signature a command may activate. A pending command is only in memory.
const LEAD_TIME_MAX_S: Time = 60;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// How long a replica is asked again while it closes connections because it is busy.
const BUSY_TIMEOUT: Duration = Duration::from_secs(10);
/// How long loops wait for those of other replicas, so that all get one activation and share their requests.
const BATCHING_TIMEOUT: Duration = Duration::from_millis(250);
