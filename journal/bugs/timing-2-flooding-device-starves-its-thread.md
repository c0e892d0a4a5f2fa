# A flooding device node made the others of its thread miss

An independent test of 84856321 found it, in `run` with 40 sites on 8 cores. While `actuator0` sent 150,000 datagrams a second, the later actuator nodes of its thread missed 1,261 to 3,693 deadlines
in a second, up to 500 in a row. A deployed node has threads of its own, and no release had the bug.

**Cause.** [The new scheduler](../separate-sites.md) of a shared thread polled the first node that had urgent work, and promoted a later one only after it had waited for a whole period.

**Fix.** Each node has an equal share of its thread's period. Past that it gets only idle time, oldest first, until the next tick.

**Test.** `a_node_that_always_has_urgent_work_delays_a_later_one_by_its_share_at_most`. The script that showed it now counts 0, 54 and 33 misses, as it does when the last node floods.

**Cost.** None was measured with 72 sites.
