//! A set of the loops of one shard, as a bit mask.

/// Bit `i` represents loop `i` of a shard.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct LoopSet(pub u128);

impl LoopSet {
    pub const EMPTY: Self = Self(0);

    #[inline]
    pub fn set_member(&mut self, index: usize, is_member: bool) {
        self.0 = self.0 & !(1 << index) | u128::from(is_member) << index;
    }

    pub fn contains(self, index: usize) -> bool {
        self.0 >> index & 1 == 1
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn filter_by_membership(self, other: Self, is_member: bool) -> Self {
        Self(self.0 & if is_member { other.0 } else { !other.0 })
    }
}

impl Iterator for LoopSet {
    type Item = usize;

    #[inline]
    fn next(&mut self) -> Option<usize> {
        let index = (self.0 != 0).then(|| self.0.trailing_zeros() as usize);
        self.0 &= self.0.wrapping_sub(1);
        index
    }
}
