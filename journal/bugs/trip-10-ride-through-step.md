# With ride-through, the power returned in a step

**Found by.** An independent test of the inverter behind the SunSpec gateway.

**How it showed.** After 2.2 s of misses, the power rose from 0 to 2,400 kW in 0.25 s.

**Cause.** Ride-through holds run mode, so its misses counted as delivery.

**Fix.** Only feedback that equals a recent output counts as delivery. After 1 s without it, the dispatch and the filters follow the held
power. The dispatch does not rise while the actuator holds less than the output.

With constant readings, the held values equalled the new outputs bit for bit, so the 1 s started only at `hold_until_miss`. An output that
would equal the feedback now differs from it in the last bit of its larger power.

**Rejected.** A flag in the feedback: it changes every device node and needs a channel.

**Tests.** `the_power_ramps_from_the_held_value_after_a_long_ride_through`, `misses_with_unchanged_held_setpoints_count_towards_an_interruption`.

**Cost.** A constant power setpoint alternates by up to 0.25 W. The first 4 misses still look like late feedback.
