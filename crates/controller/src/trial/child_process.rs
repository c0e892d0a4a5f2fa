//! Runs code that may crash or never return in a copy of this process, and tells its failures from the host's.

#![expect(unsafe_code, reason = "this is a system-call boundary")]

use std::io::{self, PipeReader};
use std::os::fd::AsFd;
use std::ptr::{NonNull, null_mut};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous, munmap};
use rustix::process::{Pid, Signal, WaitOptions, getpid, kill_process, set_parent_process_death_signal, waitpid};

use crate::isolation::{INITIALIZATION_TIMEOUT, detach_from_parent, detect_exhaustion, set_timeouts};
use crate::panics::{catch_panic, silence_panics};

/// Restarting the timer after every quick item would take longer than the items. The timeout is this much longer.
const RESTART_INTERVAL: Duration = Duration::from_millis(10);
const POLL_INTERVAL: Timespec = Timespec { tv_sec: 0, tv_nsec: 10_000_000 };
/// An item has hung if the child sleeps at this many polls. A process that is stopped or waits for a core does not
/// sleep, and a pause of the whole host counts as one poll.
const SLEEPING_POLL_COUNT_MAX: usize = 2000;
const ATTEMPT_COUNT_MAX: usize = 4;

/// Returns the at most `item_count` items that an iterator yields before it ends, hangs, or crashes at the same item
/// in two attempts. Fails with `EAGAIN` if the host lets no attempt get that far.
///
/// Each attempt resumes at the last multiple of `resume_interval`, so a leak does not meet the host's limit at the same item
/// again. `create_items` gets the items before that multiple.
pub fn collect_items<I: Iterator<Item = u64>>(
    item_count: usize,
    resume_interval: usize,
    create_items: impl Fn(&[u64]) -> I,
) -> io::Result<Vec<u64>> {
    let (mut items, mut crash_indexes, mut attempt_count) = (Vec::new(), Vec::new(), 0);
    while attempt_count < ATTEMPT_COUNT_MAX {
        let first_index = items.len();
        let (new_items, signal) = run_attempt(item_count - first_index, create_items(&items))?;
        items.extend(new_items);
        if items.len() == item_count || signal == Some(libc::SIGPROF) {
            return Ok(items);
        }
        if signal != Some(libc::SIGKILL) {
            if crash_indexes.contains(&items.len()) {
                return Ok(items);
            }
            crash_indexes.push(items.len());
        }
        items.truncate(items.len() - items.len() % resume_interval);
        attempt_count += usize::from(items.len() == first_index);
    }
    Err(rustix::io::Errno::AGAIN.into())
}

/// Memory that a child shares with its parent: the number of items, and then the items.
struct SharedWords(NonNull<[AtomicU64]>);

impl SharedWords {
    fn new(word_count: usize) -> io::Result<Self> {
        let (size, protection) = (word_count * size_of::<AtomicU64>(), ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: a new anonymous mapping overlaps nothing.
        let address = unsafe { mmap_anonymous(null_mut(), size, protection, MapFlags::SHARED) }?;
        Ok(Self(NonNull::slice_from_raw_parts(NonNull::new(address.cast()).expect("it is not at 0"), word_count)))
    }

    fn split_words(&self) -> (&AtomicU64, &[AtomicU64]) {
        // SAFETY: the mapping is aligned, zeroed and alive for as long as `self`.
        unsafe { self.0.as_ref() }.split_first().expect("word_count includes the number of items")
    }
}

impl Drop for SharedWords {
    fn drop(&mut self) {
        // SAFETY: nothing borrows the mapping any more.
        _ = unsafe { munmap(self.0.as_ptr().cast(), self.0.len() * size_of::<AtomicU64>()) };
    }
}

/// Also returns the signal that ended the child, which is `SIGPROF` for any hang.
fn run_attempt(item_count: usize, items: impl Iterator<Item = u64>) -> io::Result<(Vec<u64>, Option<i32>)> {
    let (words, (exit_reader, exit_writer)) = (SharedWords::new(1 + item_count)?, io::pipe()?);
    // SAFETY: the child never returns to the caller. The C library keeps its allocator usable there, and a lock that
    // another thread held can only block the child until its timeout.
    let child = match unsafe { libc::fork() } {
        -1 => return Err(io::Error::last_os_error()),
        0 => {
            detach_from_parent(0, Some(exit_writer.as_fd()));
            run_child(items, &words)
        }
        pid => Pid::from_raw(pid).expect("the id is positive"),
    };
    drop(exit_writer);
    let (count, items) = words.split_words();
    let signal = wait_for_exit(child, &exit_reader, count);
    Ok((items.iter().take(count.load(SeqCst) as usize).map(|item| item.load(SeqCst)).collect(), signal))
}

fn wait_for_exit(child: Pid, exit_reader: &PipeReader, item_count: &AtomicU64) -> Option<i32> {
    let (mut last_item_count, mut sleeping_poll_count) = (0, 0);
    let reap_child = || retry_on_intr(|| waitpid(Some(child), WaitOptions::empty())).ok()??.1.terminating_signal();
    while poll(&mut [PollFd::new(exit_reader, PollFlags::IN)], Some(&POLL_INTERVAL)) != Ok(1) {
        if std::mem::replace(&mut last_item_count, item_count.load(SeqCst)) != last_item_count {
            sleeping_poll_count = 0;
        }
        match read_process_state(child) {
            // A process that another thread has forked may keep the pipe open.
            Some('Z') => break,
            Some('S') | None => sleeping_poll_count += 1,
            Some(_) => {}
        }
        if sleeping_poll_count == SLEEPING_POLL_COUNT_MAX {
            _ = kill_process(child, Signal::KILL);
            reap_child();
            return Some(libc::SIGPROF);
        }
    }
    reap_child()
}

fn read_process_state(pid: Pid) -> Option<char> {
    let status = std::fs::read_to_string(format!("/proc/{}/stat", pid.as_raw_pid())).ok()?;
    status.rsplit_once(") ")?.1.chars().next()
}

#[expect(clippy::disallowed_methods, reason = "the clock only schedules the timer")]
fn run_child(mut items: impl Iterator<Item = u64>, words: &SharedWords) -> ! {
    _ = set_parent_process_death_signal(Some(Signal::KILL));
    let processor_time = Duration::from_nanos(INITIALIZATION_TIMEOUT as u64) + RESTART_INTERVAL;
    set_timeouts(processor_time, Duration::ZERO);
    let run_items = || {
        let (mut restarted_at, (count, slots)) = (Instant::now(), words.split_words());
        for slot in slots {
            let Some(item) = detect_exhaustion(|| items.next()) else {
                // The parent treats this like the kernel's own reaction to exhausted memory.
                _ = kill_process(getpid(), Signal::KILL);
                break;
            };
            let Some(item) = item else { break };
            slot.store(item, SeqCst);
            count.fetch_add(1, SeqCst);
            if restarted_at.elapsed() >= RESTART_INTERVAL {
                restarted_at = Instant::now();
                set_timeouts(processor_time, Duration::ZERO);
            }
        }
    };
    _ = silence_panics(|| catch_panic(run_items));
    // SAFETY: `_exit` runs no destructor and flushes no buffer of the parent's.
    unsafe { libc::_exit(0) }
}
