# Nodes accepted shards that miss deadlines beside one liar

The journal named it: a shard could have 512 loops at 2 ms, although the sizing allows 128.

**Cause.** `shard_size` had one limit for all periods.

**Fix.** A node and `preflight` refuse a shard with over 128 loops per 2 ms of period, and name both remedies. The default of 64 is always accepted.
The other commands still read such a file, so that they work with running nodes and stored incidents of an earlier version. Scenarios may
exceed the limit, because they measure it.

**Tests.** `a_shard_may_have_128_loops_per_2_ms_of_period`, `a_node_and_preflight_refuse_a_shard_that_is_too_large_for_the_period`.

**Cost.** A deployment beyond the limit must change its placement or its period before it upgrades.
