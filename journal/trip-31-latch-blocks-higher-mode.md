# The latch blocked a declared trip between a kept mode and the safe one

**Found by.** An independent review of the fixes.

**How it showed.** With the kept mode 1, the declared trip 2 and the safe value 3, a latched actuator stayed at 1.

**Cause.** The latch took every change towards a higher safe value as a raised limit.

**Fix.** An integer trip of a setpoint without a unit or a ramp replaces any value outside the declared trip range. Between two declared
trips below the safe value the lower one still stays, because they may be limits.

**Test.** `a_declared_trip_replaces_a_lower_kept_mode_but_no_lower_limit`.

**Cost.** None outside the latch.
