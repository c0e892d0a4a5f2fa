//! Keeps the exhaustion of memory, threads or descriptors from becoming the result of a step.
//!
//! A process that has leaked is retired between two batches. A step that meets a limit anyway counts as crashed,
//! whatever it has returned.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustix::process::{Resource, Rlimit, setrlimit};

/// A step process that keeps this much allocated is retired.
const ALLOCATION_SIZE_MAX: u64 = 512 << 20;
/// A batch that ends further above [`ALLOCATION_SIZE_MAX`] has no results. Allocations fail [`ALLOCATION_SIZE_MAX`] above
/// that, so each step of any other batch could allocate its full share, and a quick leak cannot exhaust the host's memory.
pub const ALLOCATION_MARGIN: u64 = 64 << 20;

fn open_statistics() -> Option<File> {
    File::open("/proc/self/statm").ok()
}

fn read_data_size(statistics: &File) -> Option<u64> {
    let mut text = [0; 160];
    let size = statistics.read_at(&mut text, 0).ok()?;
    let page_count: u64 = str::from_utf8(&text[..size]).ok()?.split(' ').nth(5)?.parse().ok()?;
    Some(page_count * rustix::param::page_size() as u64)
}

/// Makes allocations fail once this process has `size` bytes more than now. Returns what it has now, or `None` without `/proc`.
pub fn limit_allocation(size: u64) -> Option<u64> {
    let data_size = read_data_size(&open_statistics()?)?;
    // It fails only if the limit is already lower.
    _ = setrlimit(Resource::Data, Rlimit { current: Some(data_size + size), maximum: Some(data_size + size) });
    Some(data_size)
}

pub struct AllocationLimit {
    statistics: File,
    data_size_max: u64,
}

impl AllocationLimit {
    /// Limits what this process may allocate from now on. Returns `None` without `/proc`.
    pub fn apply_limit() -> Option<Self> {
        let data_size_max = limit_allocation(2 * ALLOCATION_SIZE_MAX + ALLOCATION_MARGIN)? + ALLOCATION_SIZE_MAX;
        let statistics = open_statistics()?;
        Some(Self { statistics, data_size_max })
    }

    /// Returns by how much the allocated size exceeds [`ALLOCATION_SIZE_MAX`].
    pub fn read_excess_size(&self) -> u64 {
        read_data_size(&self.statistics).map_or(0, |size| size.saturating_sub(self.data_size_max))
    }
}

static HAS_FAILED_ALLOCATION: AtomicBool = AtomicBool::new(false);

pub fn record_failed_allocation() {
    HAS_FAILED_ALLOCATION.store(true, Relaxed);
}

/// Returns `None` if `function` recorded a failed allocation, or the last call of the C library that failed within it
/// lacked a resource.
#[inline]
pub fn detect_exhaustion<T>(function: impl FnOnce() -> T) -> Option<T> {
    // SAFETY: the pointer to `errno` is valid for as long as this thread runs.
    let take_errno = || unsafe { libc::__errno_location().replace(0) };
    take_errno();
    HAS_FAILED_ALLOCATION.store(false, Relaxed);
    let result = function();
    let is_exhausted = match take_errno() {
        libc::ENOMEM | libc::EMFILE | libc::ENFILE => true,
        // A contended lock leaves this number too.
        libc::EAGAIN => std::thread::Builder::new().spawn(|| {}).map(|thread| thread.join()).is_err(),
        _ => false,
    };
    (!is_exhausted && !HAS_FAILED_ALLOCATION.load(Relaxed)).then_some(result)
}
