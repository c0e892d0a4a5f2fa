//! Operator commands on a deployed cluster. `docs/dispatch.md` describes them.
//!
//! The client reads a loop's commands from its replicas, signs a command for that state, and sends it to each replica's
//! management channel. Each correct replica verifies it and offers it as input. A decided frame always comes from a
//! correct replica, so the workers verify no signature. The client then reads the outcome from the state.

mod clock;
mod derivation;
mod description;
mod messages;
mod outcome;
mod report;
mod request;
mod schedule_base;
mod service;
mod session;
mod states;
mod targets;
mod tracker;

pub use clock::{LoopClocks, read_period};
pub use derivation::{Derivation, DerivationFunction, DerivedRequest};
pub(crate) use description::{describe_action, format_values};
pub use outcome::{DispatchResult, Outcome};
pub use quorumloop_configuration::RunningController;
pub use report::{CommandInForce, CommandReport, LoopCommands, PendingCommand, ScheduleReport, list_commands};
pub use request::{Activation, Command, DEFAULT_DELAY, Request, Sequence, compute_lead_time};
pub use schedule_base::ScheduleBase;
pub(crate) use service::add_handlers;
pub use session::{
    DispatchReport, dispatch_command, dispatch_commands, dispatch_delayed_commands, dispatch_derived_commands,
};
pub(crate) use states::LoopStates;
pub use targets::describe_loops;

use quorumloop_wire::Time;
use std::time::Duration;

/// What [`Effect::Failed`](quorumloop_controller::commands::Effect::Failed) means to an operator.
pub(crate) const CONVERSION_FAILURE: &str = "the new controller has not converted the loop's state, so the former one keeps \
    running. Implement convert_state, or pass `--keep everything` if the state has kept its size and meaning, or \
    `--keep commands` to start from the initial state";

/// How long after its submission a command may start, unless it names its time. The client waits for such a start.
const LEAD_TIME_MAX_S: Time = 60;
/// The same for one that names its time.
const LEAD_DAY_COUNT_MAX: Time = 7;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// How long a replica is asked again while it closes connections because it is busy.
const BUSY_TIMEOUT: Duration = Duration::from_secs(10);
/// How long loops wait for those of other replicas, so that all get one activation and share their requests.
pub(crate) const BATCHING_TIMEOUT: Duration = Duration::from_millis(250);

/// A negative `time` is no duration.
fn to_duration(time: Time) -> Duration {
    Duration::from_nanos(time.max(0) as u64)
}

fn to_time(duration: Duration) -> Time {
    duration.as_nanos().try_into().unwrap_or(Time::MAX)
}
