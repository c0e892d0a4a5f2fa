# A restored `stopped_loops` ruled out a later trip

**Found by.** An independent test of storage.

**How it showed.** After the documented rollback of all data directories, a tripped site ran within seconds.

**Cause.** The actuator node trusted a file of any age.

**Fix.** Version 2 of the file contains its own inode number and creation time, which no copy keeps. The node truncates the file as it
deletes it, which also invalidates hard links.

**Rejected.** The change time: a file cannot contain its own, and `chown` alters it.

**Test.** `a_restored_copy_of_stopped_loops_rules_out_no_trip`.

**Cost.** After a restore or a move to another file system, a loop that has had a command waits 300 s. A file of version 1 is trusted, or
each upgrade would trip. A file system snapshot keeps the identity.

**Undone.** Distrusting a file of version 1 that was created after its modification time. A directory of 0.3.0 that is copied for the upgrade
then trips every loop (`commands_trips_and_an_expiry_survive_an_upgrade` failed), and it has the same bytes and times as a restored one.

**Snapshots and files of 0.3.0.** Nothing on the disk can show its own rollback, so the node also keeps its last outputs in
[shared memory](trip-29-unsaved-second-trip.md#the-output-mirror). A trip there is restored, and an entry of the file that differs from it rules
out no trip (`a_trip_outlasts_the_rollback_to_a_snapshot_or_to_a_file_of_release_0_3_0`,
`an_entry_that_differs_from_the_last_output_rules_out_no_trip`).

**Open.** A restored file of version 1 with a new modification time [counts as written by a later run](trip-34-outdated-mirror.md). After a rollback of all hosts and a boot of the actuator node's, every node's disk and memory equal those after an orderly stop and a
boot, which must not trip. Only the open breaker differs, and the controller trips on it. The expected failure is
`known_issue_a_file_from_a_file_system_snapshot_lists_no_loop_after_a_boot`.
