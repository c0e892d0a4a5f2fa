# No worker took a slow candidate while every shard was contested

An independent test of deadlines found it. Beside a crashed replica, one slow loop missed 37 to 39 of 40 periods although all 6 workers were idle.

**Cause.** Only a worker whose own quick loops were decided took a slow candidate. In a recovery ballot that is too late.

**Fix.** If no such worker is free, any worker takes a step that is too long to wait for the ballot, provided that the others can serve all loops at 4 us per loop and Δ.
It reads its own lanes between the step's slices.

**Test.** `a_slow_step_misses_nothing_while_every_worker_has_a_contested_shard`.

**Cost.** Two more published values per visit. On a node with more loops than the other workers can serve, the candidate still waits, so that the quick loops keep their deadlines.
