# A new shard started on the wall clock

**Found by.** An independent test of stored state.

**How it showed.** After a clock correction of 1 h, a site was added in a shard of its own, and a later change merged the shards. A confirmed
command of 30 minutes expired at once, and the earlier one took over.

**Cause.** A shard without an entry in `periods` got the shift 0, so the cluster had two timelines. A merged shard takes the latest.

**Fix.** Such a shard starts at the present time of the replica's latest other shard. It takes no used period and no offset from that one,
so a replica that joins a running shard still yields to its peers. [state-42](state-42-merged-timelines.md) covers timelines that differ anyway.

**Test.** `a_new_shard_starts_on_the_shifted_timeline_of_the_others`.

**Cost.** None known.
