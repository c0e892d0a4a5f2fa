# A full budget deleted samples at 1 Hz beside fast ones

- **Found by:** an independent test of cd37a280.
- **Symptom:** the slow tier never got much over half the budget.
- **Cause:** the larger tier gave way.
- **Fix:** all fast files go first, a fast batch displaces no slow file, and nothing goes for a reserve that an empty history would not leave.
- **Test:** `no_slow_sample_is_deleted_while_a_fast_one_remains_or_for_a_fast_one`, `a_reserve_that_an_empty_history_would_not_leave_deletes_nothing`.
- **Cost:** a budget that the slow tier fills keeps no fast samples.
