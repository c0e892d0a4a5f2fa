# A new disk applied a remaining `carry_over` line

A review of the code found it. When a change recurred, a replaced host discarded its state by the line of the first
time, while the others asked for a new one.

**Cause.** Only the disk counted the lines that had been applied.

**Fix.** A replica without a file counts each discarding line in its configuration as applied.

**Test.** `a_replica_with_a_new_disk_does_not_apply_a_remaining_line_when_its_change_recurs`.

**Cost.** None.
