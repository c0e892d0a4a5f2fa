# `apply` of another `data_directory` discarded every command and trip

- **Found by:** An independent test of cd37a280.
- **How it showed:** All nodes restarted on empty directories, with exit status 0.
- **Cause:** The key counted as any other setting that needs a restart.
- **Fix:** A node refuses an uploaded file whose `data_directory` is not where its data is, unless it runs with `--data-directory`. Without
  a report from any node, `apply` compares the file with that of `--from`.
- **Test:** `apply_refuses_each_setting_with_which_a_node_would_not_start`.
- **Cost:** Hosts with different values of that key need `--data-directory` for an `apply`.
