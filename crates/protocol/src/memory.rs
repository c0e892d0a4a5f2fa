//! Allocation at start, so that running causes no page fault.

use crate::SHARD_SIZE_MAX;
use std::ops::{Index, IndexMut};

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

/// One item per member of a [`SlotSet`](crate::SlotSet).
#[derive(educe::Educe)]
#[educe(Clone)]
pub(crate) struct Column<T>([Box<[T]>; 2]);

impl<T: Clone + Default> Column<T> {
    pub fn new(loop_count: usize) -> Self {
        Self([0, 1].map(|_| vec![T::default(); loop_count].into()))
    }
}

impl<T> Index<usize> for Column<T> {
    type Output = T;

    #[inline(always)]
    fn index(&self, slot: usize) -> &T {
        &self.0[slot / SHARD_SIZE_MAX % 2][slot % SHARD_SIZE_MAX]
    }
}

impl<T> IndexMut<usize> for Column<T> {
    #[inline(always)]
    fn index_mut(&mut self, slot: usize) -> &mut T {
        &mut self.0[slot / SHARD_SIZE_MAX % 2][slot % SHARD_SIZE_MAX]
    }
}
