//! Sets of replica indexes.

use crate::{DecodeError, REPLICA_COUNT, Reader};
use std::fmt;

/// Bit `i` represents replica `i` of a loop.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct ReplicaSet(u8);

impl ReplicaSet {
    pub const EMPTY: Self = Self(0);
    pub const ALL: Self = Self((1 << REPLICA_COUNT) - 1);

    /// Ignores bits above the last replica.
    #[inline]
    pub fn from_bits(bits: u8) -> Self {
        Self(bits & Self::ALL.0)
    }

    #[inline]
    pub fn from_replica(replica: usize) -> Self {
        Self::EMPTY.add_replica(replica)
    }

    #[inline]
    pub fn from_predicate(is_member: impl Fn(usize) -> bool) -> Self {
        Self((0..REPLICA_COUNT).map(|replica| u8::from(is_member(replica)) << replica).sum())
    }

    #[inline]
    pub fn to_bits(self) -> u8 {
        self.0
    }

    #[inline]
    pub fn contains(self, replica: usize) -> bool {
        self.0 >> replica & 1 == 1
    }

    #[must_use]
    #[inline]
    pub fn add_replica(self, replica: usize) -> Self {
        Self(self.0 | 1 << replica)
    }

    #[must_use]
    #[inline]
    pub fn add_replicas(self, others: Self) -> Self {
        Self(self.0 | others.0)
    }

    #[inline]
    #[must_use]
    pub fn remove_replica(self, replica: usize) -> Self {
        Self(self.0 & !(1 << replica))
    }

    #[must_use]
    #[inline]
    pub fn remove_replicas(self, others: Self) -> Self {
        Self(self.0 & !others.0)
    }

    #[inline]
    pub fn len(self) -> usize {
        // The size of set `i` is digit `i` from the right. Baseline x86-64 has no instruction for `count_ones`.
        (0x4332_3221_3221_2110_u64 >> (4 * self.0) & 0xf) as usize
    }

    /// True for at least [`QUORUM_SIZE`](crate::QUORUM_SIZE) replicas, which leaves at most one absent.
    #[inline]
    pub fn has_quorum(self) -> bool {
        let absent = Self::ALL.0 ^ self.0;
        absent & absent.wrapping_sub(1) == 0
    }

    #[inline]
    pub fn is_empty(self) -> bool {
        self == Self::EMPTY
    }

    #[inline]
    pub fn iter(self) -> impl Iterator<Item = usize> + Clone {
        (0..REPLICA_COUNT).filter(move |&replica| self.contains(replica))
    }

    #[inline]
    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        reader.read_index("replica_set", 1 << REPLICA_COUNT).map(|bits| Self(bits as u8))
    }
}

impl FromIterator<usize> for ReplicaSet {
    fn from_iter<I: IntoIterator<Item = usize>>(replicas: I) -> Self {
        replicas.into_iter().fold(Self::EMPTY, Self::add_replica)
    }
}

impl fmt::Debug for ReplicaSet {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}
