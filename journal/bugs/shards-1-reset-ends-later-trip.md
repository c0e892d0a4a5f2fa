# A slow `reset` ended a trip that was issued after it

- **Found by:** an independent test of cd37a280.
- **Symptom:** the confirmed trip was gone.
- **Cause:** an intervening trip was detected only from the first read on.
- **Fix:** a `reset` is ordered by its time of issue, like a retry.
- **Test:** `a_delayed_request_is_refused_only_after_a_later_one_that_replaces_it`.
- **Cost:** between workstations, that order is their clocks'.
