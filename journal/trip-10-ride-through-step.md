# With ride-through, the power returned in a step

**Found by.** An independent test of the inverter behind the SunSpec gateway.

**How it showed.** After 2.2 s of misses, the power rose from 0 to 2,400 kW in 0.25 s.

**Cause.** Ride-through holds run mode, so its misses counted as delivery.

**Fix.** Only feedback that equals a recent output counts as delivery. After 1 s without it, the dispatch and the filters follow the held
power. The dispatch does not rise while the actuator holds less than the output.

**Test.** `the_power_ramps_from_the_held_value_after_a_long_ride_through`.

**Cost.** None. Held values that equal the outputs bit for bit still count as delivery, since the controller cannot tell them apart.

**Open.** In those periods the equipment has exactly the controller's output, so every reading and the feedback equal those of an
application. The 1 s therefore starts at `hold_until_miss`. Telling them apart needs a flag in the feedback of every device node, and a channel
for it. The expected failure is `known_issue_misses_with_unchanged_held_setpoints_count_towards_an_interruption`.
