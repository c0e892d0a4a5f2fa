//! Sets of the loops of one block.

pub type Mask = u64;
pub const BLOCK_SIZE: usize = Mask::BITS as usize;
pub type Column<T> = [T; BLOCK_SIZE];

#[inline]
pub fn iterate_loops(mut mask: Mask) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = (mask != 0).then_some(mask.trailing_zeros() as usize % BLOCK_SIZE)?;
        mask &= mask - 1;
        Some(index)
    })
}

#[inline]
pub fn filter_loops(mask: Mask, mut predicate: impl FnMut(usize) -> bool) -> Mask {
    iterate_loops(mask).fold(0, |selected, index| selected | Mask::from(predicate(index)) << index)
}

#[inline]
pub fn has_loop(mask: Mask, index: usize) -> bool {
    mask >> index & 1 == 1
}

pub fn select_if(condition: bool) -> Mask {
    if condition { Mask::MAX } else { 0 }
}

pub fn unite_masks(masks: &[Mask]) -> Mask {
    masks.iter().fold(0, |union, mask| union | mask)
}

/// The loops of a round that has heard all 3 peers, or 2 of them and is in `timed_out`.
pub fn find_complete_rounds([first, second, third]: [Mask; 3], timed_out: Mask) -> Mask {
    first & second & third | (first & second | first & third | second & third) & timed_out
}
