# A restarted actuator node applied period numbers again

An independent test of the core under load found it. Replicas with empty disks and clocks behind began a lower timeline,
and a restarted actuator node followed it.

**Cause.** The last applied period was only in memory.

**Fix.** The node saves it every 500 ms. If it gets a vote for a period up to the saved one, it refuses all periods
until 2 s after that. An ordinary restart sees no such vote and loses nothing. A new timeline whose first vote falls
within the unsaved 500 ms is not detected.

**Test.** `a_restarted_actuator_node_refuses_the_period_numbers_of_a_lost_timeline`,
`a_restart_on_a_timeline_behind_the_saved_period_applies_nothing_until_2_s_after_it`.

**Cost.** 0.7 GB of writes a day on an actuator host, and one comparison per vote. A restart alone no longer ends such
misses: the operator deletes the node's `periods`.
