//! The cost as a quadratic function of the inputs.
//!
//! With `x[k] = u[k] - r`, half the cost is `x' H x / 2 + x' (g (p - r) + h (u[-1] - r))` plus a constant.

use std::array;

use quorumloop_controller_api::math;

use super::problem::HORIZON;
use crate::site::INVERTER_TIME_CONSTANT_S;

const MOVE_WEIGHT: f64 = 0.1;

pub(super) type Vector = [f64; HORIZON];
pub(super) type Matrix = [Vector; HORIZON];

pub(super) struct Cost {
    /// `H`.
    pub hessian: Matrix,
    /// `g`.
    pub power_gradient: Vector,
    /// `h`.
    pub previous_input_gradient: Vector,
}

impl Cost {
    pub fn new(period_ns: i64) -> Self {
        let decay_per_period = math::max(period_ns, 0) as f64 / 1e9 / INVERTER_TIME_CONSTANT_S;
        let compute_decay = |period_count: usize| math::exp(-decay_per_period * period_count as f64);
        let free_response: Vector = array::from_fn(|step| compute_decay(step + 1));
        let input_responses: Matrix = array::from_fn(|input| {
            array::from_fn(|step| {
                step.checked_sub(input).map_or(0.0, |age| compute_decay(age) - compute_decay(age + 1))
            })
        });
        let input_moves: Matrix = array::from_fn(|input| compute_moves(&create_unit_vector(input)));
        Self {
            hessian: array::from_fn(|row| {
                array::from_fn(|column| {
                    compute_dot_product(&input_responses[row], &input_responses[column])
                        + MOVE_WEIGHT * compute_dot_product(&input_moves[row], &input_moves[column])
                })
            }),
            power_gradient: multiply_matrix(&input_responses, &free_response),
            previous_input_gradient: create_unit_vector(0).map(|entry| -MOVE_WEIGHT * entry),
        }
    }
}

/// Returns the differences of consecutive `inputs`, with 0 before the first.
fn compute_moves(inputs: &Vector) -> Vector {
    array::from_fn(|step| if step == 0 { inputs[0] } else { inputs[step] - inputs[step - 1] })
}

pub(super) fn create_unit_vector(index: usize) -> Vector {
    array::from_fn(|position| if position == index { 1.0 } else { 0.0 })
}

pub(super) fn compute_dot_product(left: &Vector, right: &Vector) -> f64 {
    left.iter().zip(right).map(|(left, right)| left * right).sum()
}

pub(super) fn multiply_matrix(matrix: &Matrix, vector: &Vector) -> Vector {
    array::from_fn(|row| compute_dot_product(&matrix[row], vector))
}

/// Inverts a positive definite matrix by Gauss-Jordan elimination, which needs no pivot search for such a matrix.
pub(super) fn invert_matrix(mut matrix: Matrix) -> Matrix {
    for pivot in 0..HORIZON {
        let reciprocal = 1.0 / matrix[pivot][pivot];
        matrix[pivot][pivot] = 1.0;
        let pivot_row = matrix[pivot].map(|entry| entry * reciprocal);
        for row in &mut matrix {
            let factor = std::mem::take(&mut row[pivot]);
            *row = array::from_fn(|column| row[column] - factor * pivot_row[column]);
        }
        matrix[pivot] = pivot_row;
    }
    matrix
}
