# `schedule load --all` held a healthy site for another site's replica

An independent test of this release's changes found it. The healthy site got its schedule 10 s late, and lost its first rows.

**Cause.** No command was sent until every shard's states were read and every upload had ended.

**Fix.** Loops without a state after 250 ms go on by themselves. Whenever the uploads stall for 250 ms, the loops whose 4 replicas have the schedule get their command.

**Test.** `a_schedule_does_not_wait_for_the_replicas_of_another_site`.

**Cost.** The audit log has one entry for each such group of loops.

**Not fixed.** `set`, `rollback` and `deploy` still wait for all uploads.
