# A node that was down during `restore` and `reset` refused the loop

An independent test of this release's changes found it. The node signalled misses until another `trip` and `reset`.

**Cause.** The restored state lacked the node's last trip: at first always, and after a first fix if that trip was later than the backup.

**Fix.** A node that starts under a later restore takes that restore's trip in place of its own; see [applied-trips](../applied-trips.md#any-earlier-trip).

**Test.** `an_actuator_node_that_has_missed_the_restore_of_a_backup_from_before_its_trips_applies_the_restored_state`.

**Cost.** `periods` has version 6. A node that has stopped during a trip and also misses two further trips still needs `trip` and `reset`.
