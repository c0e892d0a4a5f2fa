# In standby, a cleared trip returned

**Found by.** An independent test of the inverter behind the SunSpec gateway.

**How it showed.** 60.12 Hz for 0.2 s, or a restart of the replicas, raised `tripped` again with an old or false cause.

**Cause.** Until the breaker closed, each step required the 300 s anew, and after lost state the open breaker counted as a trip.

**Fix.** A cleared trip stays cleared. A run command closes the breaker once the grid is in the enter-service ranges, and is reported as
deferred until then.

**Test.** `a_trip_that_has_cleared_in_standby_does_not_return`.

**Cost.** None.
