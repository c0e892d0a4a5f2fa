# An export had another loop's measurements

- **Found by:** an independent test of cd37a280.
- **Symptom:** while an edit of `loops` awaited `apply`, the loop `west` was exported with the values of `east`.
- **Cause:** the ids came from the local file.
- **Fix:** they come from the configuration that 2 replicas run, as for commands. Without that, nothing is exported, and the exit status is 1.
- **Test:** `an_export_has_the_requested_loop_range_and_rate_whatever_the_file_says`.
- **Cost:** one more round trip.
