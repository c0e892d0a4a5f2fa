//! Keeps a node's pages in memory, so that no worker waits for the disk or for swap.

use rustix::mm::{MapFlags, MlockAllFlags, ProtFlags, mlockall, mmap_anonymous, munlockall, munmap};
use rustix::process::{Resource, getrlimit};
use std::ffi::{c_int, c_void};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

static IS_LOCKED: AtomicBool = AtomicBool::new(false);

const LOCK_ON_FAULT: MlockAllFlags = MlockAllFlags::CURRENT.union(MlockAllFlags::FUTURE).union(MlockAllFlags::ONFAULT);

/// Locks every page from its first use on. See also [`load_locked_program`].
///
/// Under a finite `RLIMIT_MEMLOCK` an allocation would fail at the limit, so nothing is locked then.
pub fn lock_memory() -> io::Result<()> {
    if let Some(limit) = getrlimit(Resource::Memlock).current
        && !can_lock_size(limit.saturating_add(rustix::param::page_size() as u64))
    {
        return Err(io::Error::other(format!("RLIMIT_MEMLOCK is {limit} bytes, expected unlimited")));
    }
    mlockall(LOCK_ON_FAULT)?;
    IS_LOCKED.store(true, Relaxed);
    Ok(())
}

/// Reads in the code and data of the program and its libraries if the memory is locked, so that a rare branch never waits for
/// the disk. That takes several milliseconds, so a node starts its workers first.
pub(crate) fn load_locked_program() {
    unsafe extern "C" fn load_object(object: *mut libc::dl_phdr_info, _: usize, _: *mut c_void) -> c_int {
        // SAFETY: the loader passes a valid description, and keeps the object mapped during the call. Locking changes no contents.
        unsafe {
            let headers = std::slice::from_raw_parts((*object).dlpi_phdr, (*object).dlpi_phnum.into());
            for segment in headers.iter().filter(|header| header.p_type == libc::PT_LOAD) {
                let address = ((*object).dlpi_addr as usize).wrapping_add(segment.p_vaddr as usize);
                // After a failure, each page is still locked at its first use.
                libc::mlock(std::ptr::without_provenance(address), segment.p_memsz as usize);
            }
        }
        0
    }
    if IS_LOCKED.load(Relaxed) {
        // SAFETY: `load_object` ignores the pointer.
        unsafe { libc::dl_iterate_phdr(Some(load_object), std::ptr::null_mut()) };
    }
}

/// Afterwards it locks again the pages that are still resident, and every later one.
pub(super) fn call_with_unlocked_memory(call: impl FnOnce()) {
    let was_locked = IS_LOCKED.load(Relaxed) && munlockall().is_ok();
    call();
    if was_locked && let Err(error) = mlockall(LOCK_ON_FAULT) {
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
