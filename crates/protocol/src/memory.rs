//! Allocation at start, so that running causes no page fault and few cache misses.

/// Allocates a buffer and touches its pages, so that first use causes no page fault.
pub fn allocate_bytes(size: usize) -> Box<[u8]> {
    vec![u8::MAX; size].into()
}

/// As [`allocate_bytes`], for a buffer that is appended to.
pub fn allocate_vector(capacity: usize) -> Vec<u8> {
    let mut bytes = allocate_bytes(capacity).into_vec();
    bytes.clear();
    bytes
}

/// Reads a byte of each cache line of `bytes`, which brings them into the cache.
#[inline]
pub(crate) fn prefetch_bytes(bytes: &[u8]) {
    std::hint::black_box(bytes.iter().step_by(64).chain(bytes.last()).fold(0, |sum, byte| sum ^ byte));
}

/// Returns `item_count` items for each of `loop_count` loops, created item by item rather than loop by loop.
///
/// The loops of a shard use the same item in the same period. Allocators place consecutive requests side by side, so a
/// pass over the loops then reads consecutive memory, instead of one page per loop.
pub(crate) fn allocate_interleaved<T>(
    loop_count: usize,
    item_count: usize,
    create_item: impl Fn() -> T,
) -> Vec<Vec<T>> {
    let mut loops: Vec<_> = (0..loop_count).map(|_| Vec::with_capacity(item_count)).collect();
    for _ in 0..item_count {
        loops.iter_mut().for_each(|items| items.push(create_item()));
    }
    loops
}
