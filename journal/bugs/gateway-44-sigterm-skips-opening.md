# SIGTERM could skip the opening write

**Found by.** An independent test of the gateway's fixes.

**How it showed.** With two tables and a safe value that disconnects, 1 of 12 inverters stayed connected in each stop. The node exited with 0 and logged nothing.

**Cause.** A table skipped its switch to wait for the other table's read. That read came during its function writes, so no opening counted as pending at the end of its cycle.

**Fix.** A stopping node repeats a cycle that has skipped a switch.

**Test.** `a_stopping_node_opens_a_switch_that_has_waited_for_another_table`.

**Cost.** At most one more cycle per stop.
