//! The sensitivity matrix after a sequence of symmetric pivots (the sweep operator).

use std::array;

use arrayvec::ArrayVec;

use super::problem::HORIZON;

/// Constraint `k` limits move `k`, and constraint `HORIZON + k` limits input `k`.
pub(super) const CONSTRAINT_COUNT: usize = 2 * HORIZON;
/// Bounds the work of one solve. No problem in the randomised test needs more than half as many.
pub(super) const PIVOT_COUNT_MAX: usize = 32;

pub(super) type Column = [f64; CONSTRAINT_COUNT];

/// Column `j` of an inactive constraint says how fast each inactive quantity and each active multiplier falls as
/// multiplier `j` rises, while the active constraints keep holding.
///
/// Each pivot is a rank-1 update. The solver reads one column per pivot, so it is cheaper to record the updates and
/// apply them to that column than to rewrite the matrix.
pub(super) struct Tableau<'a> {
    initial_columns: &'a [Column; CONSTRAINT_COUNT],
    initial_active_mask: u32,
    updates: &'a mut Updates,
    active_mask: u32,
}

/// Storage for a tableau's pivots. The caller owns it, so that moving a tableau does not copy it.
pub(super) type Updates = ArrayVec<Update, PIVOT_COUNT_MAX>;

/// Subtracts `weight * vector * vector'`.
pub(super) struct Update {
    vector: Column,
    weight: f64,
}

impl<'a> Tableau<'a> {
    /// In `initial_columns`, the first `active_count` constraints are active. `updates` must be empty.
    pub fn new(initial_columns: &'a [Column; CONSTRAINT_COUNT], active_count: usize, updates: &'a mut Updates) -> Self {
        let active_mask = (1 << active_count) - 1;
        Self { initial_columns, initial_active_mask: active_mask, updates, active_mask }
    }

    pub fn get_pivot_count(&self) -> usize {
        self.updates.len()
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
        let mut column = self.initial_columns[index];
        for Update { vector, weight } in self.updates.iter() {
            let factor = weight * vector[index];
            column = array::from_fn(|row| column[row] - factor * vector[row]);
        }
        // The rank-1 form of a pivot leaves its diagonal entry 2 too high; releasing the constraint undoes that.
        if (self.active_mask ^ self.initial_active_mask) & (1 << index) != 0 {
            column[index] += if self.is_active(index) { -2.0 } else { 2.0 };
        }
        column
    }

    /// Activates or releases constraint `index`, whose current column is `column`.
    pub fn apply_pivot(&mut self, index: usize, mut column: Column) {
        let weight = 1.0 / column[index];
        column[index] += if self.is_active(index) { 1.0 } else { -1.0 };
        self.updates.push(Update { vector: column, weight });
        self.active_mask ^= 1 << index;
    }
}
