# edits-4: an offline change to a controller without parameters did not mention the values of `set`

- **Found by** an independent test of ffcf00ea. It also shows in cd37a280.
- **How it showed:** `apply --keep commands` on stopped nodes printed no warning, and a loop with a `set` then failed every step.
- **Cause:** the warning depended on the parameters of the new controller, and the values are those of the former one.
- **Fix:** it depends only on the conversion. The loop still has its safe setpoints until `rollback --to-file`: `apply` cannot check the states of stopped nodes (storage-14).
- **Test:** `parameter_edits::an_offline_change_to_a_controller_without_parameters_names_the_unchecked_values`.
- **Cost:** none.

**Later.** `apply` now [reads the states of stopped replicas](../changes-of-stopped-nodes.md), and refuses before anything changes. `stopped_changes.rs` has the tests, in place of that of the warning.
