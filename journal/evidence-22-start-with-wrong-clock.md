# A start with a wrong clock gave false violations

An independent test of the fixes started an actuator node 60 s behind, before the replicas. `check` reported hundreds of
violations; with the clock ahead, it skipped the incident.

**Cause.** The records from before the replicas confirmed the time carried wrong periods, and process changes carried the wall
clock.

**Fix.** If the starting time is corrected by over 0.5 s, the flight recorder starts again. Process changes are on the timeline.
A continuous recording deletes its open segment. Holding its records in memory until the confirmation was tried, but a crash would lose them.

**Still open.** An incident or a request that was saved before the correction keeps its wrong periods, and so does a continuous segment that was already closed
(`known_issue_records_that_are_saved_before_the_correction_of_a_clock_keep_wrong_periods`).

**Test.** `an_actuator_node_that_starts_with_a_wrong_clock_saves_only_true_periods`, `a_continuous_recording_has_no_period_of_a_wrong_starting_clock`.

**Cost.** Such a node's misses before the correction are `unrecorded`.
