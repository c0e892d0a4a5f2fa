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

**Cost.** A tripped loop without feedback after lost state signals misses, which do not count towards the latch. If the actuator node
crashes and all replicas also lose state and commands, the loop still looks like a new one.
