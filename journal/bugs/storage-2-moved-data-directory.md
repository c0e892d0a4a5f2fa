# A moved data directory was not used after an `apply`

- **Found by:** An independent test of cd37a280.
- **How it showed:** The replicas read `applied.toml` in the new directory, created the former one, and started without the trip.
- **Cause:** `data_directory` came from the stored text, and not from the file that had led to it.
- **Fix:** The stored text gets the host's value. If the directory that it named has the node's files too, as after storage-1, the node
  refuses to choose between them.
- **Test:** `a_moved_data_directory_is_used_after_an_apply_and_a_second_one_is_refused`.
- **Cost:** None.
