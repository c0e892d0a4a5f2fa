# `check-iec61850` ignored misses before the first setpoints

- **Found by:** an independent test of cd37a280.
- **Symptom:** it passed with "Missed: 0" after 90 miss messages.
- **Cause:** the count began at the first period with setpoints.
- **Fix:** it begins at the first message.
- **Tests:** `a_check_counts_the_misses_before_the_first_setpoints`.
- **Cost:** none.
