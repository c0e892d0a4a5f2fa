//! Model predictive control of active power.
//!
//! The inverter is a first-order lag, `p[k+1] = a p[k] + (1 - a) u[k]`. Over [`HORIZON`] periods the solver minimises
//! `sum (p[k] - r)^2 + 0.1 sum (u[k] - u[k-1])^2`, with each input `u[k]` and each move `u[k] - u[k-1]` within limits.

mod model;
mod problem;
mod ramp_start;
mod solver;
mod tableau;

use std::sync::OnceLock;

pub use problem::{HORIZON, Problem};
pub use solver::Solver;

/// Memoises the solver of the first period length that it sees; a controller learns that length only from its input.
/// The results do not depend on the cache.
#[derive(Default)]
pub(crate) struct SolverCache(OnceLock<(i64, Solver)>);

impl SolverCache {
    /// Returns the memoised solver with its period length, which is `period_ns` unless an earlier call had another.
    pub fn prepare_solver(&self, period_ns: i64) -> &(i64, Solver) {
        self.0.get_or_init(|| (period_ns, Solver::new(period_ns)))
    }

    pub fn solve_first_input(&self, period_ns: i64, problem: &Problem) -> f64 {
        match self.prepare_solver(period_ns) {
            (cached_period_ns, solver) if *cached_period_ns == period_ns => solver.solve_problem(problem)[0],
            _ => solve_uncached(period_ns, problem),
        }
    }
}

#[cold]
#[inline(never)]
fn solve_uncached(period_ns: i64, problem: &Problem) -> f64 {
    Solver::new(period_ns).solve_problem(problem)[0]
}
