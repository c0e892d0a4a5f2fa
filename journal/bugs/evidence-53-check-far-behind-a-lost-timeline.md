# `check` miscounted the misses of a timeline that began before the recording

An independent test of [evidence-43](evidence-43-check-after-a-new-timeline.md) used clocks 14 and 60 s behind instead of 8 s. For about 750 misses, `check` counted
1,493 in a continuous recording, and 0 or 15 in incidents.

**Causes.**

- A miss with a reused number was added even if the check in order counted it, since the recording had no former outcome for that number.
- The sort by monotonic time took the process's creation for a restart if its segment was not the first by time, and gave up on a first chunk without a block.
- A new timeline's first segment begins with blocks of the former one. Their time became the start of the part, which dropped all later blocks.

**Fix.** Only a miss that the check in order does not count is added. Restarts are detected after the sort. Leading entries that lie after the incident are skipped.

**Tests.** `check_counts_a_miss_once_if_its_reused_period_number_precedes_the_recording`, `check_counts_the_misses_of_a_new_timeline_that_starts_before_the_actuator_node`,
`check_counts_the_misses_of_an_incident_far_behind_a_lost_timeline`.

**Cost.** In a continuous recording, the total of deadlines can include the reused numbers a second time, as unrecorded.
