# A liar made `audit` list commands twice

- **Found by:** an independent test of f7171915.
- **Symptom:** 360 of 30,000 were repeated, unmarked. This was a regression of reading in windows.
- **Cause:** it moved earlier records into a window, and only the entries that overlapped in the previous one were remembered.
- **Fix:** all entries whose records a window can fetch again are remembered.
- **Test:** `an_entry_that_one_replica_moves_into_later_windows_is_listed_once`.
- **Cost:** the entries of 60 s stay in memory.
