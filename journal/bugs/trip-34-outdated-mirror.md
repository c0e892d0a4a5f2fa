# A cleared trip returned from an outdated output mirror or file

**Found by.** An independent test of the fixes.

**How it showed.** A running battery was disconnected at a start of the actuator node: after a rollback to 0.3.0 and a second upgrade, after a
move back to a former host, and after a trip had cleared beside a full disk.

**Cause.** A start took the trips of both the mirror and `stopped_loops`, without knowing which was newer.

**Fix.** Both have their process's start time, and the later one decides; a file of version 1 has its modification time. The mirror's name
depends on the node's key, which a replacement changes.

**Tests.** `the_outputs_of_a_process_before_the_writer_of_the_file_are_ignored`, `a_replaced_node_ignores_the_trip_that_its_host_held_earlier`,
`a_trip_that_ended_beside_a_failed_disk_does_not_return_after_a_crash`.

**Cost.** A file of 0.3.0 that is restored without its times rules out a trip, as before the mirror. After a boot, a trip whose end could not be
written still returns; the disk alarm shows that state.
