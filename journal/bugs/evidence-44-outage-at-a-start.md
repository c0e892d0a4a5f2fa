# A long outage at a start saved no incident

An independent test of the operator's tools started the replicas 15 s after the device nodes. `status` counted over 700 misses, and `check` none.

**Cause.** Misses before a loop's first application were no trigger. [evidence-40](evidence-40-outage-before-a-clock-correction.md) covered only a start with a wrong clock.

**Fix.** A first application is a major trigger once the time has passed in which the alarms of a start are none: 5 s or 100 periods.

**Test.** `the_first_application_is_a_trigger_if_the_node_has_waited_for_over_5_seconds`.

**Cost.** One incident for each such start, also at a first installation.
