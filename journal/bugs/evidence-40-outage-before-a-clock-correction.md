# `check` hid an outage that ended with a correction of the clock

An independent test of the fixes restarted all nodes, the device nodes 1 s behind and the replicas 10 s later. `status` counted 565 misses,
and `check` none.

**Cause.** Misses before the first application are no trigger, so the correction dropped them with the history. The rest looked like a
short cold start.

**Fix.** An actuator node that has run for longer than a cold start may take, by the limit that `check` uses, saves its history at the
correction. That is a major incident with a time marker, so it is a part of its own. The peers are not told, since its times are wrong.

**Test.** `a_correction_of_the_clock_does_not_hide_the_outage_before_it`, `an_outage_before_a_correction_of_the_clock_is_saved_and_marked`.

**Cost.** One incident on the actuator node for each such start.
