//! Stops a thread at whatever instruction it has reached, as a hypervisor does. It needs no privilege.

use crate::read_system_clock;
use quorumloop_wire::Time;
use std::cell::Cell;
use std::ops::Range;
use std::{io, mem, ptr};

thread_local! {
    /// Constant initialization and no destructor make it safe to read in a signal handler.
    static STALL_END: Cell<Time> = const { Cell::new(0) };
}

extern "C" fn spin_until_stall_end(_: libc::c_int) {
    while read_system_clock().monotonic < STALL_END.get() {}
}

/// A timer that signals the thread which created it.
pub struct StallTimer(libc::timer_t);

impl StallTimer {
    pub fn new() -> io::Result<Self> {
        let mut timer = ptr::null_mut();
        // SAFETY: zero is valid for all fields of both structures, the pointers outlive the calls, and the handler only
        // reads clocks and a thread-local integer.
        let has_failed = unsafe {
            let (mut action, mut event): (libc::sigaction, libc::sigevent) = mem::zeroed();
            action.sa_sigaction = spin_until_stall_end as *const () as usize;
            action.sa_flags = libc::SA_RESTART;
            (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_THREAD_ID, libc::SIGRTMAX());
            event.sigev_notify_thread_id = libc::gettid();
            libc::sigaction(event.sigev_signo, &action, ptr::null_mut()) != 0
                || libc::timer_create(libc::CLOCK_BOOTTIME, &mut event, &mut timer) != 0
        };
        if has_failed { Err(io::Error::last_os_error()) } else { Ok(Self(timer)) }
    }

    /// Replaces the pending stall with one for `interval` of the monotonic clock.
    pub fn schedule_stall(&self, interval: Range<Time>) {
        STALL_END.set(interval.end);
        let [it_interval, it_value] = [0, interval.start]
            .map(|time| libc::timespec { tv_sec: time / 1_000_000_000, tv_nsec: time % 1_000_000_000 });
        let setting = libc::itimerspec { it_interval, it_value };
        // SAFETY: the timer exists, and `setting` outlives the call.
        unsafe { libc::timer_settime(self.0, libc::TIMER_ABSTIME, &setting, ptr::null_mut()) };
    }
}

impl Drop for StallTimer {
    fn drop(&mut self) {
        // SAFETY: the timer exists, and is not used again.
        unsafe { libc::timer_delete(self.0) };
    }
}
