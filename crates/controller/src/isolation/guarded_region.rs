//! Memory that a step writes to, between two inaccessible regions.

use std::io;
use std::ptr::{NonNull, null_mut};

use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap_anonymous, mprotect, munmap};
use rustix::process::{Resource, getrlimit};

/// No 32-bit index into an array of `double` reaches past a guard of this size. It takes only address space.
const WIDE_GUARD_SIZE: usize = 32 << 30;

/// Returns [`WIDE_GUARD_SIZE`], or `size_min` under `RLIMIT_AS`, where wide guards would take the address space of the step's heap.
pub fn select_guard_size(size_min: usize) -> usize {
    if getrlimit(Resource::As).current.is_none() { WIDE_GUARD_SIZE } else { size_min }
}

pub struct GuardedRegion {
    /// Of the accessible bytes, which are zeroed at first.
    pub start: NonNull<u8>,
    size: usize,
    guard_size: usize,
}

impl GuardedRegion {
    /// `size` and `guard_size` must be multiples of the page size.
    pub fn new(size: usize, guard_size: usize) -> io::Result<Self> {
        let flags = MapFlags::PRIVATE | MapFlags::NORESERVE;
        // SAFETY: the kernel chooses the address, and the range that becomes accessible is within the new mapping.
        unsafe {
            let start = mmap_anonymous(null_mut(), size + 2 * guard_size, ProtFlags::empty(), flags)?.add(guard_size);
            let region = Self { start: NonNull::new(start.cast()).expect("it follows a guard"), size, guard_size };
            mprotect(start, size, MprotectFlags::READ | MprotectFlags::WRITE)?;
            Ok(region)
        }
    }
}

impl Drop for GuardedRegion {
    fn drop(&mut self) {
        // SAFETY: this is the whole mapping, and nothing borrows it any more.
        _ = unsafe { munmap(self.start.sub(self.guard_size).as_ptr().cast(), self.size + 2 * self.guard_size) };
    }
}
