//! What an actuator holds in missed periods: the safe setpoints at once, or a site's ride-through policy.

use serde::{Deserialize, Serialize};

use crate::channel_merge::clear_zero_sign;
use crate::{Description, Program};

/// The `[ride_through]` table of a scenario or a configuration. Each count is of consecutive misses.
///
/// The policy turns a short outage from a full power step into no step. It is off by default because the plant then
/// runs on a setpoint that no replica computed for that period; enable it where a step does more harm than 150 ms of
/// open-loop operation. See `journal/inverter-feedback.md`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RideThroughSettings {
    /// Up to this miss, the last applied setpoints are held.
    pub hold_until_miss: u32,
    /// By this miss, the ramped setpoints reach their safe values. The others change to theirs in it.
    pub ramp_until_miss: u32,
    /// From this miss on, the safe setpoints are held until a reset.
    pub latch_at_miss: u32,
    /// By default, those with a unit. A value between two modes or bit fields has no meaning.
    pub ramped_setpoints: Option<Vec<String>>,
    /// Among the setpoints without a declared trip range, those whose kept values are trips. By default they are inferred.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub trip_setpoints: Option<Vec<String>>,
}

impl Default for RideThroughSettings {
    fn default() -> Self {
        Self {
            hold_until_miss: 25,
            ramp_until_miss: 75,
            latch_at_miss: 500,
            ramped_setpoints: None,
            trip_setpoints: None,
        }
    }
}

/// Why [`RideThroughSettings`] are invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("ride_through: {0}")]
pub struct RideThroughError(String);

/// [`RideThroughSettings`], validated for one controller.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RideThrough {
    hold_until_miss: u32,
    ramp_until_miss: u32,
    latch_at_miss: u32,
    /// Bit `i` represents setpoint `i`.
    ramped_setpoints: u32,
    trip_setpoints: Option<u32>,
}

impl RideThrough {
    /// Validates `settings` against the setpoints in `description`.
    pub fn new(settings: &RideThroughSettings, description: &Description) -> Result<Self, RideThroughError> {
        let RideThroughSettings { hold_until_miss, ramp_until_miss, latch_at_miss, .. } = *settings;
        for (key, value, minimum) in [
            ("ramp_until_miss", ramp_until_miss, u64::from(hold_until_miss) + 1),
            ("latch_at_miss", latch_at_miss, ramp_until_miss.into()),
        ] {
            if u64::from(value) < minimum {
                return Err(RideThroughError(format!("{key} = {value} is out of range: expected at least {minimum}")));
            }
        }
        let known_names: Vec<_> = description.setpoints.iter().map(|setpoint| setpoint.name.clone()).collect();
        let parse_names = |key: &str, names: &Option<Vec<String>>| {
            let add_name = |mask: u32, name| match known_names.iter().position(|known_name| known_name == name) {
                Some(index) => Ok(mask | 1 << index),
                None => Err(RideThroughError(format!("{key} lists {name:?}, expected one of {known_names:?}"))),
            };
            names.as_ref().map(|names| names.iter().try_fold(0, add_name)).transpose()
        };
        let unit_bits = description
            .setpoints
            .iter()
            .enumerate()
            .map(|(index, setpoint)| u32::from(!setpoint.unit.is_empty()) << index);
        let ramped_setpoints = parse_names("ramped_setpoints", &settings.ramped_setpoints)?.unwrap_or(unit_bits.sum());
        let trip_setpoints = parse_names("trip_setpoints", &settings.trip_setpoints)?;
        Ok(Self { hold_until_miss, ramp_until_miss, latch_at_miss, ramped_setpoints, trip_setpoints })
    }

    /// Fails if the latch would have to guess whether the values of one of the setpoints of `program` are trips.
    pub fn check_trips(&self, program: &Program) -> Result<(), RideThroughError> {
        let setpoints = program.get_description().setpoints.iter().enumerate();
        let ambiguous =
            setpoints.filter(|&(index, _)| self.trip_setpoints.is_none() && program.has_ambiguous_trips(index));
        let names = Vec::from_iter(ambiguous.map(|(_, setpoint)| &setpoint.name));
        if names.is_empty() {
            return Ok(());
        }
        Err(RideThroughError(format!(
            "the controller keeps values of {names:?} through a miss, and does not declare whether those are trips, \
             which must pass the latch. Add the line `trip_setpoints = [...]` with the name of each setpoint whose kept \
             values are trips, such as a trip flag or a limit but no contactor, or implement get_trip_range"
        )))
    }

    /// Returns whether `trip_setpoints` lists the setpoint, or `None` without that key.
    pub(crate) fn is_trip_setpoint(&self, setpoint_index: usize) -> Option<bool> {
        self.trip_setpoints.map(|mask| mask >> setpoint_index & 1 == 1)
    }

    /// Returns whether the setpoint ramps to its safe value.
    pub fn is_ramped(&self, setpoint_index: usize) -> bool {
        self.ramped_setpoints >> setpoint_index & 1 == 1
    }
}

/// The setpoints in force at one loop's actuator. A pure state machine: its only clock is the count of misses.
#[derive(Debug, educe::Educe)]
#[educe(Clone)]
pub struct HeldSetpoints {
    program: Program,
    policy: Option<RideThrough>,
    values: Vec<f32>,
    /// During misses, the ends of the ramp: the setpoints last applied, and the safe ones for those.
    agreed: Vec<f32>,
    safe: Vec<f32>,
    /// `None` from the start or a reset until the next application, when there is nothing to ride through.
    miss_count: Option<u32>,
    is_latched: bool,
}

impl HeldSetpoints {
    /// Starts with the safe setpoints of `program`.
    pub fn new(program: &Program, policy: Option<RideThrough>) -> Self {
        let values = program.get_default_setpoints();
        let (agreed, safe) = (values.clone(), values.clone());
        Self { program: program.clone(), policy, values, agreed, safe, miss_count: None, is_latched: false }
    }

    /// Returns the setpoints that the actuator outputs.
    #[inline]
    pub fn get_values(&self) -> &[f32] {
        &self.values
    }

    /// Returns whether the policy has latched, so that it waits for a reset.
    #[inline]
    pub fn is_latched(&self) -> bool {
        self.is_latched
    }

    /// Starts with the `setpoints` that an earlier process held, as far as the controller keeps them through a miss.
    pub fn restore_setpoints(&mut self, setpoints: &[f32]) {
        if self.values != setpoints {
            self.values.copy_from_slice(setpoints);
            self.program.write_safe_setpoints(&mut self.values);
        }
    }

    /// Returns whether the controller's provisional setpoints are in force.
    #[inline]
    pub fn is_provisional(&self) -> bool {
        self.program.get_provisional_setpoints() == Some(&self.values)
    }

    /// Returns what an actuator reports that knows what it has held. Provisional setpoints have replaced no trip, so it
    /// reports the declared safe values for them.
    #[inline]
    pub fn get_feedback(&self) -> &[f32] {
        if self.is_provisional() { &self.program.law.safe_values } else { &self.values }
    }

    /// If this is false, [`Self::apply_setpoints`] accepts `setpoints`.
    #[inline]
    pub fn may_refuse_setpoints(&self, setpoints: impl Iterator<Item = f32>) -> bool {
        self.is_latched
            || self.program.get_provisional_setpoints().is_some_and(|values| setpoints.eq(values.iter().copied()))
    }

    /// Puts agreed `setpoints` in force. Returns false if the latch refuses them, or if they are provisional and would
    /// replace a trip. The period is then a miss, whose held values include any trip among `setpoints`.
    #[inline]
    pub fn apply_setpoints(&mut self, setpoints: impl Iterator<Item = f32>) -> bool {
        self.agreed.iter_mut().zip(setpoints).for_each(|(agreed, value)| *agreed = value);
        if self.is_latched {
            self.hold_agreed_trips();
            return self.values == self.agreed && self.values != self.program.law.safe_values;
        }
        if self.program.get_provisional_setpoints() == Some(&self.agreed) && self.is_holding_trip() {
            // The replicas are not absent, so these misses must not set the latch.
            self.miss_count = None;
            return false;
        }
        std::mem::swap(&mut self.values, &mut self.agreed);
        self.miss_count = Some(0);
        true
    }

    #[cold]
    fn is_holding_trip(&mut self) -> bool {
        self.safe.copy_from_slice(&self.values);
        self.program.write_safe_setpoints(&mut self.safe);
        self.safe != self.program.law.safe_values
    }

    /// The latch must not block a trip, nor raise a limit that a trip has lowered. Modes have no order.
    #[cold]
    fn hold_agreed_trips(&mut self) {
        let Self { program, policy, values, agreed, safe, .. } = self;
        for (index, held) in values.iter_mut().enumerate() {
            let (value, is_ramped) = (agreed[index], policy.is_some_and(|policy| policy.is_ramped(index)));
            let is_mode = !is_ramped
                && program.get_description().setpoints[index].unit.is_empty()
                && [value, *held].iter().all(|value| value.fract() == 0.0);
            let is_raised_limit =
                !is_mode && held.abs() < value.abs() && value.abs() < program.law.safe_values[index].abs();
            if value != *held && !is_raised_limit && program.is_trip(agreed, index, *policy, is_ramped, safe) {
                *held = value;
            }
        }
    }

    /// Advances by `period_count` missed periods, at least 1.
    pub fn note_misses(&mut self, period_count: i64) {
        let (Some(policy), Some(previous_count), false) = (self.policy, self.miss_count, self.is_latched) else {
            return self.program.write_safe_setpoints(&mut self.values);
        };
        if previous_count == 0 {
            self.agreed.copy_from_slice(&self.values);
            self.safe.copy_from_slice(&self.values);
        }
        // As without a policy, the controller may take several misses to reach its safe values.
        self.program.write_safe_setpoints(&mut self.safe);
        let miss_count = previous_count.saturating_add(period_count.try_into().unwrap_or(u32::MAX));
        (self.miss_count, self.is_latched) = (Some(miss_count), miss_count >= policy.latch_at_miss);
        if miss_count >= policy.ramp_until_miss {
            return self.values.copy_from_slice(&self.safe);
        }
        let fraction = f64::from(miss_count.saturating_sub(policy.hold_until_miss))
            / f64::from(policy.ramp_until_miss - policy.hold_until_miss);
        for index in (0..self.values.len()).filter(|&index| policy.is_ramped(index)) {
            let (start, end) = (f64::from(self.agreed[index]), f64::from(self.safe[index]));
            self.values[index] = clear_zero_sign((start + (end - start) * fraction) as f32);
        }
    }

    /// Lets setpoints be applied again. It has no effect unless the latch is set.
    pub fn reset_latch(&mut self) {
        if std::mem::take(&mut self.is_latched) {
            self.miss_count = None;
        }
    }
}
