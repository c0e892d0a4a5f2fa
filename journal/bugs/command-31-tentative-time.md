# A command was dated by the clocks of replicas that had just booted

An independent test of dispatch found it. Two hosts booted with clocks 75 s ahead. The timeline was corrected, but a
command from that moment stayed pending, and ended a later trip after 74 s.

**Cause.** A replica reported its time to `dispatch` before its peers had confirmed it.

**Fix.** It reports a shard's time only once that is confirmed, or was saved in the same boot. `dispatch` asks again for
2 s and 64 periods, without delaying other shards. Dropping pending commands with a future time of issue was rejected, because a
replica whose clock is behind would drop correct ones.

**Test.** `replicas_that_have_booted_with_unconfirmed_clocks_do_not_date_a_command`.

**Cost.** If all running replicas have booted and are too few to confirm a time, `dispatch` exits with 1 and leaves
nothing pending.
