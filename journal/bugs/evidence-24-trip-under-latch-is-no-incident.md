# A trip under the latch was saved only as a miss

Found by an independent test of the latch. The device nodes saved it as `major`, which a request can replace, and `check`
listed it as "missed a deadline".

**Cause.** Since the fix of the latch, a trip passes it as the setpoints of a miss. `TriggerDetector` looked for trips only in applications.

**Fix.** It also looks at the setpoints of misses. The declared safe value is left out, since a user may list it among
`trip_values`, and every miss would then be a trip.

**Test.** `a_trip_that_passes_the_latch_is_a_trigger_unless_it_is_the_declared_safe_value`.

**Cost.** None on the 2 ms path.
