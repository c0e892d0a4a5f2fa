# A latch reset was ignored during a trip

**Found by.** An independent test of the inverter behind the SunSpec gateway.

**How it showed.** `is_reset_requested` was true for 3 s during a trip, and `latched` stayed.

**Cause.** The engine asked only after a miss, and a trip that passed the latch had none.

**Fix.** It asks after each application and each miss.

**Test.** `the_latch_is_reset_while_it_applies_a_trip` on processes, and `the_latch_is_reset_during_a_trip` with the checker.

**Cost.** One branch per application.
