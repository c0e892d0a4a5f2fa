//! Real-time scheduling.

use std::io;

/// Moves the calling thread to `SCHED_FIFO`. Requires `CAP_SYS_NICE` or an `RLIMIT_RTPRIO`.
pub fn set_fifo_policy(priority: i32) -> io::Result<()> {
    let parameters = libc::sched_param { sched_priority: priority };
    // SAFETY: `parameters` outlives the call, and 0 names the calling thread.
    let result = unsafe { libc::sched_setscheduler(0, libc::SCHED_FIFO, &parameters) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
