# A replica that joined a shard deleted its own history

- **Found by:** an independent test of cd37a280.
- **Symptom:** three hours after a replica's removal, 0 of 180 samples were left.
- **Cause:** the retention counted hours, but deleted files in the order of their creation, and copied hours are created last.
- **Fix:** files are ranked by tier and hour.
- **Test:** `copied_hours_are_deleted_by_their_time_and_not_after_the_newer_own_ones`.
- **Cost:** none.
