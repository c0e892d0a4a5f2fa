# A disconnection proved a revert timer that did nothing

**Found by.** An independent test of the fixes to the gateways.

**How it showed.** The inverter disconnected while commissioning waited for the timer, and the loop was commissioned.

**Cause.** Any end of the power counted as the timer's.

**Fix.** While a contact is open, the setpoint must also read back the revert value.

**Test.** `a_disconnection_does_not_prove_a_revert_timer`.

**Cost.** None.
