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
pub use outcome::{DispatchResult, Outcome};
pub use report::{CommandInForce, CommandReport, list_commands_in_force};
pub use service::add_handlers;
pub use targets::describe_loops;

use quorumloop_wire::Time;
use std::io;
use std::time::Duration;

/// How far ahead an activation may be. A pending command is only in memory, and this also bounds the time in which a
/// command can be replayed to replicas that have all lost their state.
const LEAD_TIME_MAX_S: Time = 60;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// How long a replica is asked again while it closes connections because it is busy.
const BUSY_TIMEOUT: Duration = Duration::from_secs(10);

/// True if a replica has closed the connection, as it does when it has too many.
fn is_busy(error: &anyhow::Error) -> bool {
    let kinds = [io::ErrorKind::ConnectionReset, io::ErrorKind::BrokenPipe, io::ErrorKind::UnexpectedEof];
    error.downcast_ref::<io::Error>().is_some_and(|error| kinds.contains(&error.kind()))
}

/// The intervals between requests to one replica. They are random and grow with each failure, so that many clients in
/// parallel share its connections.
#[derive(Default)]
struct Backoff {
    failure_count: u32,
}

impl Backoff {
    const FIRST_INTERVAL_US: u64 = 4000;
    const DOUBLING_COUNT_MAX: u32 = 6;

    fn wait_for_next_attempt(&mut self, has_failed: bool) {
        self.failure_count = if has_failed { self.failure_count + 1 } else { self.failure_count / 2 };
        let [random] = quorumloop_node::draw_random_bytes().unwrap_or_default();
        let interval_us = Self::FIRST_INTERVAL_US << self.failure_count.min(Self::DOUBLING_COUNT_MAX);
        std::thread::sleep(Duration::from_micros(interval_us + interval_us * u64::from(random) / 256));
    }
}
