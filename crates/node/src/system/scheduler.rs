//! Real-time scheduling.

use std::io;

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

/// True if the calling thread has a real-time policy, which it may have inherited.
pub fn has_real_time_policy() -> bool {
    // SAFETY: the call takes no pointer, and 0 names the calling thread.
    let policy = unsafe { libc::sched_getscheduler(0) };
    matches!(policy & !libc::SCHED_RESET_ON_FORK, libc::SCHED_FIFO | libc::SCHED_RR)
}
