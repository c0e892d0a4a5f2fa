# A correction of the time left a loop that accepted no trip

- **Found by:** an independent test of cd37a280.
- **Symptom:** `trip` reported `unreachable` for good.
- **Cause:** two expiries were clamped to one time, and the state no longer decoded.
- **Fix:** every change of the stored times restores their nesting.
- **Test:** `a_correction_of_the_time_that_makes_two_expiries_equal_leaves_a_loop_that_trips`.
- **Cost:** none.
