# An actuator node that could not write `periods` was Healthy

**Found by.** An independent test of the operator's tools.

**How it showed.** Every write of the node failed. `status` exited with 0, and `quorumloop_disk_alarm` was 0.

**Cause.** The threads that write `periods` and `stopped_loops` only logged an error, and did not notice a write that hangs.

**Fix.** A failed write of either file, or one that takes over 1 s, raises `checkpoints_unsaved`, as on a replica.

**Test.** `a_failed_or_slow_disk_raises_the_disk_alarm_of_an_actuator_node`.

**Cost.** None.
