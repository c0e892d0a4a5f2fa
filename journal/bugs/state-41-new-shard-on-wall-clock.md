# A new shard started on the wall clock

**Found by.** An independent test of stored state.

**How it showed.** After a clock correction of 1 h, a site was added in a shard of its own, and a later change merged the shards. A confirmed
command of 30 minutes expired at once, and the earlier one took over.

**Cause.** A shard without an entry in `periods` got the shift 0, so the cluster had two timelines. A merged shard takes the latest.

**Fix.** Replicas refuse a merge that would move an expiry ([state-42](state-42-merged-timelines.md)).

**Undone.** At first such a shard also started at the time of the replica's latest other shard. An independent test of that fix showed that a replica cannot
tell a new shard from one that has run on other hosts. After an exchange of one replica and a boot, two replicas started an hour ahead, and a confirmed command expired.

**Test.** `a_new_shard_moves_the_timed_command_of_a_shifted_one_only_with_a_carry_over_line`.

**Cost.** That of state-42.
