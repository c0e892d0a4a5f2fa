# The RMS error exceeded its bound

- **Found by:** an independent test of cd37a280.
- **Symptom:** 0.079% against 0.02%, with all harmonics in phase.
- **Cause:** linear interpolation at the window's ends aliases the squares of high harmonics.
- **Fix:** the weights are those of a cubic B-spline.
- **Tests:** `the_rms_bound_holds_with_all_harmonics_in_phase`.
- **Cost:** all values are one sample older, and a window has two more samples.
