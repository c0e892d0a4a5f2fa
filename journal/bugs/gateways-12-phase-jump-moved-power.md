# A phase jump of 5 degrees commanded 375 kW

- **Found by:** an independent test of cd37a280.
- **Symptom:** the pulse lasted 60 ms.
- **Cause:** a jump read as a frequency for two cycles.
- **Fix:** the frequency is held while the estimates do not lie on a line. See [grid-frequency](../grid-frequency.md).
- **Tests:** `jumps_of_up_to_20_degrees_around_a_fault_of_any_depth_hardly_change_the_frequency`, `the_power_stays_through_a_phase_jump_and_returns_at_once_after_a_collapse`.
- **Cost:** a true step of the frequency shows after up to 4 cycles instead of 2.
