//! Runs code that may crash or never return in a copy of this process.

#![expect(unsafe_code, reason = "this is a system-call boundary")]

use std::io;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use crate::isolation::{detach_from_parent, set_timeouts};
use crate::panics::{catch_panic, silence_panics};

/// Per item, in seconds: the longest period, in processor time, and a limit for code that blocks. Neither depends on
/// the machine's load in practice.
const TIMEOUTS_S: [u64; 2] = [1, 20];
/// Restarting the timers after every quick item would take longer than the items. The timeouts are this much longer.
const RESTART_INTERVAL: Duration = Duration::from_millis(10);

/// Returns the last item that `items` yields before it ends, crashes or exceeds a timeout; 0 if there is none.
/// If no process can be created, it runs in this one.
pub fn compute_last_item(items: impl Iterator<Item = u64>) -> u64 {
    let (size, protection) = (size_of::<AtomicU64>(), libc::PROT_READ | libc::PROT_WRITE);
    // SAFETY: a new anonymous mapping overlaps nothing.
    let address = unsafe { libc::mmap(null_mut(), size, protection, libc::MAP_SHARED | libc::MAP_ANONYMOUS, -1, 0) };
    if address == libc::MAP_FAILED {
        return items.last().unwrap_or(0);
    }
    // SAFETY: the mapping is aligned, zeroed and alive until `munmap` below.
    let last_item = unsafe { AtomicU64::from_ptr(address.cast()) };
    // SAFETY: the child never returns to the caller. The C library keeps its allocator usable there, and a lock that
    // another thread held can only block the child until its timeout.
    let result = match unsafe { libc::fork() } {
        0 => run_child(items, last_item),
        -1 => items.last().unwrap_or(0),
        child => {
            // SAFETY: the status pointer may be null.
            while unsafe { libc::waitpid(child, null_mut(), 0) } == -1
                && io::Error::last_os_error().kind() == io::ErrorKind::Interrupted
            {}
            last_item.load(SeqCst)
        }
    };
    // SAFETY: `last_item` is not used again.
    unsafe { libc::munmap(address, size) };
    result
}

#[expect(clippy::disallowed_methods, reason = "the clock only schedules the timers")]
fn run_child(items: impl Iterator<Item = u64>, last_item: &AtomicU64) -> ! {
    detach_from_parent(0, None);
    let [processor_time, real_time] = TIMEOUTS_S.map(|time_s| Duration::from_secs(time_s) + RESTART_INTERVAL);
    set_timeouts(processor_time, real_time);
    let run_items = || {
        let mut restarted_at = Instant::now();
        for item in items {
            last_item.store(item, SeqCst);
            if restarted_at.elapsed() >= RESTART_INTERVAL {
                restarted_at = Instant::now();
                set_timeouts(processor_time, real_time);
            }
        }
    };
    _ = silence_panics(|| catch_panic(run_items));
    // SAFETY: `_exit` runs no destructor and flushes no buffer of the parent's.
    unsafe { libc::_exit(0) }
}
