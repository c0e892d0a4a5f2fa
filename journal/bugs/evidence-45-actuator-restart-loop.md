# `status` said Healthy while an actuator node crashed every 4 s

An independent test of the operator's tools restarted the node 200 ms after each crash. No alert fired either.

**Cause.** The counters are those of one process, and no process counts the periods before its start.

**Fix.** The [output mirror](trip-29-unsaved-second-trip.md#the-output-mirror) counts the processes in a row that had a successor within 60 s of their start. From 3 on, the node reports
a restart loop for 10 s: `status` says that the site keeps missing deadlines, and the metric `restart_loop` raises `QuorumloopRestartLoop`.

**Test.** `an_actuator_node_that_keeps_crashing_degrades_its_site`, and "only an actuator node can report a restart loop" in `alerts.test.yml`.

**Cost.** Four quick starts by an operator degrade the site for 10 s too. The downtime is still not in `missed_periods_total`, and a boot resets the count.
