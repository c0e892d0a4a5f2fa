//! For how long a step runs before it is suspended.

use crate::constants::CANDIDATE_SLICE_MIN;
use quorumloop_protocol::Timing;
use quorumloop_wire::Time;

/// The time slice of an undecided step, and so the longest time for which it keeps its worker from a decided one.
pub fn get_candidate_slice(timing: Timing) -> Time {
    (timing.delay_bound_ns / 4).max(CANDIDATE_SLICE_MIN.min(timing.delay_bound_ns / 2))
}

/// The time slice of any other step whose end is unknown. In a long period, the polls between thousands of short slices would
/// cost it its deadline.
pub fn get_default_slice(timing: Timing) -> Time {
    (timing.delay_bound_ns / 2).max(timing.period_ns / 20)
}

/// Returns the run time after which steps that should take `expected_duration` may be hung.
pub fn compute_allowance(expected_duration: Time, timing: Timing) -> Time {
    // A step that takes a whole period has no deadline to meet.
    let duration = if expected_duration < timing.period_ns { expected_duration } else { 0 };
    (timing.delay_bound_ns / 2 + 2 * duration).min((duration + timing.delay_bound_ns).max(timing.period_ns / 2))
}
