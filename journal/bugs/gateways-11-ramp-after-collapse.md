# The site ramped from 0 after a voltage below 0.1 pu

- **Found by:** an independent test of cd37a280.
- **Symptom:** 1 s after the return it had 236 of 1,500 kW.
- **Cause:** without a frequency the controller stood by instead of ceasing, so its resume timeout ran.
- **Fix:** the frequency is held for up to 5 s of a collapse. See [grid-frequency](../grid-frequency.md).
- **Tests:** `the_power_stays_through_a_phase_jump_and_returns_at_once_after_a_collapse`.
- **Cost:** with an undervoltage trip time above 5 s, a longer collapse still ends in the slow ramp.
