# A damaged audit file was never repaired

- **Found by:** an independent test of cd37a280.
- **Symptom:** after one replica after another had its file overwritten, a confirmed trip was gone from `audit`.
- **Cause:** the repair trusted `compared_until`, whatever had happened to the files since.
- **Fix:** `checksums.json` has the size and hash of each file. Any change but an append resets `compared_until`. Looking for lines that do not parse
  was rejected: it misses a truncation, a deleted file and a changed digit. An unreadable file counts as damaged, and no longer fails the request.
- **Tests:** `a_damaged_file_is_repaired_although_its_time_was_compared`, `each_change_but_an_append_is_damage_once`.
- **Cost:** the log is read once after each start and daily. The first start of this release compares all 90 days.
