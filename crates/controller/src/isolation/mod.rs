//! Executes a controller's code in *step processes*, so that a crash, a hang or a leak ends only such a process.
//!
//! A [`zygote`] is forked once, runs a few steps so that lazy tables exist, and then forks each step process. A caller
//! copies a batch into [shared memory](exchange) and sleeps until the process has executed it, so both need only one
//! core. A step that outlasts its time slice keeps its process, which is stopped, and a spare executes the rest of the
//! batch. `journal/failing-steps.md` has the alternatives and the measurements. Times are in nanoseconds.

#![expect(unsafe_code, reason = "processes, signals and shared memory are system interfaces")]

mod calls;
mod child;
mod exchange;
mod process;
mod runner;
mod zygote;

use std::sync::atomic::AtomicBool;
use std::sync::{Mutex, MutexGuard, PoisonError};

pub(crate) use calls::Function;
pub use runner::StepRunner;
pub(crate) use zygote::detach_from_parent;

/// The processor time that code may take which runs once per process, such as the computation of a table on first use.
const INITIALIZATION_TIMEOUT: i64 = 5_000_000_000;

/// The processes of one [`Program`](crate::Program), but those of a [`StepRunner`].
#[derive(Default)]
pub(crate) struct Isolation {
    zygote: Mutex<Option<zygote::Zygote>>,
    /// For blocking calls. A caller takes one out, so there are as many as have been used at once.
    pools: Mutex<Vec<runner::SharedPool>>,
    results: Mutex<calls::ResultCache>,
    /// A blocking step has timed out, so later ones get no allowance for initialization.
    has_hung: AtomicBool,
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn read_monotonic_time() -> i64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}
