//! Solves the quadratic program with a fixed number of ADMM iterations.

use std::array;

use quorumloop_controller::math;

use super::model::{Cost, Matrix, Vector, compute_dot_product, compute_moves, create_unit_vector, invert, multiply};
use super::{HORIZON, Problem};

const ITERATION_COUNT: usize = 200;
const INPUT_PENALTY: f64 = 0.3;
const MOVE_PENALTY: f64 = 3.0;

/// The matrices for one period length.
pub struct Solver {
    cost: Cost,
    /// The inverse of the Hessian of the augmented Lagrangian.
    inverse: Matrix,
}

impl Solver {
    pub fn new(period_ns: i64) -> Self {
        let cost = Cost::new(period_ns);
        let input_moves: Matrix = array::from_fn(|input| compute_moves(&create_unit_vector(input)));
        let augmented = array::from_fn(|row| {
            array::from_fn(|column| {
                cost.hessian[row][column]
                    + INPUT_PENALTY * create_unit_vector(row)[column]
                    + MOVE_PENALTY * compute_dot_product(&input_moves[row], &input_moves[column])
            })
        });
        Self { cost, inverse: invert(augmented) }
    }

    /// Returns the optimal inputs.
    pub fn solve(&self, problem: &Problem) -> [f64; HORIZON] {
        let Problem { power, previous_input, reference, input_limits, step_max } = *problem;
        let previous = previous_input - reference;
        let lower = math::min(input_limits.lower - reference, previous + step_max);
        let upper = math::max(input_limits.upper - reference, previous - step_max);
        let gradient: Vector = array::from_fn(|k| {
            self.cost.power_gradient[k] * (power - reference) + self.cost.previous_input_gradient[k] * previous
        });
        let move_centers = create_unit_vector(0).map(|entry| entry * previous);

        let (mut inputs, mut limited_inputs, mut limited_moves) =
            ([previous; HORIZON], [previous; HORIZON], move_centers);
        let (mut input_duals, mut move_duals) = ([0.0; HORIZON], [0.0; HORIZON]);
        for _ in 0..ITERATION_COUNT {
            let move_terms: Vector = array::from_fn(|k| MOVE_PENALTY * (limited_moves[k] - move_duals[k]));
            let right_side = array::from_fn(|k| {
                INPUT_PENALTY * (limited_inputs[k] - input_duals[k]) + move_terms[k]
                    - move_terms.get(k + 1).unwrap_or(&0.0)
                    - gradient[k]
            });
            inputs = multiply(&self.inverse, &right_side);
            let moves = compute_moves(&inputs);
            for k in 0..HORIZON {
                limited_inputs[k] = math::clamp(inputs[k] + input_duals[k], lower, upper);
                limited_moves[k] =
                    math::clamp(moves[k] + move_duals[k], move_centers[k] - step_max, move_centers[k] + step_max);
                input_duals[k] += inputs[k] - limited_inputs[k];
                move_duals[k] += moves[k] - limited_moves[k];
            }
        }
        inputs.map(|input| input + reference)
    }
}
