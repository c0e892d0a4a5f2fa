//! The setpoint values that a controller declares as trips. They outlast misses and pass the ride-through latch.

use crate::{DescriptionError, Program};

/// Values with which [`Program::check_trips`] calls `write_safe_setpoints`: modes, flags and quantities.
const PROBE_VALUES: [f32; 12] = [-1.0, 0.0, 0.5, 1.0, 2.0, 3.0, 4.0, 5.0, 6.0, 7.0, 20.0, 1000.0];

impl quorumloop_arbiter::SafeState for Program {
    #[inline]
    fn is_trip(&self, index: usize, value: f32) -> bool {
        Program::is_trip(self, index, value)
    }

    fn write_safe_setpoints(&self, outputs: &mut [f32]) {
        Program::write_safe_setpoints(self, outputs);
    }
}

impl Program {
    /// Returns whether `value` is within the [trip range](crate::Controller::get_trip_range) of setpoint `index`.
    #[inline]
    pub fn is_trip(&self, index: usize, value: f32) -> bool {
        self.law.trip_ranges[index].as_ref().is_some_and(|range| range.contains(&value))
            && value != self.law.safe_values[index]
    }

    /// Puts each trip among `previous` back into `held`, unless that has a trip for the same setpoint.
    #[inline]
    pub(crate) fn restore_trips(&self, previous: &[f32], held: &mut [f32]) {
        for (index, (&previous, held)) in previous.iter().zip(held).enumerate() {
            if self.is_trip(index, previous) && !self.is_trip(index, *held) {
                *held = previous;
            }
        }
    }

    /// Fails unless the controller declares what an actuator node needs in order to lose no trip.
    pub fn check_trips(&self) -> Result<(), DescriptionError> {
        let (law, description) = (&self.law, self.get_description());
        let create_error = |reason| Err(DescriptionError { controller_name: description.name.clone(), reason });
        for (index, setpoint) in description.setpoints.iter().enumerate() {
            let (name, trip_value) = (&setpoint.name, law.trip_setpoints[index]);
            match &law.trip_ranges[index] {
                None if self.is_setpoint_kept(index) => {
                    return create_error(format!(
                        "write_safe_setpoints keeps values of setpoint {name:?}, which has no trip range. Implement \
                         get_trip_range (in C, quorumloop_get_trip_range), with an empty range if they are no trips"
                    ));
                }
                Some(range) if !range.is_empty() && law.unknown_state_setpoints.is_none() => {
                    return create_error(format!(
                        "setpoint {name:?} has trips, so a restarted actuator node needs the setpoints for the unknown \
                         state. Implement get_unknown_state_setpoints (in C, quorumloop_write_unknown_state_setpoints)"
                    ));
                }
                // An actuator node applies the trip setpoints in place of whatever trip it holds.
                Some(range) if !range.is_empty() && !self.is_trip(index, trip_value) => {
                    return create_error(format!(
                        "an operator's trip gives setpoint {name:?} the value {trip_value}, which would end its trips. \
                         Let get_trip_setpoints (in C, quorumloop_write_trip_setpoints) give its strongest trip, within \
                         {range:?} and other than the safe value"
                    ));
                }
                None if trip_value != law.safe_values[index] => {
                    return create_error(format!(
                        "an operator's trip gives setpoint {name:?} the value {trip_value}, which a miss would end. \
                         Implement get_trip_range (in C, quorumloop_get_trip_range), with an empty range if it is no trip"
                    ));
                }
                _ => {}
            }
        }
        match &law.unknown_state_setpoints {
            Some(values) if [&law.safe_values, &law.trip_setpoints].contains(&values) => create_error(format!(
                "the unknown-state setpoints {values:?} equal the safe values or the trip setpoints, so feedback could \
                 not tell them apart"
            )),
            _ => Ok(()),
        }
    }

    /// Returns whether a miss gives the same setpoints under `other`, for each probe of each setpoint.
    pub(crate) fn has_same_safe_setpoints(&self, other: &Self) -> bool {
        let probes = (0..self.law.safe_values.len()).flat_map(|index| PROBE_VALUES.map(|value| (index, value)));
        probes.into_iter().all(|(index, value)| {
            let [own, others] = [self, other].map(|program| {
                let mut held = self.get_default_setpoints();
                held[index] = value;
                program.write_safe_setpoints(&mut held);
                held
            });
            own == others
        })
    }

    /// Returns whether misses leave setpoint `index` constant at another value than the safe one, for any probe.
    fn is_setpoint_kept(&self, index: usize) -> bool {
        let safe_value = self.law.safe_values[index];
        PROBE_VALUES.into_iter().chain([safe_value / 2.0]).any(|value| {
            let mut held = self.get_default_setpoints();
            held[index] = value;
            let [first, second] = [(); 2].map(|()| {
                self.write_safe_setpoints(&mut held);
                held[index]
            });
            first == second && first != safe_value
        })
    }
}
