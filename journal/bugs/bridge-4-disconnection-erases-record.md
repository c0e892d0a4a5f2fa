# A disconnection during commissioning erased the earlier record

**Found by.** An independent test of the fixes to the gateways.

**How it showed.** The nodes then refused equipment that had passed before.

**Cause.** Any end of the test power counted as a revert timer that writes do not restart.

**Fix.** That needs closed contacts, and a setpoint that has read back its safe value. Otherwise the proof fails and disproves nothing. The same holds for a function that is disabled by a disconnection. Only a contact that the proof has seen closed counts: the first fix refused a loop whose meter always has `701.ConnSt` = 0.

**Test.** `an_alarm_or_a_limit_that_starts_during_the_proof_ends_its_power_and_disproves_nothing`, and `simulation/proof_interruptions.rs`.

**Cost.** None.
