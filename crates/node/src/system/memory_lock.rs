//! Keeps a node's pages in memory, so that no worker waits for the disk or for swap.

use rustix::mm::{MapFlags, MlockAllFlags, ProtFlags, mlockall, mmap_anonymous, munmap};
use rustix::process::{Resource, getrlimit};
use std::io;

/// Locks the program's code and data, and every later page from its first use on. Call it before threads and heaps are
/// created, because it reads in whatever is mapped.
///
/// Under a finite `RLIMIT_MEMLOCK` an allocation would fail at the limit, so nothing is locked then.
pub fn lock_memory() -> io::Result<()> {
    if let Some(limit) = getrlimit(Resource::Memlock).current
        && !can_lock_size(limit.saturating_add(rustix::param::page_size() as u64))
    {
        return Err(io::Error::other(format!("RLIMIT_MEMLOCK is {limit} bytes, expected unlimited")));
    }
    mlockall(MlockAllFlags::CURRENT)?;
    Ok(mlockall(MlockAllFlags::FUTURE | MlockAllFlags::ONFAULT)?)
}

/// Asks the kernel, because `CAP_IPC_LOCK` lifts the limit only in the initial user namespace. Uses no memory.
fn can_lock_size(size: u64) -> bool {
    let (size, flags) = (usize::try_from(size).unwrap_or(usize::MAX), MapFlags::PRIVATE | MapFlags::LOCKED);
    // SAFETY: the kernel chooses the address, and the mapping is removed without being accessed.
    unsafe {
        mmap_anonymous(std::ptr::null_mut(), size, ProtFlags::empty(), flags).and_then(|start| munmap(start, size))
    }
    .is_ok()
}
