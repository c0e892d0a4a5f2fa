# A valid schedule was refused after a lower rating

- **Found by:** an independent test of cd37a280.
- **Symptom:** the refusal named a value that the file did not have.
- **Cause:** the replicas checked the continued rows against the new ranges.
- **Fix:** they skip the leading rows that the present schedule has.
- **Test:** `a_schedule_continues_rows_that_are_out_of_range_since_a_set`.
- **Cost:** none.
