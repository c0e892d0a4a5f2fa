//! Keeps the written value close to that of equipment which refuses or silently clamps it, so that the end of the clamp
//! is no step.

use crate::read_back_lag::ReadBackLag;
use crate::timer::Timer;
use anyhow::{Result, ensure};
use std::collections::VecDeque;
use std::time::Duration;
use tokio::time::Instant;

/// The time by which a read-back or a measurement may lag the setpoint.
pub const LAG_MAX: Duration = Duration::from_secs(2);

/// The equipment is far from the setpoint, so the loop must hold the safe values at once and ramp up again.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct OutputLost(pub String);

/// A value beyond which the equipment has refused or ignored the setpoint.
struct Saturation {
    value: f32,
    /// Of that setpoint, relative to the safe value.
    sign: f32,
    /// Runs while `value` does not limit the writes.
    inactive_timer: Timer,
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
    /// It follows a falling read-back, and is kept until the read-back exceeds it.
    saturation: Option<Saturation>,
    /// Of the last cycle that followed the setpoint.
    previous_read_back: Option<f32>,
    read_back_lag: ReadBackLag,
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
        self.saturation = Some(Saturation { value, sign, inactive_timer: Timer::default() });
    }

    /// Call it in each cycle that does not follow the setpoint.
    pub fn suspend_saturation(&mut self) {
        self.saturation.iter_mut().for_each(|saturation| _ = saturation.inactive_timer.update_condition(true));
    }

    /// Returns the value to write for `setpoint`. While the equipment stays at a lower value, that is only one tolerance
    /// more. Once the equipment accepts it, this fails: the whole setpoint would be a step.
    ///
    /// A saturation still applies after a dip of the setpoint that is shorter than [`LAG_MAX`]. After a longer one, it
    /// applies again as soon as the read-back equals it.
    fn limit_increase(&mut self, setpoint: f32, read_back: f32, safe_value: f32) -> Result<f32> {
        let (tolerance, sign) = (self.tolerance, (setpoint - safe_value).signum());
        let change = read_back - self.previous_read_back.replace(read_back).unwrap_or(f32::NAN);
        let ignored_from = (change == 0.0 && !self.may_be_lag(read_back)).then_some(read_back);
        let is_idle = (setpoint - safe_value).abs() <= tolerance;
        let is_limiting = |saturation: &Saturation| {
            let is_current = !saturation.inactive_timer.has_lasted(LAG_MAX) || read_back == saturation.value;
            is_current && !is_idle && saturation.sign == sign && sign * (setpoint - saturation.value) > tolerance
        };
        if !self.saturation.as_ref().is_some_and(is_limiting) {
            let detected = ignored_from.map(|value| Saturation { value, sign, inactive_timer: Timer::default() });
            self.saturation = detected.filter(is_limiting).or(self.saturation.take());
        }
        let Some(saturation) = &mut self.saturation else { return Ok(setpoint) };
        let (was_active, is_active) = (!saturation.inactive_timer.has_lasted(Duration::ZERO), is_limiting(saturation));
        let has_fallen = was_active && sign * change < 0.0 || ignored_from.is_some();
        if is_active && has_fallen && sign * (read_back - saturation.value) < 0.0 {
            saturation.value = read_back;
        }
        let value = saturation.value;
        saturation.inactive_timer.update_condition(!is_active);
        if saturation.sign * (read_back - value) > tolerance / 2.0 {
            self.saturation = None;
            ensure!(
                !is_active,
                OutputLost(format!("the equipment had held {value:.0} for a setpoint of {setpoint:.0}"))
            );
        }
        Ok(if is_active { value + sign * tolerance } else { setpoint })
    }

    /// Returns the value to write for `setpoint`, after the equipment has `accepted` a value and shows `read_back`. An
    /// ignored write limits an increase at once, long before [`Self::limit_increase`] can rule out a lag.
    pub fn limit_setpoint(&mut self, setpoint: f32, read_back: f32, accepted: f32, safe_value: f32) -> Result<f32> {
        self.writes.record_value(accepted);
        self.read_back_lag.record_read(read_back, accepted);
        let value = self.limit_increase(setpoint, read_back, safe_value)?;
        if !self.read_back_lag.is_write_ignored() || value * read_back < 0.0 {
            return Ok(value);
        }
        let mut magnitude_max = read_back.abs().max(safe_value.abs()) + self.tolerance;
        if !self.read_back_lag.is_zero() {
            // The last write may still take effect, and a lower one would then make the power oscillate.
            magnitude_max = magnitude_max.max(accepted * value.signum());
        }
        Ok(value.clamp(-magnitude_max, magnitude_max))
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
                accepted = limiter.limit_setpoint(setpoint, read_back, accepted, 0.0).unwrap();
                assert_eq!(accepted, setpoint, "lag {lag}");
            }
            read_back = setpoint;
        }
    }
}
