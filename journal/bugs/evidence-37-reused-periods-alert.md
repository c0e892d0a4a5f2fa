# `periods_reused` raised no alert

An independent test of the operator's tools found it with a Prometheus server.

**Cause.** Its rule needed 2 instances, and only the actuator node reports that alarm.

**Fix.** The rule `QuorumloopPeriodsReused`. The other alarms that only a device node raises already had their own.

**Test.** "only an actuator node can report reused periods" in `alerts.test.yml`.

**Cost.** None.
