//! Precomputed starting points for the solver.
//!
//! Far from the reference, the optimal plan begins with a ramp: its first moves are all at the same limit. For each
//! length of that ramp, the optimum is linear in the problem's data, so the solver can start there without a pivot.
//! Unlike a warm start from the previous period, this needs no replicated state and also helps after missed periods.

use std::array;

use super::model::{Cost, Vector, compute_dot_product, create_unit_vector, invert_matrix, multiply_matrix};
use super::problem::HORIZON;
use super::tableau::{CONSTRAINT_COUNT, Column, Tableau, Updates};
use crate::signal::Limits;

/// The tableau and the optimum when a number of initial moves are fixed and no other constraint is active.
#[derive(Clone)]
struct Ramp {
    columns: [Column; CONSTRAINT_COUNT],
    /// The solver's values per unit of `p - r`, of `u[-1] - r` and of the fixed moves.
    gains: [Column; 3],
}

/// A point that is optimal for its active set: the first `move_count` moves, at the limit with `sign`.
pub(super) struct Start<'a> {
    pub columns: &'a [Column; CONSTRAINT_COUNT],
    pub values: Column,
    pub move_count: usize,
    pub sign: f64,
}

/// One [`Ramp`] for each length from 0 to the horizon.
pub(super) struct RampStarts([Ramp; HORIZON + 1]);

impl RampStarts {
    pub fn new(cost: &Cost) -> Self {
        let mut ramp = Ramp::new_unconstrained(cost);
        Self(array::from_fn(|move_count| {
            if move_count > 0 {
                ramp = ramp.fix_move(move_count - 1);
            }
            ramp.clone()
        }))
    }

    /// Selects the longest ramp that stays within `input_limits` and whose multipliers all have the sign of its moves.
    /// `power`, `previous_input` and `input_limits` are relative to the reference.
    #[inline(always)]
    pub fn select_start(&self, power: f64, previous_input: f64, step_max: f64, input_limits: Limits) -> Start<'_> {
        let unconstrained_move = self.0[0].compute_value(0, [power, previous_input, 0.0]);
        let sign = 1f64.copysign(unconstrained_move);
        let data = [power, previous_input, sign * step_max];
        let mut move_count = 0;
        if unconstrained_move.abs() > step_max {
            let distance =
                if sign > 0.0 { input_limits.upper - previous_input } else { previous_input - input_limits.lower };
            let length_max = HORIZON.min((distance / step_max) as usize);
            // The last multiplier is usually the first to change sign, so test from the end.
            let is_valid =
                |&length: &usize| (0..length).rev().all(|row| sign * self.0[length].compute_value(row, data) >= 0.0);
            move_count = (1..=length_max).rev().find(is_valid).unwrap_or(0);
        }
        let ramp = &self.0[move_count];
        Start { columns: &ramp.columns, values: array::from_fn(|row| ramp.compute_value(row, data)), move_count, sign }
    }
}

impl Ramp {
    /// The columns are `A H^-1 A'` for the constraint matrix `A`.
    fn new_unconstrained(cost: &Cost) -> Self {
        let inverse = invert_matrix(cost.hessian);
        let normals: [Vector; CONSTRAINT_COUNT] = array::from_fn(create_constraint_normal);
        let compute_response = |force: &Vector| -> Column {
            let inputs = multiply_matrix(&inverse, force);
            array::from_fn(|row| compute_dot_product(&normals[row], &inputs))
        };
        let gradients = [cost.power_gradient, cost.previous_input_gradient, [0.0; HORIZON]];
        let mut gains = gradients.map(|gradient| compute_response(&gradient).map(|gain| -gain));
        // The first move is measured from the previous input.
        gains[1][0] -= 1.0;
        Self { columns: array::from_fn(|index| compute_response(&normals[index])), gains }
    }

    /// Extends a ramp of `index` moves by one.
    fn fix_move(&self, index: usize) -> Self {
        let column = self.columns[index];
        let mut updates = Updates::new();
        let mut tableau = Tableau::new(&self.columns, index, &mut updates);
        tableau.apply_pivot(index, column);
        let move_gains = [0.0, 0.0, 1.0];
        let gains = array::from_fn(|datum| {
            let gains = &self.gains[datum];
            let multiplier = (gains[index] - move_gains[datum]) / column[index];
            array::from_fn(|row| if row == index { multiplier } else { gains[row] - multiplier * column[row] })
        });
        Self { columns: array::from_fn(|index| tableau.compute_column(index)), gains }
    }

    #[inline]
    fn compute_value(&self, row: usize, data: [f64; 3]) -> f64 {
        self.gains[0][row] * data[0] + self.gains[1][row] * data[1] + self.gains[2][row] * data[2]
    }
}

fn create_constraint_normal(index: usize) -> Vector {
    let mut normal = create_unit_vector(index % HORIZON);
    if (1..HORIZON).contains(&index) {
        normal[index - 1] = -1.0;
    }
    normal
}
