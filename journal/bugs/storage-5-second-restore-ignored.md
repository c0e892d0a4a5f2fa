# A second `restore` was ignored

- **Found by:** An independent test of cd37a280.
- **How it showed:** With the file of the backup, it made generation 100000 again. The nodes had 100001, and ran their old commands
  untripped.
- **Cause:** The generation followed from the backup alone.
- **Fix:** It is at least the Unix time in seconds. A clock that is plainly behind keeps the former rule.
- **Test:** `a_second_restore_with_the_backups_file_outranks_the_generations_since_the_first`. The test of the former rule now runs with a
  clock in 1970.
- **Cost:** Generations have 10 digits after a restore.
