# One step without feedback tripped the site for 300 s

**Found by.** An independent test of the reference inverter.

**How it showed.** The site tripped after a crash of three replicas, with a polled sensor, or when the replicas started before the device
nodes.

**Cause.** The first step's setpoints replaced what the actuator node held, so that step had to decide for good.

**Fix.** The controller gives provisional setpoints until feedback arrives: standby with a cooling of 99 %. An actuator node that holds a
trip refuses them. One that holds none applies them and reports the safe values. One that has crashed reports them as they are, and the
controller trips on that echo. A node that does not know the rule also echoes them, so it fails towards a trip. 99 survives a node that
rounds its feedback.

**Rejected.** A step without setpoints: a silent sensor would cost deadlines and set the latch. A provisional trip: it opens the breaker at
each restart. A further setpoint or channel: it changes every device node.

**Test.** `the_trip_that_the_actuator_holds_decides_however_late_its_feedback_arrives`,
`a_new_epoch_without_readings_keeps_the_held_trip_and_starts_none`, and on processes
`the_power_returns_if_the_replicas_start_before_the_device_nodes`.

**Cost.** A few comparisons of the setpoints per application. After a crash of all nodes, the trip follows some periods of standby.
