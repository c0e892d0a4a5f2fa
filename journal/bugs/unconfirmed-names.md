# An outdated file could trip another loop if the replicas missed the comparison

- **Found by:** Reading the fix of changes-2.
- **How it showed:** After two renames, a client whose comparison failed sent the trip to the loop that had lost the name, and then exited with 1.
  `set` and `schedule load` reported nothing.
- **Cause:** The file's generation was checked only after the command.
- **Fix:** For loops that were selected by unconfirmed names, a state from a later generation counts as no answer, so nothing is signed. `trip`,
  `dispatch` and `reset` then compare once more. `--all` needs no name, and goes out as before.
- **Test:** `an_outdated_file_trips_no_other_loop_if_the_replicas_miss_the_comparison`.
- **Cost:** Such a trip waits for the timeout of its first read.
