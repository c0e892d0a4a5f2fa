//! A set of the loops of one shard, as a bit mask.

use crate::SHARD_SIZE_MAX;
use std::ops::BitOrAssign;

const WORD_SIZE: usize = u64::BITS as usize;
const WORD_COUNT: usize = SHARD_SIZE_MAX.div_ceil(WORD_SIZE);

/// Words rather than one wide integer, so that changing one member takes no wide shift.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct LoopSet([u64; WORD_COUNT]);

impl LoopSet {
    pub const EMPTY: Self = Self([0; _]);
    /// Contains every index, also those beyond the last loop of a shard.
    pub const ALL: Self = Self([u64::MAX; _]);

    #[inline]
    pub fn add_member(&mut self, index: usize) {
        self.0[index / WORD_SIZE % WORD_COUNT] |= 1 << (index % WORD_SIZE);
    }

    #[inline]
    pub fn set_member(&mut self, index: usize, is_member: bool) {
        let (word, shift) = (&mut self.0[index / WORD_SIZE % WORD_COUNT], index % WORD_SIZE);
        *word = *word & !(1 << shift) | u64::from(is_member) << shift;
    }

    #[inline]
    pub fn contains(self, index: usize) -> bool {
        self.0[index / WORD_SIZE % WORD_COUNT] >> (index % WORD_SIZE) & 1 == 1
    }

    #[inline]
    pub fn is_empty(self) -> bool {
        self == Self::EMPTY
    }

    #[inline]
    pub fn get_member_count(self) -> u32 {
        self.0.iter().map(|word| word.count_ones()).sum()
    }

    #[inline]
    pub fn filter_by_membership(self, other: Self, is_member: bool) -> Self {
        Self(std::array::from_fn(|index| self.0[index] & if is_member { other.0[index] } else { !other.0[index] }))
    }
}

impl BitOrAssign for LoopSet {
    #[inline]
    fn bitor_assign(&mut self, other: Self) {
        self.0.iter_mut().zip(other.0).for_each(|(word, other_word)| *word |= other_word);
    }
}

impl Iterator for LoopSet {
    type Item = usize;

    #[inline]
    fn next(&mut self) -> Option<usize> {
        let (word_index, word) = self.0.iter_mut().enumerate().find(|(_, word)| **word != 0)?;
        let bit_index = word.trailing_zeros() as usize;
        *word &= *word - 1;
        Some(word_index * WORD_SIZE + bit_index)
    }
}
