# A node that was down for only a `reset` refused the loop

An independent test of 9714d959 saw it once. The node had stopped during a trip, and had returned during the second one after that.

**Cause.** The tags cannot link those trips, so the node accepts only a `reset` in an epoch in which it has applied the trip. It forgot that epoch at its restart.

**Fix.** `periods` has the epoch.

**Tests.** `a_reset_in_the_epoch_of_its_trip_counts_although_the_node_has_missed_it` and `an_actuator_node_that_has_stopped_during_two_distant_trips_accepts_the_reset_of_the_second`.

**Not fixed.** If a new epoch also starts while the node is down, it needs `trip` and `reset`. It sees the same votes as from two old disks in a row, from within and after a trip of an abandoned history.
Accepting them would lose a confirmed trip, which is worse. The test is `known_issue_a_node_that_has_missed_a_required_reset_and_a_new_epoch_applies_the_loop`.
