//! Sets of the loops and of the slots of one shard, as bit masks.

use crate::SHARD_SIZE_MAX;
use std::array::from_fn;
use std::ops::{BitAnd, BitAndAssign, BitOr, BitOrAssign, Sub, SubAssign};

const WORD_SIZE: usize = u64::BITS as usize;
const LOOP_WORD_COUNT: usize = SHARD_SIZE_MAX / WORD_SIZE;

/// A set of loop indexes, which count from the shard's first loop.
pub type LoopSet = BitSet<LOOP_WORD_COUNT>;
/// Each loop alternates between two slots: those numbered by its index, and by its index plus [`SHARD_SIZE_MAX`].
pub type SlotSet = BitSet<{ 2 * LOOP_WORD_COUNT }>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BitSet<const WORD_COUNT: usize>([u64; WORD_COUNT]);

impl<const WORD_COUNT: usize> BitSet<WORD_COUNT> {
    pub const EMPTY: Self = Self([0; _]);
    /// Contains every index, also those beyond the last loop of a shard.
    pub const ALL: Self = Self([u64::MAX; _]);

    #[inline(always)]
    pub fn add_member(&mut self, index: usize) {
        self.0[index / WORD_SIZE % WORD_COUNT] |= 1 << (index % WORD_SIZE);
    }

    #[inline(always)]
    pub fn set_member(&mut self, index: usize, is_member: bool) {
        let (word, shift) = (&mut self.0[index / WORD_SIZE % WORD_COUNT], index % WORD_SIZE);
        *word = *word & !(1 << shift) | u64::from(is_member) << shift;
    }

    #[inline(always)]
    pub fn contains(&self, index: usize) -> bool {
        self.0[index / WORD_SIZE % WORD_COUNT] >> (index % WORD_SIZE) & 1 == 1
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.0.iter().fold(0, |bits, word| bits | word) == 0
    }

    #[inline]
    pub fn count_members(&self) -> usize {
        if self.is_empty() { 0 } else { self.0.iter().map(|word| word.count_ones() as usize).sum() }
    }

    /// Returns a mask whose bit `i` is set if `first_index + i` is a member.
    #[inline]
    pub fn get_mask(&self, first_index: usize) -> u64 {
        let [low, high] =
            [0, 1].map(|offset| self.0.get(first_index / WORD_SIZE + offset).map_or(0, |&word| u128::from(word)));
        ((high << WORD_SIZE | low) >> (first_index % WORD_SIZE)) as u64
    }

    /// The inverse of [`Self::get_mask`]. The members must be below the capacity.
    #[inline]
    pub fn from_mask(first_index: usize, mask: u64) -> Self {
        let (mut set, bits) = (Self::EMPTY, u128::from(mask) << (first_index % WORD_SIZE));
        set.0[(first_index / WORD_SIZE + 1) % WORD_COUNT] = (bits >> WORD_SIZE) as u64;
        set.0[first_index / WORD_SIZE % WORD_COUNT] |= bits as u64;
        set
    }

    /// Returns the empty set unless `condition` holds.
    #[inline(always)]
    pub fn keep_if(self, condition: bool) -> Self {
        if condition { self } else { Self::EMPTY }
    }

    /// Returns the members that satisfy `predicate`, which is called for each in increasing order.
    #[inline(always)]
    pub fn select_members(mut self, mut predicate: impl FnMut(usize) -> bool) -> Self {
        if self.is_empty() {
            return self;
        }
        for (word_index, word) in self.0.iter_mut().enumerate() {
            let mut remaining = *word;
            while remaining != 0 {
                let shift = remaining.trailing_zeros() as usize;
                *word ^= u64::from(!predicate(word_index * WORD_SIZE + shift)) << shift;
                remaining &= remaining - 1;
            }
        }
        self
    }

    /// Returns the members from `first_index` on, and then those below it.
    pub fn rotate_members(self, first_index: usize) -> impl Iterator<Item = usize> {
        let later = self.into_iter().filter(move |&index| index >= first_index);
        later.chain(self.into_iter().take_while(move |&index| index < first_index))
    }
}

impl LoopSet {
    /// Returns both slots of each loop.
    #[inline(always)]
    pub fn to_slots(self) -> SlotSet {
        BitSet(from_fn(|index| self.0[index % LOOP_WORD_COUNT]))
    }
}

impl SlotSet {
    #[inline(always)]
    pub fn to_loops(self) -> LoopSet {
        BitSet(from_fn(|index| self.0[index] | self.0[index + LOOP_WORD_COUNT]))
    }
}

macro_rules! implement_operator {
    ($operator:ident::$method:ident, $assignment:ident::$assign:ident, $combine:expr) => {
        impl<const WORD_COUNT: usize> $operator for BitSet<WORD_COUNT> {
            type Output = Self;

            #[inline(always)]
            fn $method(mut self, other: Self) -> Self {
                self.$assign(other);
                self
            }
        }

        impl<const WORD_COUNT: usize> $assignment for BitSet<WORD_COUNT> {
            #[inline(always)]
            fn $assign(&mut self, other: Self) {
                for index in 0..WORD_COUNT {
                    self.0[index] = $combine(self.0[index], other.0[index]);
                }
            }
        }
    };
}

implement_operator!(BitAnd::bitand, BitAndAssign::bitand_assign, u64::bitand);
implement_operator!(BitOr::bitor, BitOrAssign::bitor_assign, u64::bitor);
implement_operator!(Sub::sub, SubAssign::sub_assign, |left: u64, right: u64| left & !right);

impl<const WORD_COUNT: usize> Default for BitSet<WORD_COUNT> {
    fn default() -> Self {
        Self::EMPTY
    }
}

impl<const WORD_COUNT: usize> FromIterator<usize> for BitSet<WORD_COUNT> {
    fn from_iter<I: IntoIterator<Item = usize>>(indexes: I) -> Self {
        let mut set = Self::EMPTY;
        indexes.into_iter().for_each(|index| set.add_member(index));
        set
    }
}

/// The members of a [`BitSet`], in increasing order.
#[derive(Clone)]
pub struct Members<const WORD_COUNT: usize> {
    set: BitSet<WORD_COUNT>,
    word_index: usize,
    /// What remains of that word.
    word: u64,
}

impl<const WORD_COUNT: usize> IntoIterator for BitSet<WORD_COUNT> {
    type Item = usize;
    type IntoIter = Members<WORD_COUNT>;

    #[inline(always)]
    fn into_iter(self) -> Self::IntoIter {
        // Most sets of a visit are empty, and testing all words at once is cheaper than a search.
        Members { set: self, word_index: if self.is_empty() { WORD_COUNT } else { 0 }, word: self.0[0] }
    }
}

impl<const WORD_COUNT: usize> Iterator for Members<WORD_COUNT> {
    type Item = usize;

    #[inline(always)]
    fn next(&mut self) -> Option<usize> {
        while self.word == 0 {
            self.word_index += 1;
            self.word = *self.set.0.get(self.word_index)?;
        }
        let shift = self.word.trailing_zeros() as usize;
        self.word &= self.word - 1;
        Some(self.word_index * WORD_SIZE + shift)
    }
}
