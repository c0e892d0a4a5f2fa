# An incoming member did not copy removed loops

- **Found by:** an independent test of cd37a280.
- **Symptom:** three replacements lost their history, with exit status 0.
- **Cause:** the copy was an export of the active loops, with the present columns and rate.
- **Fix:** the copy is a [repair](../history-repair.md), which takes the loops, columns and rates that 2 peers hold.
- **Test:** `every_row_within_the_retention_survives_successive_faults_and_changed_settings`.
- **Cost:** the former members must run 0.6.0.
