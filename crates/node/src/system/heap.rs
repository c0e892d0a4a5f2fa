//! Tuning of the C library's allocator.

use super::memory_lock::call_with_unlocked_memory;

/// Gives the free pages of the heaps back to the kernel, which refuses locked ones. No worker may allocate meanwhile.
pub fn release_free_memory() {
    #[cfg(target_env = "gnu")]
    // SAFETY: the call takes no pointer and locks the allocator.
    call_with_unlocked_memory(|| _ = unsafe { libc::malloc_trim(0) });
}

/// Lets the threads of a starting node allocate in parallel. By default glibc extends a thread's heap page by page,
/// each time under a lock of the whole process; see `journal/startup.md`. This reserves addresses, not memory.
pub fn reserve_whole_heaps() {
    #[cfg(target_env = "gnu")]
    {
        /// The size of one heap of a thread.
        const HEAP_SIZE: libc::c_int = 64 << 20;
        // SAFETY: the call takes no pointer and locks the allocator. If it fails, the default stays.
        unsafe { libc::mallopt(libc::M_TOP_PAD, HEAP_SIZE) };
    }
}
