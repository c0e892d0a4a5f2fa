//! The rule by which equipment follows two actuator nodes that are both active.
//!
//! The nodes cannot elect a writer while they are partitioned, so the equipment decides. Keep one [`Arbiter`] per loop, pass it
//! every message of both nodes, and output the values that it writes.
//!
//! 1. Each period's setpoints are taken once, and never after those of a later period. Only setpoints advance the period.
//! 2. A miss names the last period that its node has applied. It is ignored if the equipment knows of a later application,
//!    and it never ends a trip.
//! 3. If no message has been taken for the watchdog's timeout, the outputs are the safe values and any trip.
//!
//! Give the operator a way to replace the [`Arbiter`] with a new one. Period numbers fall if the deployment gets a longer period,
//! or if its actuator nodes are told to accept repeated numbers.
//!
//! ```
//! use quorumloop_arbiter::{Arbiter, SetpointLimits};
//!
//! // A power in kW, and a mode whose values 2 and 3 are trips.
//! let limits = [SetpointLimits::new(0.0), SetpointLimits::new(0.0).with_trip_range(2.0..=3.0)];
//! let (mut arbiter, mut outputs) = (Arbiter::new(6_000), [0.0, 0.0]);
//!
//! assert!(arbiter.apply_setpoints(100, &[500.0, 1.0], 200_400, &mut outputs));
//! // The second node's copy, and then the miss of a node that has not applied period 100.
//! assert!(!arbiter.apply_setpoints(100, &[500.0, 1.0], 200_450, &mut outputs));
//! assert!(!arbiter.apply_miss(Some(99), &[0.0, 0.0], 202_000, &limits[..], &mut outputs));
//! assert_eq!(outputs, [500.0, 1.0]);
//!
//! // A trip, after which both nodes fall silent.
//! assert!(arbiter.apply_setpoints(101, &[20.0, 3.0], 202_400, &mut outputs));
//! assert!(arbiter.poll_watchdog(208_400, &limits[..], &mut outputs));
//! assert_eq!(outputs, [0.0, 3.0]);
//! ```

#![no_std]
#![warn(missing_docs)]

use core::ops::RangeInclusive;

/// What the controller declares about one loop's setpoints. A slice of [`SetpointLimits`] implements it.
pub trait SafeState {
    /// Returns whether `value` of the setpoint `index` is a trip.
    fn is_trip(&self, index: usize, value: f32) -> bool;
    /// Replaces `outputs` with the safe values. It must keep each trip.
    fn write_safe_setpoints(&self, outputs: &mut [f32]);
}

/// One setpoint's safe value and trips.
#[derive(Clone, Debug, PartialEq)]
pub struct SetpointLimits {
    safe_value: f32,
    trip_range: Option<RangeInclusive<f32>>,
}

impl SetpointLimits {
    /// A setpoint without trips.
    pub const fn new(safe_value: f32) -> Self {
        Self { safe_value, trip_range: None }
    }

    /// Makes the values in `trip_range` trips, except for the safe value.
    #[must_use]
    pub const fn with_trip_range(self, trip_range: RangeInclusive<f32>) -> Self {
        Self { safe_value: self.safe_value, trip_range: Some(trip_range) }
    }
}

impl SafeState for [SetpointLimits] {
    fn is_trip(&self, index: usize, value: f32) -> bool {
        let SetpointLimits { safe_value, trip_range } = &self[index];
        value != *safe_value && trip_range.as_ref().is_some_and(|range| range.contains(&value))
    }

    fn write_safe_setpoints(&self, outputs: &mut [f32]) {
        for (index, output) in outputs.iter_mut().enumerate() {
            if !self.is_trip(index, *output) {
                *output = self[index].safe_value;
            }
        }
    }
}

/// The arbitration state of one loop.
///
/// Times are readings of one monotonic clock, in any unit. Every call must get the same `outputs`, which start as the safe
/// values. Methods panic if the values of a message and `outputs` differ in length.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Arbiter {
    watchdog_timeout: i64,
    applied_period: Option<i64>,
    /// The last period that either node is known to have applied. It exceeds `applied_period` if those setpoints were lost.
    known_period: Option<i64>,
    /// The time of the last message that was taken.
    updated_at: Option<i64>,
}

impl Arbiter {
    /// `watchdog_timeout` must exceed 2 periods, the longest time from a node's setpoints to its next miss. Use 3.
    pub const fn new(watchdog_timeout: i64) -> Self {
        Self { watchdog_timeout, applied_period: None, known_period: None, updated_at: None }
    }

    /// Returns the period of the last setpoints that were taken.
    pub const fn get_applied_period(&self) -> Option<i64> {
        self.applied_period
    }

    /// Takes a node's `setpoints` for `period`. Returns false, and changes nothing, if they are repeated or outdated.
    pub fn apply_setpoints(&mut self, period: i64, setpoints: &[f32], now: i64, outputs: &mut [f32]) -> bool {
        let is_new = Some(period) > self.applied_period && Some(period) >= self.known_period;
        if is_new {
            outputs.copy_from_slice(setpoints);
            (self.applied_period, self.known_period, self.updated_at) = (Some(period), Some(period), Some(now));
        }
        is_new
    }

    /// Takes the `held_setpoints` of a node's miss. `last_applied_period` is `None` if that process has applied nothing.
    /// Returns false, and changes nothing, if the miss is outdated. Such a miss does not restart the watchdog either.
    pub fn apply_miss(
        &mut self,
        last_applied_period: Option<i64>,
        held_setpoints: &[f32],
        now: i64,
        safe_state: &(impl SafeState + ?Sized),
        outputs: &mut [f32],
    ) -> bool {
        assert_eq!(held_setpoints.len(), outputs.len(), "held_setpoints and outputs differ in length");
        if last_applied_period < self.known_period {
            return false;
        }
        for (index, (output, &value)) in outputs.iter_mut().zip(held_setpoints).enumerate() {
            if safe_state.is_trip(index, value) || !safe_state.is_trip(index, *output) {
                *output = value;
            }
        }
        (self.known_period, self.updated_at) = (last_applied_period, Some(now));
        true
    }

    /// Call it at least once per period. Returns true while the watchdog has expired, as it has before the first message.
    /// `outputs` then has the safe values and any trip.
    pub fn poll_watchdog(&self, now: i64, safe_state: &(impl SafeState + ?Sized), outputs: &mut [f32]) -> bool {
        let has_expired = self.updated_at.is_none_or(|time| now.saturating_sub(time) >= self.watchdog_timeout);
        if has_expired {
            safe_state.write_safe_setpoints(outputs);
        }
        has_expired
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMITS: &[SetpointLimits] = &[SetpointLimits::new(0.0), SetpointLimits::new(0.0).with_trip_range(2.0..=4.0)];
    const SAFE: [f32; 2] = [0.0, 0.0];
    const RUNNING: [f32; 2] = [500.0, 1.0];
    const TRIPPED: [f32; 2] = [0.0, 3.0];
    const UNKNOWN: [f32; 2] = [0.0, 4.0];

    fn create_arbiter(period: i64, setpoints: [f32; 2]) -> (Arbiter, [f32; 2]) {
        let (mut arbiter, mut outputs) = (Arbiter::new(3), SAFE);
        assert!(arbiter.apply_setpoints(period, &setpoints, period, &mut outputs));
        (arbiter, outputs)
    }

    #[test]
    fn setpoints_are_taken_once_and_in_order() {
        let (mut arbiter, mut outputs) = create_arbiter(10, TRIPPED);
        for period in [10, 9] {
            assert!(!arbiter.apply_setpoints(period, &RUNNING, 10, &mut outputs));
        }
        assert_eq!(outputs, TRIPPED);
        assert!(arbiter.apply_setpoints(12, &RUNNING, 12, &mut outputs));
        assert_eq!((outputs, arbiter.get_applied_period()), (RUNNING, Some(12)));
    }

    #[test]
    fn a_current_miss_is_taken_and_does_not_advance_the_period() {
        let (mut arbiter, mut outputs) = create_arbiter(10, RUNNING);
        assert!(arbiter.apply_miss(Some(10), &SAFE, 12, LIMITS, &mut outputs));
        assert_eq!((outputs, arbiter.get_applied_period()), (SAFE, Some(10)));
        assert!(arbiter.apply_setpoints(11, &RUNNING, 12, &mut outputs));
    }

    #[test]
    fn outdated_misses_change_nothing_and_let_the_watchdog_expire() {
        let (mut arbiter, mut outputs) = create_arbiter(10, RUNNING);
        assert!(!arbiter.apply_miss(Some(9), &TRIPPED, 12, LIMITS, &mut outputs));
        assert!(!arbiter.apply_miss(None, &UNKNOWN, 12, LIMITS, &mut outputs));
        assert!(!arbiter.poll_watchdog(12, LIMITS, &mut outputs));
        assert_eq!(outputs, RUNNING);
        assert!(arbiter.poll_watchdog(13, LIMITS, &mut outputs));
        assert_eq!(outputs, SAFE);
    }

    #[test]
    fn neither_a_miss_nor_the_watchdog_ends_a_trip() {
        let (mut arbiter, mut outputs) = create_arbiter(10, [20.0, 3.0]);
        assert!(arbiter.apply_miss(Some(11), &SAFE, 13, LIMITS, &mut outputs));
        assert_eq!(outputs, TRIPPED);
        assert!(arbiter.poll_watchdog(100, LIMITS, &mut outputs));
        assert_eq!(outputs, TRIPPED);
    }

    #[test]
    fn a_miss_delivers_a_trip_whose_setpoints_were_lost() {
        let (mut arbiter, mut outputs) = create_arbiter(10, RUNNING);
        assert!(arbiter.apply_miss(Some(12), &TRIPPED, 14, LIMITS, &mut outputs));
        assert!(!arbiter.apply_setpoints(11, &RUNNING, 14, &mut outputs));
        assert!(!arbiter.apply_miss(Some(11), &SAFE, 14, LIMITS, &mut outputs));
        assert_eq!((outputs, arbiter.get_applied_period()), (TRIPPED, Some(10)));
    }

    #[test]
    fn new_equipment_takes_the_miss_of_a_new_process() {
        let (mut arbiter, mut outputs) = (Arbiter::new(3), SAFE);
        assert!(arbiter.poll_watchdog(0, LIMITS, &mut outputs));
        assert!(arbiter.apply_miss(None, &UNKNOWN, 1, LIMITS, &mut outputs));
        assert_eq!(outputs, UNKNOWN);
    }
}
