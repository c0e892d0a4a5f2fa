//! Keeps the written value close to that of equipment which refuses or silently clamps it, so that the end of the clamp
//! is no step. It only ever moves a setpoint towards 0, and power limits do not use it.

use crate::function::{TEST_SHARE, TOLERANCE};
use crate::read_back_lag::ReadBackLag;
use crate::timer::Timer;
use std::collections::VecDeque;
use std::time::Duration;
use tokio::time::Instant;

/// The time by which a read-back or a measurement may lag the setpoint.
pub const LAG_MAX: Duration = Duration::from_secs(2);
/// The writes exceed a clamp by one tolerance, and rise with it at most this often. That is 10% of `limit` per second.
const RISE_INTERVAL: Duration = Duration::from_millis(300);
/// Some equipment stores 0 for a setpoint below its minimum. After this time at 0, the writes may reach [`START_FACTOR`].
const START_DELAY: Duration = Duration::from_secs(8);
/// The share of `limit` that commissioning has proven, in tolerances.
const START_FACTOR: f32 = TEST_SHARE / TOLERANCE;

/// The equipment is far from the setpoint, so the loop must hold the safe values at once and ramp up again.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct OutputLost(pub String);

/// A value beyond which the equipment has refused or ignored the setpoint.
struct Saturation {
    magnitude: f32,
    /// Of that setpoint.
    sign: f32,
    /// Runs while `magnitude` does not limit the writes.
    inactive_timer: Timer,
    /// When `magnitude` was first found, or last rose.
    raised_at: Instant,
}

impl Saturation {
    fn new(value: f32, sign: f32) -> Self {
        Self { magnitude: (sign * value).max(0.0), sign, inactive_timer: Timer::default(), raised_at: Instant::now() }
    }
}

/// The values that were in force during the last [`LAG_MAX`], each with its start, oldest first.
#[derive(Default)]
struct History(VecDeque<(Instant, f32)>);

impl History {
    fn record_value(&mut self, value: f32) {
        if self.0.back().is_none_or(|&(_, last_value)| last_value != value) {
            self.0.push_back((Instant::now(), value));
        }
        while self.0.get(1).is_some_and(|(started_at, _)| started_at.elapsed() > LAG_MAX) {
            self.0.pop_front();
        }
    }

    /// Returns whether `actual` is within `tolerance` of the range of the values and `other_value`.
    fn contains_value(&self, actual: f32, other_value: Option<f32>, tolerance: f32) -> bool {
        let mut values = self.0.iter().map(|&(_, value)| value).chain(other_value);
        values.clone().any(|value| value - tolerance <= actual) && values.any(|value| actual <= value + tolerance)
    }
}

#[derive(Default)]
pub struct SaturationLimiter {
    tolerance: f32,
    setpoints: History,
    /// They fall short of the setpoints while the limiter waits for the read-back.
    writes: History,
    /// It follows the read-back, and is kept until that has risen to the setpoint.
    saturation: Option<Saturation>,
    /// Of the last cycle that followed the setpoint.
    previous_read_back: Option<f32>,
    read_back_lag: ReadBackLag,
    /// Runs while the read-back is 0 for a setpoint of over one tolerance.
    zero_timer: Timer,
}

impl SaturationLimiter {
    pub fn new(tolerance: f32, lag_cycle_count: usize) -> Self {
        Self { tolerance, read_back_lag: ReadBackLag::new(lag_cycle_count), ..Self::default() }
    }

    pub fn record_setpoint(&mut self, value: f32) {
        self.setpoints.record_value(value);
    }

    pub fn get_setpoint(&self) -> f32 {
        self.setpoints.0.back().map_or(0.0, |&(_, value)| value)
    }

    /// Returns whether `actual` is within the range of the recent setpoints and `other_value`.
    pub fn is_within_history(&self, actual: f32, other_value: Option<f32>) -> bool {
        self.setpoints.contains_value(actual, other_value, self.tolerance)
    }

    /// Returns whether the recent setpoints and writes explain `actual` as a lag.
    fn may_be_lag(&self, actual: f32) -> bool {
        // The writes exceed a clamp by one tolerance.
        self.is_within_history(actual, None) || self.writes.contains_value(actual, None, self.tolerance / 2.0)
    }

    /// The equipment stays at `value` for a setpoint in the direction of `sign`.
    pub fn record_saturation(&mut self, value: f32, sign: f32) {
        self.saturation = Some(Saturation::new(value, sign));
    }

    /// As [`Self::record_saturation`], unless one limits the writes already.
    pub fn add_saturation(&mut self, value: f32, sign: f32) {
        if self.saturation.as_ref().is_none_or(|saturation| saturation.inactive_timer.has_lasted(Duration::ZERO)) {
            self.record_saturation(value, sign);
        }
    }

    /// Call it in each cycle that does not follow the setpoint.
    pub fn suspend_saturation(&mut self) {
        self.zero_timer = Timer::default();
        self.saturation.iter_mut().for_each(|saturation| _ = saturation.inactive_timer.update_condition(true));
    }

    /// Returns the magnitude at which the equipment stays, if that is over one tolerance below `setpoint`.
    ///
    /// A saturation still applies after a dip of the setpoint that is shorter than [`LAG_MAX`]. After a longer one, it
    /// applies again as soon as the read-back equals it.
    fn track_saturation(&mut self, setpoint: f32, read_back: f32) -> Option<f32> {
        let (tolerance, sign) = (self.tolerance, setpoint.signum());
        let change = read_back - self.previous_read_back.replace(read_back).unwrap_or(f32::NAN);
        let is_ignored = change == 0.0 && !self.may_be_lag(read_back);
        let is_limiting = |saturation: &Saturation| {
            let is_current = !saturation.inactive_timer.has_lasted(LAG_MAX) || sign * read_back == saturation.magnitude;
            is_current && saturation.sign == sign && setpoint.abs() - saturation.magnitude > tolerance
        };
        if is_ignored && !self.saturation.as_ref().is_some_and(is_limiting) {
            self.saturation = Some(Saturation::new(read_back, sign)).filter(is_limiting).or(self.saturation.take());
        }
        let saturation = self.saturation.as_mut()?;
        let reached = (saturation.sign * read_back).max(0.0);
        let has_given_way = reached - saturation.magnitude > tolerance / 2.0;
        let was_active = !saturation.inactive_timer.has_lasted(Duration::ZERO);
        let has_fallen = was_active && sign * change < 0.0 || is_ignored;
        if is_limiting(saturation) {
            saturation.inactive_timer.update_condition(false);
            if reached < saturation.magnitude && has_fallen {
                saturation.magnitude = reached;
            } else if reached > saturation.magnitude && saturation.raised_at.elapsed() >= RISE_INTERVAL {
                (saturation.magnitude, saturation.raised_at) = (reached, Instant::now());
            }
        }
        let magnitude = is_limiting(saturation).then_some(saturation.magnitude);
        saturation.inactive_timer.update_condition(magnitude.is_none());
        if has_given_way && magnitude.is_none() {
            self.saturation = None;
        }
        magnitude
    }

    /// Returns the value to write for `setpoint`, after the equipment has `accepted` a value and shows `read_back`. An
    /// ignored write limits an increase at once, long before [`Self::track_saturation`] can rule out a lag.
    pub fn limit_setpoint(&mut self, setpoint: f32, read_back: f32, accepted: f32, safe_value: f32) -> f32 {
        self.writes.record_value(accepted);
        self.read_back_lag.record_read(read_back, accepted);
        let is_stuck = self
            .zero_timer
            .update_condition(read_back == 0.0 && setpoint.abs() > self.tolerance)
            .has_lasted(START_DELAY);
        let headroom = if is_stuck { START_FACTOR * self.tolerance } else { self.tolerance };
        let mut magnitude_max = self.track_saturation(setpoint, read_back).map_or(f32::MAX, |it| it + headroom);
        if self.read_back_lag.is_write_ignored() && setpoint * read_back >= 0.0 {
            // With a lag the last write may still take effect, and a lower one would then make the power oscillate.
            let pending = if self.read_back_lag.is_zero() { 0.0 } else { accepted * setpoint.signum() };
            magnitude_max = magnitude_max.min((read_back.abs().max(safe_value.abs()) + headroom).max(pending));
        }
        setpoint.clamp(-magnitude_max, magnitude_max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_back_whose_lag_varies_does_not_take_back_a_step() {
        let (mut limiter, mut read_back, mut accepted) = (SaturationLimiter::new(75.0, 0), 2000.0, 2000.0);
        limiter.record_setpoint(read_back);
        for lag in [1, 2, 1, 1, 2, 1, 1, 1, 2, 1, 1, 12] {
            let setpoint = 3000.0 - read_back;
            for _ in 0..=lag {
                limiter.record_setpoint(setpoint);
                accepted = limiter.limit_setpoint(setpoint, read_back, accepted, 0.0);
                assert_eq!(accepted, setpoint, "lag {lag}");
            }
            read_back = setpoint;
        }
    }
}
