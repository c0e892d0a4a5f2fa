# A library or a core that the hosts lacked stopped all nodes for good

- **Found by:** An independent test of cd37a280.
- **How it showed:** The dry run passed, and the restarted nodes exited with 2. This is also storage-9.
- **Cause:** The check of a change and the start each had their own conditions, and the check ended early for another controller.
- **Fix:** `start_checks.rs` has the conditions of both: cores, ports, `metrics_address`, the table `device`, and those that a gateway adds.
  A restart needs its library, and `apply` compares a library at any new path. An upload repeats the check.
- **Test:** `apply_refuses_each_setting_with_which_a_node_would_not_start` and
  `apply_restarts_no_node_whose_library_is_missing_or_replaced`.
- **Cost:** Each node checks a file twice per `apply`, on its main thread.
