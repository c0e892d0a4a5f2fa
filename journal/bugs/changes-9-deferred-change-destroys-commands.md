# A deferred change that never ran destroyed commands

- **Found by:** An independent test of cd37a280.
- **How it showed:** Undoing a deferred removal tripped the running loop, and a replaced `--keep nothing` outranked `--keep everything`.
- **Cause:** `apply` planned from the stored generation.
- **Fix:** If 3 members of each shard still run an earlier one, an edited file is planned from that, with the deferred renames. Otherwise
  the plan also lists what is yet to take effect. See [plan-lineage](../plan-lineage.md).
- **Test:** `undoing_a_deferred_removal_keeps_the_command_also_beside_a_stopped_replica`, `a_replaced_keep_nothing_discards_no_command` and
  `an_edit_after_a_deferred_change_keeps_its_renames_and_asks_again_for_its_removals`.
- **Cost:** Such an edit needs `--allow-removal` and `--keep` again.
