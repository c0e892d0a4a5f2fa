# A collapse and a phase jump tripped the site for an overfrequency

- **Found by:** an independent test of cd37a280.
- **Symptom:** the trip came at a steady 60 Hz.
- **Cause:** the collapse had no frequency, the jump then read as 63 Hz, and the controller counts time without a reading towards an excursion.
- **Fix:** the frequency is held through both, and the first one after any gap must be steady. See [grid-frequency](../grid-frequency.md).
- **Tests:** `the_power_stays_through_a_phase_jump_and_returns_at_once_after_a_collapse`, `no_frequency_is_held_for_over_5_s_of_a_collapse_or_across_a_long_gap`.
- **Cost:** the first frequency needs 3.5 cycles instead of 2.
