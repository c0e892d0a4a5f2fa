# `status` and `backup` used a library that awaited `apply`

- **Found by:** An independent test of the fixes for 0.6.0.
- **How it showed:** Commands were labelled with the new library's fields, and `backup` failed with a wrong cause.
- **Cause:** Only another generation made these commands use the replicas' file.
- **Fix:** So does a library whose fingerprint no shard runs. If the running one has left the host, they use the names that the replicas report.
- **Test:** `status_and_backup_use_the_running_library_while_an_edit_names_another`.
- **Cost:** One more request to the replicas in generation 0, if the file names a library.
