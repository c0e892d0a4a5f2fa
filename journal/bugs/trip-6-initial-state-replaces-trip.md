# An initial state replaced the trip that the actuator node held

**Found by.** An independent test of the reference inverter.

**How it showed.** After the printed `carry_over` line, the site ran 6 s after a hydrogen trip. Four empty disks with the sensor node down
did the same.

**Cause.** A first step without feedback gave standby unless its state had seen a command, and standby replaced the trip. `stopped_loops`
kept no trip.

**Fix.** Until it has feedback, the controller gives provisional setpoints, which an actuator node that holds a trip refuses; see
`trip-13-false-trip.md`. An initial state under a carried command counts as having lost steps. `stopped_loops` has the held setpoints, so a
trip outlasts SIGTERM with `carry_over = "nothing"` or empty disks.

**Test.** `the_trip_that_the_actuator_holds_decides_however_late_its_feedback_arrives`,
`an_initial_state_under_a_carried_command_trips_if_the_actuator_has_forgotten_what_it_held`, and on processes
`a_trip_outlasts_empty_replica_disks_and_an_orderly_restart_of_the_device_nodes`.

**Cost.** A tripped loop without feedback after lost state signals misses, which do not count towards the latch.

**After a crash.** If the actuator node crashed and all replicas lost their disks, the loop still looked like a new one. A thread of that node
now writes the held trips to `stopped_loops` when one starts or ends (`a_trip_outlasts_empty_replica_disks_and_a_crash_of_the_device_nodes`).
This costs one atomic store per setpoint and period, and two small writes per trip. The write follows within 0.1 s and one `fsync`, since a
trip cannot wait for the disk. A crash in that time loses the new trip's record, or restores a trip that has just cleared.

**A former name.** The file keeps the trip of a loop that has left the configuration. That is intended: no step has seen it, and the
configuration may be restored. Other equipment that later gets the same name starts tripped.
