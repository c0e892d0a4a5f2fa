# An edit blocked `trip` if no two hosts had the same file

- **Found by:** An independent test of the fixes for 0.6.0.
- **How it showed:** With a different comment on each replica's host, `trip` was refused while an edit awaited `apply`.
- **Cause:** The download needed 2 identical texts, and the client otherwise used the edited file.
- **Fix:** Without 2 identical texts, the client takes each setting that 2 of at least 3 replicas have. Comparing parsed files would still have failed
  on a setting of one host, and taking one text with the confirmed hash would have let a faulty replica name a library or remove a key.
- **Test:** `no_edit_blocks_a_trip_if_each_host_has_a_file_of_its_own` and `one_replica_can_neither_add_nor_remove_a_setting`.
- **Cost:** With such files the client waits for a third replica, or for the timeout of the others.
