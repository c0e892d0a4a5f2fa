# A node that had missed a `restore` and two trips refused a healthy loop

An independent test of 9714d959 found it. The node had stopped outside any trip.

**Cause.** `add_restore` gave it the restore's trip as an open one, which no state beyond the tags may follow.

**Fix.** The [bound of a restore](../applied-trips.md#bounds) is tripped only if the node's own history was.

**Tests.** `a_node_that_has_missed_a_restore_of_any_backup_follows_the_restored_loop` and the seeded `a_node_refuses_a_healthy_loop_only_if_it_has_stopped_during_a_trip_and_missed_two_more`.

**Cost.** Until it sees the restored loop or reaches its partner, such a node applies an abandoned state with 3 trips or more.
