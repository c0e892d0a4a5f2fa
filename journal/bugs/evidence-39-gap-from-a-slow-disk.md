# `save-recording` confirmed a recording with a gap from a slow disk

An independent test of the fixes delayed one `fdatasync` of the actuator node by 12 s, during which a loop tripped. `save-recording`
printed "6 of 6 nodes have saved", but 6 s of that node, with the trip, were lost. That test also showed that a restart cleared a
continuous recording's gap.

**Cause.** The recorder's queue held 5 s whatever their size, and a request knew only of failed writes, and only in memory.

**Fix.** Beyond 5 s the queue grows to `memory_mib`, or about a minute. It keeps room for the reports of dropped blocks, so they precede
any later request. Each such report is a gap, in both modes. A continuous recording writes its last gap to `last_gap.json`, at most once a
second and at a stop, and repeats a write that fails.

**Test.** `records_wait_in_memory_while_the_disk_stalls_for_6_seconds`, `a_request_is_refused_for_history_s_after_blocks_were_lost`,
`the_gap_of_a_continuous_recording_is_known_after_a_restart`.

**Cost.** Up to `memory_mib` more memory while the disk stalls, and a queue of 8,192 slots instead of 512.

**Open.** If the data directory takes no write from the gap until the restart, the next process cannot tell the gap from a time in which the
node was down: `known_issue_a_restart_forgets_a_gap_if_the_data_directory_was_unwritable_until_then`. `check` calls both unrecorded.
