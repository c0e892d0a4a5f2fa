//! Operator commands on a deployed cluster. `docs/dispatch.md` describes them.
//!
//! The operator sends a [`SignedCommand`] to each replica's management channel. Each correct replica verifies it and
//! offers it as input. A decided frame always comes from a correct replica, so the workers verify no signature.

mod client;
mod clock;
mod messages;
mod outcome;
mod report;
mod service;
mod targets;

pub use client::{dispatch_command, dispatch_commands};
pub use clock::{LoopClocks, read_period};
pub use messages::SignedCommand;
pub use outcome::Outcome;
pub use report::{CommandInForce, CommandReport, list_commands_in_force};
pub use service::add_handlers;
pub use targets::describe_loops;

use quorumloop_wire::Time;
use std::time::Duration;

/// How far ahead an activation may be. A pending command is only in memory, and this also bounds the time in which a
/// command can be replayed to replicas that have all lost their state.
const LEAD_TIME_MAX_S: Time = 60;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// A replica closes connections beyond its limit, so clients that run in parallel must not retry in step.
fn draw_retry_interval() -> Duration {
    let [random] = quorumloop_node::draw_random_bytes().unwrap_or_default();
    Duration::from_micros(5000 + 100 * u64::from(random))
}
