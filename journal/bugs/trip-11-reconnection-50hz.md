# At 50 Hz the site jumped to 1,690 kW on reconnection

**Found by.** An independent test of the reference inverter.

**How it showed.** A trip cleared at 49.6 Hz, and the power was 1,690 kW at once instead of 42 kW after 5 s.

**Cause.** The enter-service ramp limited only the dispatch, and Dynamic Containment added to it.

**Fix.** The ramp limits the sum. The 60 Hz droop keeps its priority, which the comparison with OpenDER requires.

**Test.** `dynamic_containment_keeps_the_enter_service_ramp`.

**Cost.** Less frequency response for 300 s after a reconnection.

**Open at 60 Hz.** The ramp and the comparison exclude each other. After a reconnection at 59.6 Hz with a command of 250 kW, OpenDER 2.2.0
gives 548 kW after 10 s, this controller 300 kW, and the ramp allows 84 kW (`known_issue_the_droop_keeps_the_enter_service_ramp`).
Limiting the sum at 60 Hz too passes that test, and fails `the_return_to_service_matches_opender`: at 59.9 Hz and 335 s the ramp allows
291.7 kW, and OpenDER gives 298.1 kW. A limit slightly above the ramp would pass both only because the stored rows miss the larger differences.
