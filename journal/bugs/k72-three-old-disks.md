# Three old disks ended a confirmed trip

An independent test of cd37a280 found it. Three replicas started from copies of their disks, and the running actuator node applied their old command.

**Cause.** An actuator node accepted any quorum of a later period. The manual excepted this as past the fault limit.

**Fix.** Votes name the trips of their state; see [applied-trips](../applied-trips.md).

**Test.** `a_state_without_the_applied_trip_is_refused_until_a_new_trip`, `a_trip_outlasts_old_disks_and_another_history_with_as_many_trips`.

**Cost.** 8 bytes per vote. The loop waits for `trip` and `reset`.
