# A start with a wrong clock gave false violations

An independent test of the fixes started an actuator node 60 s behind, before the replicas. `check` reported hundreds of
violations; with the clock ahead, it skipped the incident.

**Cause.** The records from before the replicas confirmed the time carried wrong periods, and process changes carried the wall
clock.

**Fix.** If the starting time is corrected by over 0.5 s, the flight recorder starts again. Process changes are on the timeline.
Records that were written before the correction, as in a continuous recording, keep their wrong periods.

**Test.** `an_actuator_node_that_starts_with_a_wrong_clock_saves_only_true_periods`.

**Cost.** Such a node's misses before the correction are `unrecorded`.
