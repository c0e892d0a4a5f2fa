//! The locks, the clock and the signals that callers and forked processes both use.

use std::ffi::c_int;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::ptr::null_mut;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

/// The processor time that code may take which runs once per process, such as the computation of a table on first use.
pub const INITIALIZATION_TIMEOUT: i64 = 5_000_000_000;
pub const FAULT_SIGNALS: [(c_int, &str); 6] = [
    (libc::SIGSEGV, "SIGSEGV (invalid memory access or stack overflow)"),
    (libc::SIGBUS, "SIGBUS (invalid memory access)"),
    (libc::SIGILL, "SIGILL (invalid instruction)"),
    (libc::SIGTRAP, "SIGTRAP (trap instruction)"),
    (libc::SIGFPE, "SIGFPE (invalid integer division)"),
    (libc::SIGABRT, "SIGABRT (abort, a failed assertion or a failed allocation)"),
];

pub fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub fn read_monotonic_time() -> i64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}

/// Makes a forked process independent of its parent's signal handlers, and closes the descriptors from `first_closed`
/// on but `kept`, so that no lock or socket outlives its owner.
pub fn detach_from_parent(first_closed: i32, kept: Option<BorrowedFd>) {
    // SAFETY: these calls change only the child, which uses none of the closed descriptors and replaced handlers.
    unsafe {
        let mut signals = std::mem::zeroed();
        libc::sigemptyset(&mut signals);
        libc::sigprocmask(libc::SIG_SETMASK, &signals, null_mut());
        for signal in FAULT_SIGNALS.map(|(signal, _)| signal).into_iter().chain([libc::SIGPROF, libc::SIGALRM]) {
            libc::signal(signal, libc::SIG_DFL);
        }
        // A core dump would take many periods.
        libc::prctl(libc::PR_SET_DUMPABLE, 0);
        let kept = kept.map_or(first_closed - 1, |kept| kept.as_raw_fd());
        (first_closed..kept).for_each(|descriptor| _ = libc::close(descriptor));
        libc::syscall(libc::SYS_close_range, kept + 1, libc::c_uint::MAX, 0);
    }
}

/// Ends this process after either time; 0 means never. Code that blocks uses no processor time.
pub fn set_timeouts(processor_time: Duration, real_time: Duration) {
    for (timer, time) in [(libc::ITIMER_PROF, processor_time), (libc::ITIMER_REAL, real_time)] {
        let it_value = libc::timeval { tv_sec: time.as_secs() as libc::time_t, tv_usec: time.subsec_micros().into() };
        // SAFETY: the new value outlives the call, and the pointer for the old one may be null.
        unsafe { libc::setitimer(timer, &libc::itimerval { it_interval: it_value, it_value }, null_mut()) };
    }
}

/// Lets the process run only on a core that has nothing else to do.
pub fn set_idle_priority(pid: rustix::process::Pid) {
    let parameters = libc::sched_param { sched_priority: 0 };
    // SAFETY: `parameters` outlives the call.
    unsafe { libc::sched_setscheduler(pid.as_raw_pid(), libc::SCHED_IDLE, &parameters) };
}
