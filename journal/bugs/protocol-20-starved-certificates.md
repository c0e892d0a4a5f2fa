# Three replicas of a large shard needed over 300 periods to resume

A test of the second fix of [protocol-6](protocol-6-stall-after-pause.md) with 512 loops found it. The first fix took 309 periods there, which the checker accepted because each restart of a loop began its count again.

**Cause.** Only one replica had the certificates. All stalled loops fetched them at once, and the same loops filled the 16 buffers each time. The fetch window applied only to restarted loops, and only in their first rotation of attempts.

**Fix.** It also applies to every loop that attempts a new epoch while only 2 peers report.

**Test.** `outages::three_replicas_of_a_large_shard_resume_from_the_only_copy_of_their_state`. Eight variants of it resumed after 125 to 198 periods.

**Cost.** Beside a silent replica, a liar's false reports slow the fetches of stalled loops. It could stall those anyway.
