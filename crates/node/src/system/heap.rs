//! Huge pages for the heap. A node allocates and touches all its memory before it votes, and with 4 KiB pages those
//! page faults take most of the 50 periods in which a replica must rejoin. `journal/audit.md` has the measurements.

/// Address space only, until it is touched. A replica of about 1,000 reference loops fits.
const HEAP_RESERVE: usize = 256 << 20;
/// Larger allocations get a mapping of their own. The maximum that glibc accepts is twice this.
const MMAP_THRESHOLD: usize = 16 << 20;

/// Extends the main thread's heap and asks for transparent huge pages in the extension. If the kernel refuses, or on
/// another thread, the node only starts more slowly.
pub fn reserve_huge_page_heap() {
    // SAFETY: `mallopt` changes only the allocator's policy, and `sbrk(0)` only reads the program break.
    let start = unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, MMAP_THRESHOLD as i32);
        libc::mallopt(libc::M_TOP_PAD, HEAP_RESERVE as i32);
        libc::sbrk(0)
    };
    drop(std::hint::black_box(Vec::<u8>::with_capacity(MMAP_THRESHOLD / 2)));
    let start = start.map_addr(|address| address.next_multiple_of(rustix::param::page_size()));
    // SAFETY: `sbrk(0)` only reads the program break, and this advice changes no memory's content or protection.
    unsafe {
        libc::madvise(start, libc::sbrk(0).addr().saturating_sub(start.addr()), libc::MADV_HUGEPAGE);
    }
}
