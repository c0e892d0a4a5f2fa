# A missing record blocked a key's revocation

**Found by.** An independent test of the fixes to the gateways.

**How it showed.** After a loop's entry was deleted from `equipment.toml`, `apply` failed for an edit that concerned no equipment.

**Cause.** A device node repeated the checks of its start for every change.

**Fix.** It skips the records for a change that leaves it running with the same equipment.

**Test.** `a_missing_record_does_not_block_a_change_that_leaves_the_node_running`.

**Cost.** None: the node could not have started with its former file either.
