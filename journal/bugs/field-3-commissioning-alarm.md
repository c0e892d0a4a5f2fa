# Commissioning ignored an alarm that started during its proof

**Found by.** An independent test of cd37a280.

**How it showed.** The test power flowed for 6 s after an overtemperature alarm, with exit status 0.

**Cause.** The controller ran on the readings only once, before the question.

**Fix.** `ProofMonitor` continues that run on each cycle's readings, and also checks their plausibility and the heartbeat.

**Test.** `an_alarm_or_a_limit_that_starts_during_the_proof_ends_its_power_and_disproves_nothing`.

**Cost.** One implausible response ends a proof, which must then be repeated.
