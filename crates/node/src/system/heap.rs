//! Tuning of the C library's allocator.

use super::memory_lock::call_with_unlocked_memory;

/// Gives the free pages of the heaps back to the kernel, which refuses locked ones. No worker may allocate meanwhile.
pub fn release_free_memory() {
    #[cfg(target_env = "gnu")]
    // SAFETY: the call takes no pointer and locks the allocator.
    call_with_unlocked_memory(|| _ = unsafe { libc::malloc_trim(0) });
}

/// Returns the free pages at the end of the calling thread's heap to the kernel, even locked ones. Call it before a short-lived
/// thread exits: its successors use any of glibc's arenas, so each arena would keep the peak of the largest request.
///
/// `malloc_trim` skips those pages. No arena is locked during the system call. Before Linux 5.18 it has no effect.
pub fn release_thread_heap() {
    /// Half of a heap, so that the block comes from its end unless the other half is in use.
    const BLOCK_SIZE: usize = 32 << 20;
    let (mut block, page_size) = (Vec::<u8>::new(), rustix::param::page_size());
    if block.try_reserve_exact(BLOCK_SIZE + page_size).is_ok() {
        let start = block.as_mut_ptr().map_addr(|address| address.next_multiple_of(page_size));
        // SAFETY: the range is inside the capacity of `block`, whose contents are never read.
        unsafe { libc::madvise(start.cast(), BLOCK_SIZE, libc::MADV_DONTNEED_LOCKED) };
    }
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
