//! Decides which setpoint values are trips. Those pass the ride-through latch and outlast a restart of the actuator node.

use crate::{Program, RideThrough, Setpoint};

/// A value at this fraction of the distance from the safe value shows whether the kept values extend to the safe one.
const PROBE_FRACTION: f32 = 1.0 / 1024.0;

impl Program {
    /// Returns whether `value` is within the [trip range](crate::Controller::get_trip_range) of setpoint `index`, or `None`
    /// if the controller declares none. It calls no controller code.
    pub fn is_declared_trip(&self, index: usize, value: f32) -> Option<bool> {
        let range = self.law.trip_ranges[index].as_ref()?;
        Some(value != self.law.safe_values[index] && range.contains(&value))
    }

    /// Returns whether `write_safe_setpoints` keeps `value` in place of `setpoints[index]`.
    fn is_value_kept(&self, setpoints: &[f32], index: usize, value: f32, scratch: &mut [f32]) -> bool {
        scratch.copy_from_slice(setpoints);
        scratch[index] = value;
        self.write_safe_setpoints(scratch);
        scratch[index] == value
    }

    /// Returns whether setpoint `index` has no trip range, and may be a trip flag or a contactor because it has no unit and
    /// 0 and 1 are kept, or a limit or a cooling because all values below the safe one are.
    pub(crate) fn has_ambiguous_trips(&self, index: usize) -> bool {
        let (Setpoint { unit, safe_value, .. }, declared) =
            (&self.get_description().setpoints[index], &self.law.safe_values);
        let is_kept = |&value: &f32| self.is_value_kept(declared, index, value, &mut declared.to_vec());
        let may_be_flag = || unit.is_empty() && [0.0, 1.0].iter().all(is_kept);
        let may_be_limit =
            || *safe_value != 0.0 && [safe_value / 2.0, safe_value * (1.0 - PROBE_FRACTION)].iter().all(is_kept);
        self.law.trip_ranges[index].is_none() && (may_be_flag() || may_be_limit())
    }

    /// Returns whether `setpoints[index]` is a trip. `scratch` has the length of `setpoints`.
    ///
    /// `write_safe_setpoints` must keep it. Unless the controller or `policy` declares the trips, it must also not be a held
    /// quantity, of which the controller keeps the neighbouring values too. `is_ramped` marks a setpoint as a quantity even
    /// if it has no unit.
    pub(crate) fn is_trip(
        &self,
        setpoints: &[f32],
        index: usize,
        policy: Option<RideThrough>,
        is_ramped: bool,
        scratch: &mut [f32],
    ) -> bool {
        let (Setpoint { unit, safe_value, .. }, value) = (&self.get_description().setpoints[index], setpoints[index]);
        let mut is_kept = |value| self.is_value_kept(setpoints, index, value, scratch);
        let declaration =
            self.is_declared_trip(index, value).or(policy.and_then(|policy| policy.is_trip_setpoint(index)));
        if value == *safe_value || declaration == Some(false) || !is_kept(value) {
            return false;
        }
        let is_enumeration = unit.is_empty() && !is_ramped && value.fract() == 0.0;
        let is_lowered_limit = value.abs() < safe_value.abs()
            && (value == 0.0 || !is_ramped || !is_kept(safe_value + (value - safe_value) * PROBE_FRACTION));
        declaration.is_some() || is_enumeration || is_lowered_limit || !is_kept(value.midpoint(*safe_value))
    }

    /// Returns the trips among `setpoints`, and the declared safe value of every other setpoint. An undeclared setpoint
    /// that is kept at any value has none, because it may be a closed contactor.
    pub fn extract_trips(&self, setpoints: &[f32], policy: Option<RideThrough>) -> Vec<f32> {
        let (mut trips, mut scratch) = (self.get_default_setpoints(), setpoints.to_vec());
        for index in (0..trips.len()).filter(|&index| self.is_trip(setpoints, index, policy, true, &mut scratch)) {
            trips[index] = setpoints[index];
        }
        trips
    }
}
