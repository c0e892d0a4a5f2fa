# With `mode` in `ramped_setpoints`, the latch refused a trip

**Found by.** An independent test of the reference inverter.

**How it showed.** A confirmed operator's trip left a latched site in standby.

**Cause.** Only a setpoint that is not ramped could be a trip.

**Fix.** What is a trip no longer depends on `ramped_setpoints`; see `trip-8-latch-passes-power.md`.

**Test.** `a_trip_passes_the_latch_without_the_power_whatever_is_kept_or_ramped`.

**Cost.** None.
