# Nodes accepted shards that miss deadlines beside one liar

The journal named it: a shard could have 512 loops at 2 ms, although the sizing allows 128.

**Cause.** `shard_size` had one limit for all periods.

**Fix.** A node and `preflight` refuse a shard with over 128 loops per 2 ms of period, and name both remedies. The default of 64 is always accepted.
The other commands still read such a file, so that they work with running nodes and stored incidents of an earlier version. Scenarios may
exceed the limit, because they measure it.

**Tests.** `a_shard_may_have_128_loops_per_2_ms_of_period`, `a_node_and_preflight_refuse_a_shard_that_is_too_large_for_the_period`.

**Cost.** A deployment beyond the limit must change its placement or its period before it upgrades.

## An overload outlasted its cause

Traces of real runs [showed it](../overload-after-stalls.md). With slow hops that still suffice for ballot 0, one contested period cost up to 49 periods.

**Cause.** Each tick started the next recovery ballot, whose `STATUS` ruled out the `COMMIT` of the previous one. Only a long ballot ended that.

**Fix.** A replica that has prepared late starts the next ballot when it is due, at 3Δ, and not at the tick. Unlike in the earlier attempts, no ballot's statuses outlast the tick and
no timeout moves, so a liar has no new choice. Every fourth ballot of a slot starts at the tick anyway.

| Added to each hop, beside a crashed replica, at 2 ms | 500 us | 550 | 600 | 700 | 800 | 850 |
|---|---|---|---|---|---|---|
| Missed periods before | 2 | 4 | 47 | 47 | 48 | 49 |
| After | 1 | 2 | 3 | 4 | 6 | 49 |

**Failed attempts.** Without the fourth ballot, each one waited for a predecessor that had started too late, for ever. Waiting for 2 peers' observations before any ballot also
helped, but delays a ballot after lost observations, and was dropped.

**Tests.** `a_ballot_that_takes_longer_than_a_period_does_not_prolong_an_overload`, `slow_ballots_do_not_wait_for_each_other_indefinitely`.

**Cost.** If a late ballot fails, the next starts 3Δ later.

**Still open.** Hops of over about 40% of the period, or 35% beside a liar: `known_issue_hops_of_almost_half_a_period_prolong_an_overload`. Beside a liar, the misses can then last as long as the hops are slow.
