# `--to T --last D` exported another range

- **Found by:** an independent test of cd37a280.
- **Symptom:** run at T, it began a second early and lacked its last second.
- **Cause:** the end was clamped to a second ago before the duration was subtracted.
- **Fix:** the start follows from the requested end. The export waits for an end that is near, and says so if it cuts a later one.
- **Test:** `an_export_has_the_requested_loop_range_and_rate_whatever_the_file_says`.
- **Cost:** up to 3 s.
