//! The sensitivity matrix after a sequence of symmetric pivots (the sweep operator).

use std::marker::PhantomData;

use super::HORIZON;

/// One constraint per move and one per input.
pub(super) const CONSTRAINT_COUNT: usize = 2 * HORIZON;
/// Bounds the work of one solve.
pub(super) const PIVOT_COUNT_MAX: usize = 64;

pub(super) type Column = [f64; CONSTRAINT_COUNT];

/// Column `j` of an inactive constraint says how fast each inactive quantity and each active multiplier falls as
/// multiplier `j` rises, while the active constraints keep holding.
pub(super) struct Tableau<'a> {
    columns: [Column; CONSTRAINT_COUNT],
    pivot_count: usize,
    active_mask: u32,
    lifetime: PhantomData<&'a ()>,
}

impl<'a> Tableau<'a> {
    pub fn new(sensitivities: &'a [Column; CONSTRAINT_COUNT]) -> Self {
        Self { columns: *sensitivities, pivot_count: 0, active_mask: 0, lifetime: PhantomData }
    }

    pub fn get_pivot_count(&self) -> usize {
        self.pivot_count
    }

    pub fn is_active(&self, index: usize) -> bool {
        self.active_mask & (1 << index) != 0
    }

    pub fn get_active_indexes(&self) -> impl Iterator<Item = usize> {
        let clear_lowest_bit = |&mask: &u32| Some(mask & mask.wrapping_sub(1));
        let masks = std::iter::successors(Some(self.active_mask), clear_lowest_bit);
        masks.take_while(|&mask| mask != 0).map(|mask| mask.trailing_zeros() as usize)
    }

    pub fn compute_column(&self, index: usize) -> Column {
        self.columns[index]
    }

    /// Activates or releases constraint `index`, whose current column is `column`.
    pub fn pivot(&mut self, index: usize, mut column: Column) {
        let reciprocal = 1.0 / column[index];
        let direction = if self.is_active(index) { 1.0 } else { -1.0 };
        column[index] += direction;
        for (target, factor) in self.columns.iter_mut().zip(column) {
            for (entry, update) in target.iter_mut().zip(column) {
                *entry -= factor * reciprocal * update;
            }
        }
        self.columns[index][index] += 2.0 * direction;
        self.active_mask ^= 1 << index;
        self.pivot_count += 1;
    }
}
