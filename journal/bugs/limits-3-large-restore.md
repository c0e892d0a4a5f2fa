# `restore` refused a backup for its size

- **Found by:** An independent test of cd37a280.
- **How it showed:** 2,200 states of 16 kB gave a file of 70 MB, and running nodes accept 64 MiB. The message named no remedy.
- **Cause:** The start states are in the configuration file, and the upload has a limit, because every node parses that file in memory.
- **Fix:** `restore` signs such a file without sending it, and asks for the copy and the restart that stopped nodes need too. An `apply`
  after the start drops the start states, even if the file is unedited. No higher limit would cover the largest site, whose states have 1.6
  GB.
- **Test:** `a_restore_whose_file_is_too_large_for_running_nodes_takes_effect_at_their_restart`.
- **Cost:** Above 64 MiB the operator copies the file, and the status is 1.
