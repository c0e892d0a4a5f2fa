//! Executes a controller's code in *step processes*, so that a crash, a hang or a leak ends only such a process.
//!
//! A [`zygote`] is forked once, runs a few steps so that lazy tables exist, and then forks each step process. A caller
//! copies a batch into [shared memory](exchange) and sleeps until the process has executed it, so both need only one
//! core. A step that outlasts its time slice keeps its process, which is stopped, and a spare executes the rest of the
//! batch. `journal/failing-steps.md` has the alternatives and the measurements. Times are in nanoseconds.

#![expect(unsafe_code, reason = "processes, signals and shared memory are system interfaces")]

mod calls;
mod child;
mod controller_runner;
mod exchange;
mod fork_requests;
mod fork_server;
mod function;
mod guarded_region;
mod pool;
mod process;
mod profile_cache;
mod resources;
mod sockets;
mod step_runner;
mod system;
mod zygote;

pub(crate) use calls::{Isolation, Isolations};
pub(crate) use controller_runner::ControllerRunner;
pub use fork_server::start_fork_server;
pub(crate) use function::{Function, ParameterList};
pub(crate) use guarded_region::{GuardedRegion, select_guard_size};
pub(crate) use pool::is_host_failure;
pub(crate) use resources::record_failed_allocation;
pub use step_runner::StepRunner;
pub use system::INITIALIZATION_TIMEOUT;
pub(crate) use system::read_monotonic_time;
#[cfg(feature = "modules")]
pub(crate) use {
    controller_runner::execute_in_sequence,
    fork_requests::request_compilation,
    resources::limit_allocation,
    system::{detach_from_parent, lock_mutex, set_timeouts},
};
