# `--interval-s` started with a false gap

- **Found by:** an independent test of cd37a280.
- **Symptom:** each loop with a negative UTC offset had a gap row first.
- **Cause:** the first row was expected without the offset.
- **Fix:** any sample in the first window gives the offset.
- **Test:** `a_negative_offset_makes_no_gap_before_the_first_row_of_a_long_interval`.
- **Cost:** none.
