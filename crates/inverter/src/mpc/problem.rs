//! What the solver gets.

use crate::signal::Limits;

/// The number of future inputs that the solver optimises.
pub const HORIZON: usize = 10;

/// One instance of the optimisation, in per unit.
#[derive(Clone, Copy, Debug)]
pub struct Problem {
    pub power: f64,
    pub previous_input: f64,
    pub reference: f64,
    /// If `previous_input` is more than one move outside these limits, they are widened to what one move can reach.
    pub input_limits: Limits,
    /// The largest magnitude of a move.
    pub step_max: f64,
}
