# A lying spare blocked its removal, and a revocation with it

- **Found by:** An independent test of 9714d959.
- **How it showed:** With 2 or 3 spares, one that refused to show its audit log made each `apply` exit with 2. `--lost` had no effect.
- **Cause:** The copy used the rule of a member's replacement, which needs 3 answers or all.
- **Fix:** It needs all spares but one, for the audit log and for the telemetry. `--lost` leaves out further ones.
- **Test:** `a_spare_that_hides_its_data_does_not_block_its_removal`.
- **Cost:** Of 2 spares, one that fails leaves nothing confirmed to copy; a liar could always do that by an empty answer. Of 5 or more, 3 answers no longer suffice, since those may all be of another former shard.
