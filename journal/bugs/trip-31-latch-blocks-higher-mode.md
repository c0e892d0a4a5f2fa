# The latch blocked a declared trip between a kept mode and the safe one

**Found by.** An independent review of the fixes.

**How it showed.** With the kept mode 1, the declared trip 2 and the safe value 3, a latched actuator stayed at 1.

**Cause.** The latch took every change towards a higher safe value as a raised limit.

**Fix.** A setpoint without a unit or a ramp is a mode while its values are integers. Modes have no order, so any trip replaces the held value,
also another trip. A limit that has integer values needs a unit or an entry in `ramped_setpoints` to stay at its lowest trip.

**Tests.** `a_declared_trip_replaces_a_lower_kept_mode_but_no_lower_limit`, `a_trip_of_a_mode_replaces_a_lower_one_below_the_safe_value`, and on
processes `the_latch_passes_a_higher_trip_but_no_contactor_and_does_not_guess`.

**Cost.** None outside the latch.
