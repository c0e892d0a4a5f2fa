# A disconnection proved a revert timer that did nothing

**Found by.** An independent test of the fixes to the gateways.

**How it showed.** The inverter disconnected while commissioning waited for the timer, and the loop was commissioned.

**Cause.** Any end of the power counted as the timer's.

**Fix.** While a contact is open, the setpoint must also read back the revert value. That alone still passed an inverter that stopped without opening a contact, as a review showed in the simulation. Requiring the read-back always would refuse equipment that reverts only its output. So unless the read-back shows the reversion with closed contacts, the test runs again: after a stop of another cause the power does not start, or does not end.

**Test.** `a_disconnection_does_not_prove_a_revert_timer`, `a_stop_that_opens_no_contact_does_not_prove_a_revert_timer`.

**Cost.** Such equipment has the test power twice.
