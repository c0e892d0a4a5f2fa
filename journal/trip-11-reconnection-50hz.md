# At 50 Hz the site jumped to 1,690 kW on reconnection

**Found by.** An independent test of the reference inverter.

**How it showed.** A trip cleared at 49.6 Hz, and the power was 1,690 kW at once instead of 42 kW after 5 s.

**Cause.** The enter-service ramp limited only the dispatch, and Dynamic Containment added to it.

**Fix.** The ramp limits the sum. The 60 Hz droop keeps its priority, which the comparison with OpenDER requires.

**Test.** `dynamic_containment_keeps_the_enter_service_ramp`.

**Cost.** Less frequency response for 300 s after a reconnection.
