//! Filters, curves and timers that the control functions share.

use std::f64::consts::LN_10;
use std::ops::Range;

use quorumloop_controller_api::{Input, math};
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// Returns a channel's last valid reading. No product of a few `f32` values overflows `f64`.
pub(crate) fn read_channel(input: &Input, channel_index: usize) -> f64 {
    input.get_value(channel_index).into()
}

/// Returns the smallest and the largest reading of `channel_indexes`.
pub(crate) fn read_extremes(input: &Input, channel_indexes: Range<usize>) -> Limits {
    let widen = |(lower, upper), value| (math::min(lower, value), math::max(upper, value));
    let (lower, upper) = channel_indexes.map(|index| input.get_value(index)).fold((f32::MAX, f32::MIN), widen);
    Limits { lower: lower.into(), upper: upper.into() }
}

/// A closed interval.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Limits {
    pub lower: f64,
    pub upper: f64,
}

impl Limits {
    pub const fn new_symmetric(magnitude: f64) -> Self {
        Self { lower: -magnitude, upper: magnitude }
    }

    pub(crate) fn new_between(first: f64, second: f64) -> Self {
        Self { lower: math::min(first, second), upper: math::max(first, second) }
    }

    pub(crate) fn include_value(self, value: f64) -> Self {
        Self { lower: math::min(self.lower, value), upper: math::max(self.upper, value) }
    }

    pub(crate) fn clamp(self, value: f64) -> f64 {
        math::clamp(value, self.lower, self.upper)
    }

    pub(crate) fn contains(self, value: f64) -> bool {
        self.lower <= value && value <= self.upper
    }

    pub(crate) fn intersect_limits(self, other: Self) -> Self {
        Self { lower: math::max(self.lower, other.lower), upper: math::min(self.upper, other.upper) }
    }
}

/// Evaluates the piecewise linear curve through `points`, which are in increasing order of x. It is flat beyond them.
#[inline]
pub(crate) fn interpolate_curve(points: &[(f64, f64)], x: f64) -> f64 {
    let Some(&(first_x, first_y)) = points.first() else { return 0.0 };
    if x <= first_x {
        return first_y;
    }
    for &[(start_x, start_y), (end_x, end_y)] in points.array_windows() {
        if x < end_x {
            return start_y + (end_y - start_y) * (x - start_x) / (end_x - start_x);
        }
    }
    points[points.len() - 1].1
}

/// Moves `value` towards `target` by at most `step_max`.
pub(crate) fn apply_ramp(value: f64, target: f64, step_max: f64) -> f64 {
    math::clamp(target, value - step_max, value + step_max)
}

/// Advances a first-order lag by `time_constant_count` time constants.
///
/// The reciprocal of the cubic Taylor polynomial stands in for the exponential decay: it needs no library call, is
/// accurate to 4e-6 at 0.1 time constants, and falls monotonically to 0, so a long step is stable.
pub(crate) fn apply_lag(value: f64, target: f64, time_constant_count: f64) -> f64 {
    // Without this cutoff, a decay towards 0 ends in subnormal numbers, which are slow on some processors.
    const NEGLIGIBLE_DIFFERENCE: f64 = 1e-12;
    if (value - target).abs() < NEGLIGIBLE_DIFFERENCE {
        return target;
    }
    let x = time_constant_count;
    target + (value - target) / (1.0 + x * (1.0 + x * (0.5 + x * (1.0 / 6.0))))
}

/// Advances a first-order lag that covers 90 % of a step in `response_time_s`.
pub(crate) fn apply_response_time(value: f64, target: f64, elapsed_s: f64, response_time_s: f64) -> f64 {
    if response_time_s > 0.0 { apply_lag(value, target, LN_10 * elapsed_s / response_time_s) } else { target }
}

/// Rounds to the nearest, so that a duration such as 0.16 s is a whole number of periods.
pub(crate) fn convert_to_nanoseconds(duration_s: f64) -> i64 {
    (duration_s * 1e9 + 0.5) as i64
}

/// Measures for how many periods a condition has held, skipped periods included.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(transparent)]
pub(crate) struct Timer {
    pub period_count: u32,
}

impl Timer {
    /// Returns whether the condition has now held for `duration_s`. Periods that were skipped before the condition was
    /// first seen do not count.
    pub fn advance_time(
        &mut self,
        is_condition_met: bool,
        elapsed_periods: u32,
        period_ns: i64,
        duration_s: f64,
    ) -> bool {
        if !is_condition_met {
            self.period_count = 0;
            return false;
        }
        self.period_count = match self.period_count {
            0 => 1,
            count => count.saturating_add(elapsed_periods),
        };
        self.has_lasted(period_ns, duration_s)
    }

    pub fn has_lasted(self, period_ns: i64, duration_s: f64) -> bool {
        i64::from(self.period_count).saturating_mul(period_ns) >= convert_to_nanoseconds(duration_s)
    }

    /// Makes the next step count all its elapsed periods, as if the condition had been seen before them.
    pub fn assume_start(&mut self) {
        self.period_count = self.period_count.max(1);
    }

    /// Returns the timer with the same time in periods of `period_ns`, rounded up.
    pub fn convert_period(self, stored_period_ns: i64, period_ns: i64) -> Self {
        let period_count = f64::from(self.period_count) * stored_period_ns as f64 / period_ns as f64;
        Self { period_count: period_count.ceil() as u32 }
    }
}
