# The latch blocked a trip to a limit of 0%

An independent test of the fixes latched a controller that keeps limits from 0 to 50% through a miss. A confirmed trip to 0% left
the device at 100%.

**Cause.** The fix of trip-8 takes a kept value for a quantity if the value half-way to the safe one is kept too.

The same rule passed a kept power without a unit, which 0.3.0 blocked if it was ramped, and let a limit rise from 0 to 40%.

**Fix.** A controller can declare its trips with `get_trip_range`. Without that, a ramped or fractional value is a quantity like one with a
unit. A lowered limit is a trip if it is 0, is not ramped, or its kept range ends before the safe value. No lowered limit rises under the latch.

**Ambiguous setpoints.** A contactor and a trip flag that are both kept have the same declaration in 0.3.0: no unit, the safe value 0,
and a `write_safe_setpoints` that leaves them alone. So have a ramped mode and a quantity, and a limit and a cooling. No rule can block one and
pass the other, so an actuator node with a latch refuses such a controller until `trip_setpoints` or `get_trip_range` decides. The key needs no
rebuild, which could change the controller's fingerprint. Recordings and scenarios without it keep the inference.

**Tests.** `the_latch_admits_a_trip_to_a_limit_of_zero`, `the_latch_lowers_a_kept_limit_and_never_raises_it`,
`the_latch_refuses_a_kept_quantity_with_or_without_a_unit`, `a_declared_trip_range_replaces_the_inference`,
`a_latch_that_would_have_to_guess_the_trips_is_refused`, `trip_setpoints_decide_for_a_setpoint_that_is_kept_at_any_value`, and on processes
`the_latch_passes_a_higher_trip_but_no_contactor_and_does_not_guess`.

**Cost.** Under the latch, up to one more call of `write_safe_setpoints` per undeclared setpoint, and fewer for declared ones.
A site with such a setpoint and `[ride_through]` needs one more line when it upgrades.
