# A restarted actuator node applied period numbers again

An independent test of the core under load found it. Replicas with empty disks and clocks behind began a lower timeline,
and a restarted actuator node followed it.

**Cause.** The last applied period was only in memory.

**Fix.** The node saves it as soon as its time is confirmed, every 500 ms and when it stops, with the timeline's offset from
the monotonic clock. The next process refuses all periods that the former timeline has reached by its start, up to 2 s
after the saved one. An ordinary restart so loses nothing. After a boot the offset is void, and the full 2 s count. The
alarm `periods_reused` names the cause of the misses.

The first fix added the 2 s only after a vote for a saved period. An independent test showed that a new timeline which
starts within the unsaved periods escaped that.

A failed disk on the actuator host, or a crash before a write, still lost periods. The workers now also store each one in the
[output mirror](trip-29-unsaved-second-trip.md#the-output-mirror) before they apply it. Deleting `periods` clears those too.

Another test showed that the bound aged during misses, so the node also saves the first application after an outage
at once ([state-39](state-39-missed-periods.md)).

**Test.** `the_first_application_after_an_outage_of_one_shard_is_saved_at_once`,
`a_restarted_actuator_node_refuses_the_period_numbers_of_a_lost_timeline`,
`an_actuator_node_counts_the_periods_that_it_may_have_applied_after_the_saved_one`,
`a_restart_applies_nothing_up_to_the_saved_period`,
`periods_that_were_applied_beside_a_failed_disk_are_refused_after_a_crash`, `a_stop_saves_the_last_applied_period`.

**Cost.** 0.7 GB of writes a day on an actuator host, and one comparison per vote. A restart alone no longer ends such
misses: the operator deletes the node's `periods`. A host that boots in under 2 s, or hides its boot id, misses the rest
of them. A stop beside a hung disk takes 1 s longer.

**Open.** After a failed disk and a boot, the host is in the same state as after a power loss at the last write. Only a node that stops
applying beside a failed disk could exclude that, and a failed disk must cost no deadline. The expected failure is
`known_issue_an_actuator_node_forgets_the_periods_that_it_applied_beside_a_failed_disk_at_a_power_loss`.
