//! Bounds the drained entries that wait in memory while the recorder waits for the disk.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Drains that may wait whatever their size, which is about 5 seconds. With more, the disk is too slow.
const SLOW_DRAIN_COUNT: usize = 512;
/// About a minute.
const DRAIN_COUNT_MAX: usize = 6144;
/// The rest is for triggers and for reports of lost blocks, which thus precede any later request.
pub const QUEUE_CAPACITY: usize = 8192;

#[derive(Default)]
pub struct Backlog {
    drain_count: AtomicUsize,
    size: AtomicUsize,
}

impl Backlog {
    pub fn add_drain(&self, size: usize) {
        self.drain_count.fetch_add(1, Relaxed);
        self.size.fetch_add(size, Relaxed);
    }

    pub fn remove_drain(&self, size: usize) {
        self.drain_count.fetch_sub(1, Relaxed);
        self.size.fetch_sub(size, Relaxed);
    }

    pub fn is_disk_slow(&self) -> bool {
        self.drain_count.load(Relaxed) >= SLOW_DRAIN_COUNT
    }

    /// True if further blocks must be dropped.
    pub fn is_full(&self, memory_mib: usize) -> bool {
        self.is_disk_slow() && self.size.load(Relaxed) >= memory_mib << 20
            || self.drain_count.load(Relaxed) >= DRAIN_COUNT_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drains_wait_for_5_to_60_seconds_as_the_memory_allows() {
        for (size, expected_count) in [(1 << 20, 512), (1 << 15, 2048), (100, 6144)] {
            let backlog = Backlog::default();
            for _ in 0..expected_count {
                assert!(!backlog.is_full(64));
                backlog.add_drain(size);
            }
            assert!(backlog.is_full(64) && backlog.is_disk_slow());
            backlog.remove_drain(size);
            assert!(!backlog.is_full(64));
        }
    }
}
