//! Solves the quadratic program exactly, with the dual active-set method of Goldfarb and Idnani.
//!
//! The solver starts at the optimum for a precomputed active set. It takes the most violated constraint and raises its
//! multiplier until the constraint holds, releasing on the way any active constraint whose multiplier reaches 0. Every
//! iterate is optimal for its active set, so the first feasible one is the solution.

use std::array;

use quorumloop_controller_api::math;

use super::model::Cost;
use super::problem::{HORIZON, Problem};
use super::ramp_start::{RampStarts, Start};
use super::tableau::{Column, PIVOT_COUNT_MAX, Tableau, Updates};
use crate::signal::Limits;

/// A constraint that is violated by less than this holds.
const FEASIBILITY_TOLERANCE: f64 = 1e-10;
/// A constraint with a smaller diagonal entry in the tableau is a linear combination of the active ones.
const DEPENDENCE_TOLERANCE: f64 = 1e-8;

/// The matrices for one period length.
pub struct Solver {
    starts: RampStarts,
}

impl Solver {
    pub fn new(period_ns: i64) -> Self {
        Self { starts: RampStarts::new(&Cost::new(period_ns)) }
    }

    /// Returns the optimal inputs. The work is bounded by a fixed number of pivots.
    #[inline]
    pub fn solve_problem(&self, problem: &Problem) -> [f64; HORIZON] {
        let Problem { power, previous_input, reference, input_limits, step_max } = *problem;
        let lower = math::min(input_limits.lower, previous_input + step_max) - reference;
        let upper = math::max(input_limits.upper, previous_input - step_max) - reference;
        let (move_limits, input_limits) = (Limits::new_symmetric(step_max), Limits { lower, upper });
        let start = self.starts.select_start(power - reference, previous_input - reference, step_max, input_limits);
        let (moves, inputs) = start.values.split_at(HORIZON);
        // Near the reference no constraint is active, and setting up a search would take longer than all of the above.
        let is_optimal = start.move_count == 0 && are_within(moves, move_limits) && are_within(inputs, input_limits);
        match is_optimal {
            true => array::from_fn(|step| reference + inputs[step]),
            false => search_inputs(&start, move_limits, input_limits).map(|input| reference + input),
        }
    }
}

#[inline(always)]
fn are_within(values: &[f64], Limits { lower, upper }: Limits) -> bool {
    values.iter().fold(true, |are_within, &value| are_within & (lower <= value) & (value <= upper))
}

/// Returns the optimal inputs, relative to the reference.
#[inline(never)]
fn search_inputs(start: &Start, move_limits: Limits, input_limits: Limits) -> [f64; HORIZON] {
    let mut updates = Updates::new();
    let mut search = Search::new(start, move_limits, input_limits, &mut updates);
    while let Some(index) = search.find_most_violated() {
        if search.enforce_constraint(index).is_none() {
            break;
        }
    }
    array::from_fn(|step| search.get_quantity(HORIZON + step))
}

/// The current iterate. Inputs are relative to the reference.
struct Search<'a> {
    tableau: Tableau<'a>,
    move_limits: Limits,
    input_limits: Limits,
    /// For an inactive constraint, the constrained quantity. For an active one, its multiplier, which is positive at
    /// an upper limit and negative at a lower limit.
    values: Column,
    /// The range of each of `values`.
    lower_bounds: Column,
    upper_bounds: Column,
}

impl<'a> Search<'a> {
    fn new(start: &Start<'a>, move_limits: Limits, input_limits: Limits, updates: &'a mut Updates) -> Self {
        let get_limits = |index| if index < HORIZON { move_limits } else { input_limits };
        let mut lower_bounds = array::from_fn(|index| get_limits(index).lower);
        let mut upper_bounds = array::from_fn(|index| get_limits(index).upper);
        let multiplier_bounds = get_multiplier_bounds(start.sign);
        lower_bounds[..start.move_count].fill(multiplier_bounds.lower);
        upper_bounds[..start.move_count].fill(multiplier_bounds.upper);
        Self {
            tableau: Tableau::new(start.columns, start.move_count, updates),
            move_limits,
            input_limits,
            values: start.values,
            lower_bounds,
            upper_bounds,
        }
    }

    fn get_limits(&self, index: usize) -> Limits {
        if index < HORIZON { self.move_limits } else { self.input_limits }
    }

    /// Returns 1 if the active constraint `index` is at its upper limit, and -1 if it is at its lower limit.
    fn get_active_sign(&self, index: usize) -> f64 {
        1f64.copysign(self.lower_bounds[index] + self.upper_bounds[index])
    }

    /// Returns the move or the input that constraint `index` limits.
    fn get_quantity(&self, index: usize) -> f64 {
        if !self.tableau.is_active(index) {
            return self.values[index];
        }
        let Limits { lower, upper } = self.get_limits(index);
        if self.get_active_sign(index) > 0.0 { upper } else { lower }
    }

    fn set_variable(&mut self, index: usize, value: f64, bounds: Limits) {
        (self.values[index], self.lower_bounds[index], self.upper_bounds[index]) = (value, bounds.lower, bounds.upper);
    }

    /// Folds the rows in independent lanes, which compiles to vector instructions with a short dependency chain.
    fn find_most_violated(&self) -> Option<usize> {
        let violations: Column = array::from_fn(|row| {
            math::max(self.values[row] - self.upper_bounds[row], self.lower_bounds[row] - self.values[row])
        });
        let lanes = violations
            .as_chunks::<4>()
            .0
            .iter()
            .fold([0.0; 4], |lanes, chunk| array::from_fn(|lane| math::max(lanes[lane], chunk[lane])));
        let worst_violation = math::max(math::max(lanes[0], lanes[2]), math::max(lanes[1], lanes[3]));
        if worst_violation <= FEASIBILITY_TOLERANCE {
            return None;
        }
        violations.iter().position(|&violation| violation == worst_violation)
    }

    /// Makes the violated constraint `index` active. Returns `None` if the pivots are used up or the constraints
    /// contradict each other.
    fn enforce_constraint(&mut self, index: usize) -> Option<()> {
        let limit = self.get_limits(index).clamp(self.values[index]);
        let sign = 1f64.copysign(self.values[index] - limit);
        let mut multiplier = 0.0;
        while self.tableau.get_pivot_count() < PIVOT_COUNT_MAX {
            let column = self.tableau.compute_column(index);
            let is_independent = column[index] > DEPENDENCE_TOLERANCE;
            let full_step =
                if is_independent { (self.values[index] - limit).abs() / column[index] } else { f64::INFINITY };
            let (step, released_index) = self.limit_step(&column, sign, full_step);
            if step == f64::INFINITY {
                return None;
            }
            multiplier += sign * step;
            self.values = array::from_fn(|row| self.values[row] - sign * step * column[row]);
            let Some(released_index) = released_index else {
                self.set_variable(index, multiplier, get_multiplier_bounds(sign));
                self.tableau.apply_pivot(index, column);
                return Some(());
            };
            self.set_variable(released_index, self.get_quantity(released_index), self.get_limits(released_index));
            self.tableau.apply_pivot(released_index, self.tableau.compute_column(released_index));
        }
        None
    }

    /// Shortens `step` to the point where the first active multiplier reaches 0, and returns that multiplier's index.
    fn limit_step(&self, column: &Column, sign: f64, mut step: f64) -> (f64, Option<usize>) {
        let mut released_index = None;
        for index in self.tableau.get_active_indexes() {
            let active_sign = self.get_active_sign(index);
            let (magnitude, decrease_rate) = (active_sign * self.values[index], active_sign * sign * column[index]);
            if decrease_rate > DEPENDENCE_TOLERANCE && magnitude < step * decrease_rate {
                (step, released_index) = (magnitude / decrease_rate, Some(index));
            }
        }
        (step, released_index)
    }
}

/// Returns the range of a multiplier with `sign`. It extends past 0, so that rounding never looks like a violation.
fn get_multiplier_bounds(sign: f64) -> Limits {
    if sign > 0.0 {
        Limits { lower: -1.0, upper: f64::INFINITY }
    } else {
        Limits { lower: f64::NEG_INFINITY, upper: 1.0 }
    }
}
