# The power oscillated at 50 Hz with Sampled Values

- **Found by:** an independent test of cd37a280.
- **Symptom:** the setpoint swung by 350 kW at 14 Hz.
- **Cause:** the site's own power turns the voltage's phase, and the unfiltered estimate fed that back as frequency.
- **Fix:** a low-pass filter of two stages, with 0.08 and 0.07 s, within 1 Hz of nominal. See [grid-frequency](../grid-frequency.md).
- **Tests:** `dynamic_containment_is_stable_and_complete_within_1_s_on_a_reactance_of_0_2_pu`.
- **Cost:** the response takes up to 1 s to reach 95%.
