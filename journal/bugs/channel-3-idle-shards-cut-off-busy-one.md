# Idle shards cut off the reading of a busy one

- **Found by:** an independent test of f7171915.
- **Symptom:** `audit` listed 0 of 10,001 entries at 600 kB/s. This was a regression of the shared reader.
- **Cause:** the cutoff came once three quarters of all replicas had finished.
- **Fix:** it also waits for all but one member of each of the replica's shards.
- **Test:** `idle_shards_set_no_cutoff_for_the_members_of_a_busy_one`.
- **Cost:** none.
