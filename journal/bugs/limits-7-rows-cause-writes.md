# A schedule's rows multiplied the writes of the checkpoints

- **Found by:** an independent test of cd37a280.
- **Symptom:** 24 to 77 GB a day instead of 2.6.
- **Cause:** every change of the command bytes asked for a write.
- **Fix:** a change of only the rows does not, except for the last row, which holds without the time.
- **Test:** `the_rows_of_a_schedule_cause_no_write_of_the_checkpoints`.
- **Cost:** after a power loss, the first step needs a frame with the rows.
