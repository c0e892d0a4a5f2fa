# A start with a wrong clock gave false violations

An independent test of the fixes started an actuator node 60 s behind, before the replicas. `check` reported hundreds of
violations; with the clock ahead, it skipped the incident.

**Cause.** The records from before the replicas confirmed the time carried wrong periods, and process changes carried the wall
clock.

**Fix.** Process changes are on the timeline. A segment that is created before the confirmation gets the file `unconfirmed_time`,
which the confirmation removes. A correction by over 0.5 s leaves it, and starts the recording again. So it also stays if the node
stops or crashes first. Marked segments join no part with confirmed ones. Each such clock of an actuator node has parts of its own,
beside the other nodes' marked segments, and the age of a marked incident is unknown.

Two earlier attempts lost records or kept wrong ones. Holding a continuous recording in memory until the confirmation loses it in
a crash. Deleting the open segment at the correction missed closed segments and saved incidents.

**Test.** `an_actuator_node_that_starts_with_a_wrong_clock_saves_only_true_periods`, `a_continuous_recording_has_no_period_of_a_wrong_starting_clock`,
`a_request_before_the_correction_of_a_clock_is_kept_apart_from_the_timeline`, `misses_on_an_unconfirmed_clock_are_no_evidence_about_the_periods_that_they_name`,
`incidents_from_before_a_correction_of_the_clock_are_kept_and_marked`.

**Cost.** In the parts on the timeline, such a node's periods before the correction are `unrecorded`. A correction drops the history in
memory that no incident has claimed, unless that is an outage (evidence-40).
