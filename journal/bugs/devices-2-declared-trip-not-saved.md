# A declared trip was saved only if a recording setting named it

An independent test of cd37a280 found it. A controller tripped on its setpoint `breaker`. No replica wrote its state, and after a power loss
200 periods later the loop ran. A change from the trip 4 to the trip 3 was not saved either.

**Cause.** The save followed the flight recorder's trigger, which reads `trip_setpoint` and `trip_values`, and has one bit per loop.

**Fix.** `TripChanges` compares each setpoint with the declared trip ranges, in every executed step, also a late one. A change between two
trip values counts once the value repeats, because a limit that ramps within its trip range would otherwise cause a write every 24 periods.

**Test.** `the_start_the_end_and_each_settled_value_of_a_trip_is_a_change`. It replaces `the_start_and_the_end_of_a_trip_request_a_save`.

**Cost.** A second pass over the decisions on the observer's thread.
