# An `arm` that failed ended the latch for reversed power

**Found by.** An independent test of cd37a280.

**How it showed.** After "no response", the site ran at -510 kW for a command of 500 kW.

**Cause.** The latch was cleared before the first stage.

**Fix.** It is cleared when the last stage has been read back.

**Test.** `an_arm_that_fails_does_not_end_the_latch_for_reversed_power`.

**Cost.** None.
