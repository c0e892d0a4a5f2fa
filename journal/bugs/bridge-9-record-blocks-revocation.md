# A missing record blocked a key's revocation

**Found by.** An independent test of the fixes to the gateways.

**How it showed.** After a loop's entry was deleted from `equipment.toml`, `apply` failed for an edit that concerned no equipment.

**Cause.** A device node repeated the checks of its start for every change.

**Fix.** It skips the records for a change that leaves it running with the same equipment. The workstation also refused every change after the disproof of a loop with two tables at one address, since it judged each record alone; it now skips that whole loop. It also skips each site whose actuator node keeps running, so a file that is unreadable, or was commissioned for a later edit, blocks no revocation.

**Test.** `a_missing_record_does_not_block_a_change_that_leaves_the_node_running`, `a_disproven_loop_with_two_tables_at_one_address_blocks_no_change`, `a_record_for_another_table_blocks_only_a_change_of_its_site`.

**Cost.** None: the node could not have started with its former file either.
