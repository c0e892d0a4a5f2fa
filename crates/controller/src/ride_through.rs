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
    /// A key of earlier configurations and recordings. The controller declares its trips.
    #[doc(hidden)]
    #[serde(skip_serializing)]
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
        let add_name = |mask: u32, name| match known_names.iter().position(|known_name| known_name == name) {
            Some(index) => Ok(mask | 1 << index),
            None => Err(RideThroughError(format!("ramped_setpoints lists {name:?}, expected one of {known_names:?}"))),
        };
        let unit_bits = description
            .setpoints
            .iter()
            .enumerate()
            .map(|(index, setpoint)| u32::from(!setpoint.unit.is_empty()) << index);
        let ramped_setpoints = match &settings.ramped_setpoints {
            Some(names) => names.iter().try_fold(0, add_name)?,
            None => unit_bits.sum(),
        };
        Ok(Self { hold_until_miss, ramp_until_miss, latch_at_miss, ramped_setpoints })
    }

    /// Returns whether the setpoint ramps to its safe value.
    pub fn is_ramped(&self, setpoint_index: usize) -> bool {
        self.ramped_setpoints >> setpoint_index & 1 == 1
    }
}

/// The setpoints in force at one loop's actuator. A pure state machine: its only clock is the count of misses.
///
/// It is the only proof that a loop has no trip, so it is never stored. A new one holds the controller's unknown-state
/// setpoints until it applies others, and never returns to them.
#[derive(Clone, Debug)]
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
    /// The last agreed setpoints were those of the unknown state, and were refused. The next miss is not for lack of replicas.
    is_refusing: bool,
    is_state_unknown: bool,
}

impl HeldSetpoints {
    /// Starts with the unknown-state setpoints of `program`, or else with its safe ones.
    pub fn new(program: &Program, policy: Option<RideThrough>) -> Self {
        let values = program.get_unknown_state_setpoints().map_or_else(|| program.get_default_setpoints(), Vec::from);
        let (program, agreed, safe) = (program.clone(), values.clone(), values.clone());
        let is_state_unknown = program.get_unknown_state_setpoints().is_some();
        Self {
            program,
            policy,
            values,
            agreed,
            safe,
            miss_count: None,
            is_latched: false,
            is_refusing: false,
            is_state_unknown,
        }
    }

    /// For a reader of a recording that starts later than the process: one that holds the safe setpoints, and no trip.
    pub fn new_running(program: &Program, policy: Option<RideThrough>) -> Self {
        Self { values: program.get_default_setpoints(), is_state_unknown: false, ..Self::new(program, policy) }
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

    /// Returns whether the actuator cannot rule out that it held a trip before its start.
    #[inline]
    pub fn is_state_unknown(&self) -> bool {
        self.is_state_unknown
    }

    /// If this is false, [`Self::apply_setpoints`] accepts `setpoints`.
    #[inline]
    pub fn may_refuse_setpoints(&self, setpoints: impl Iterator<Item = f32>) -> bool {
        self.is_latched
            || self.program.get_unknown_state_setpoints().is_some_and(|values| setpoints.eq(values.iter().copied()))
    }

    /// Puts agreed `setpoints` in force. Returns false if the latch refuses them, or if they are those of the unknown state
    /// and this actuator knows better. The period is then a miss, whose held values include any trip among other `setpoints`.
    #[inline]
    pub fn apply_setpoints(&mut self, setpoints: impl Iterator<Item = f32> + Clone) -> bool {
        let unknown = self.program.get_unknown_state_setpoints();
        if unknown.is_some_and(|values| setpoints.clone().eq(values.iter().copied())) {
            self.is_refusing = !self.is_state_unknown;
            return !self.is_refusing;
        }
        self.agreed.iter_mut().zip(setpoints).for_each(|(agreed, value)| *agreed = value);
        if self.is_latched {
            self.hold_agreed_trips();
            return self.values == self.agreed && self.values != self.program.law.safe_values;
        }
        std::mem::swap(&mut self.values, &mut self.agreed);
        (self.miss_count, self.is_refusing, self.is_state_unknown) = (Some(0), false, false);
        true
    }

    /// The latch must not block a trip. It must not weaken one either: by raising a limit, or by the value for the unknown
    /// state, which is safe with or without a trip. Other modes have no order.
    #[cold]
    fn hold_agreed_trips(&mut self) {
        let Self { program, policy, values, agreed, .. } = self;
        for (index, (held, &value)) in values.iter_mut().zip(&*agreed).enumerate() {
            let is_mode = !policy.is_some_and(|policy| policy.is_ramped(index))
                && program.get_description().setpoints[index].unit.is_empty()
                && [value, *held].iter().all(|value| value.fract() == 0.0);
            let is_weaker = match is_mode {
                true => {
                    program.is_trip(index, *held)
                        && program.get_unknown_state_setpoints().is_some_and(|unknown| unknown[index] == value)
                        && program.get_trip_setpoints()[index] != value
                }
                false => held.abs() < value.abs() && value.abs() < program.law.safe_values[index].abs(),
            };
            if program.is_trip(index, value) && !is_weaker {
                *held = value;
            }
        }
    }

    /// Replaces the unknown-state setpoints, if it holds those, by those of an operator's trip. A controller whose loop has had no
    /// command may ignore the former.
    pub fn assume_trip(&mut self) {
        if std::mem::take(&mut self.is_state_unknown) {
            self.values.copy_from_slice(self.program.get_trip_setpoints());
        }
    }

    /// Advances by `period_count` missed periods, at least 1.
    pub fn note_misses(&mut self, period_count: i64) {
        let is_refusing = std::mem::take(&mut self.is_refusing);
        if self.is_state_unknown {
            return;
        }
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
        let miss_count = if is_refusing { miss_count.min(policy.ramp_until_miss) } else { miss_count };
        (self.miss_count, self.is_latched) = (Some(miss_count), miss_count >= policy.latch_at_miss && !is_refusing);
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
