//! Real-time scheduling and core affinity.

use rustix::thread::{CpuSet, gettid, sched_setaffinity};
use std::cell::Cell;
use std::io;
use std::time::{Duration, Instant};

/// The least work between two yields of [`yield_if_idle`], whose system calls take about a microsecond.
const YIELD_INTERVAL: Duration = Duration::from_micros(20);

/// A thread with this nice value has 87 times the default weight.
const NICE_VALUE_MIN: i32 = -20;

fn set_policy(policy: libc::c_int, priority: i32) -> io::Result<()> {
    let parameters = libc::sched_param { sched_priority: priority };
    // SAFETY: `parameters` outlives the call, and 0 names the calling thread.
    let result = unsafe { libc::sched_setscheduler(0, policy, &parameters) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Moves the calling thread to `SCHED_FIFO`. Requires `CAP_SYS_NICE` or an `RLIMIT_RTPRIO`.
pub fn set_fifo_policy(priority: i32) -> io::Result<()> {
    set_policy(libc::SCHED_FIFO, priority)
}

pub fn set_normal_policy() -> io::Result<()> {
    set_policy(libc::SCHED_OTHER, 0)
}

/// Gives the calling thread the highest weight of the normal policy, which the kernel does not throttle. Requires `CAP_SYS_NICE` or
/// an `RLIMIT_NICE`.
pub fn set_highest_weight() -> io::Result<()> {
    Ok(rustix::process::setpriority_process(Some(gettid()), NICE_VALUE_MIN)?)
}

/// From now on, the calling thread and those that it starts run only while no other thread needs the core. Undoing that
/// requires privileges.
pub fn set_idle_policy() -> io::Result<()> {
    set_policy(libc::SCHED_IDLE, 0)
}

fn get_policy() -> libc::c_int {
    // SAFETY: the call takes no pointer, and 0 names the calling thread.
    unsafe { libc::sched_getscheduler(0) & !libc::SCHED_RESET_ON_FORK }
}

/// Call often in long work. The kernel now and then runs a thread of the idle policy in place of a worker, and would not
/// end that before its next tick.
pub fn yield_if_idle() {
    thread_local!(static CHECKED_AT: Cell<Instant> = Instant::now().into());
    if CHECKED_AT.get().elapsed() < YIELD_INTERVAL {
        return;
    }
    if get_policy() == libc::SCHED_IDLE {
        std::thread::yield_now();
    }
    CHECKED_AT.set(Instant::now());
}

/// True if the calling thread has a real-time policy, which it may have inherited.
pub fn has_real_time_policy() -> bool {
    matches!(get_policy(), libc::SCHED_FIFO | libc::SCHED_RR)
}

/// Restricts the calling thread to `core`.
pub fn pin_thread(core: usize) -> io::Result<()> {
    let mut cores = CpuSet::new();
    if core < CpuSet::MAX_CPU {
        cores.set(core);
    }
    sched_setaffinity(None, &cores).map_err(|_| {
        io::Error::other(format!("cannot run on core {core}: it is absent, offline or outside this process's cpuset"))
    })
}

/// Checks that [`pin_thread`] accepts each of `cores`. The process's affinity would not tell, because it excludes
/// isolated cores.
pub fn check_cores(cores: &[usize]) -> io::Result<()> {
    let check_core =
        |&core| std::thread::Builder::new().spawn(move || pin_thread(core))?.join().expect("it cannot panic");
    cores.iter().try_for_each(check_core)
}
