# A trip after a power loss saved no incident

An independent test of the operator's tools killed and started all nodes. The inverter tripped, or lost its commands, and
`check` found no incident.

**Cause.** Every alarm that started in the first 5 s was discarded as a sign of unconnected peers.

**Fix.** An alarm about loops that is still raised after those 5 s triggers a major incident, whose lead covers the start.

**Test.** `an_alarm_about_loops_from_the_start_on_saves_an_incident`.

**Cost.** A node that restarts during a lasting alarm saves another incident.
