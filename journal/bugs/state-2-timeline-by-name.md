# A change of shards, period or hosts lost the timeline

An independent test of durability found it. On a shifted timeline, timed commands expired early, and over 200 periods
were applied twice.

**Cause.** `periods` was keyed by the binding of a shard's first loop, and did not travel with an import.

**Fix.** Entries name ranges of a site's loops and count nanoseconds. Those of loops that have left the replica are
kept. `checkpoints` has a copy, and is written when a shift changes.

**Test.** `a_timeline_behind_the_clocks_survives_new_keys_a_new_period_and_a_move`,
`random_procedures_keep_every_command_and_the_timeline`.

**Cost.** `periods` has version 3. A new host resumes as after a boot, from its own wall clock and the import's shift,
and not before 2 s after the import was written.
