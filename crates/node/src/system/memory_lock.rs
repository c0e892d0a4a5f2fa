//! Keeps a node's pages in memory, so that no worker waits for the disk or for swap.

use rustix::mm::{MapFlags, MlockAllFlags, ProtFlags, mlockall, mmap_anonymous, munlockall, munmap};
use rustix::process::{Resource, getrlimit};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

static IS_LOCKED: AtomicBool = AtomicBool::new(false);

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
    mlockall(MlockAllFlags::FUTURE | MlockAllFlags::ONFAULT)?;
    IS_LOCKED.store(true, Relaxed);
    Ok(())
}

/// Afterwards it locks again the pages that are still resident, and every later one.
pub(super) fn call_with_unlocked_memory(call: impl FnOnce()) {
    let was_locked = IS_LOCKED.load(Relaxed) && munlockall().is_ok();
    call();
    if was_locked && let Err(error) = mlockall(MlockAllFlags::CURRENT | MlockAllFlags::FUTURE | MlockAllFlags::ONFAULT)
    {
        tracing::warn!("memory is no longer locked: {error}");
    }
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
