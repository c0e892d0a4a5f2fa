# A restarted actuator node refused periods that it had only missed

An independent test of stored state found it. An actuator node ran through a 20 s outage of the replicas and restarted.
The replicas booted with clocks behind, and control resumed 18.6 s after them.

**Cause.** A fix of [state-22](state-22-actuator-periods.md) saved missed periods as applied, even without any replica.
Replicas with clocks behind count an outage as 2 s, and use those numbers.

**Fix.** Missed periods are not saved. The node checks every 20 ms whether a shard's applied period is 500 ms past the
saved one, so it writes at once when control resumes.

**Test.** `an_actuator_node_saves_its_applied_periods_but_not_those_of_an_outage`,
`the_first_application_after_an_outage_of_one_shard_is_saved_at_once`.

**Cost.** 50 wake-ups a second, off the real-time path.

**Open.** For about 30 ms plus one write after an outage, only the [output mirror](trip-29-unsaved-second-trip.md#the-output-mirror) covers the
applied periods. They can be applied again if the host loses power then and the replicas also lose their timeline
(`known_issue_an_actuator_node_forgets_the_first_periods_after_an_outage_at_a_power_loss`). Waiting for the write would let a slow disk
prolong every outage.
