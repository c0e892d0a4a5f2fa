# Misses outlasted the stall that caused them

**Found by** earlier benchmarks, and shown by an independent test of cd37a280.

**How it showed.** Beside a liar and at a load of half a period, a stall of 20 periods cost a median of 5 to 8 further ones.

**Cause.** Besides the [backlog of steps](../bounded-backlog.md), the resumed replica spent over two periods on checkpoints and on hashing the outdated slot, and could contest every loop before its peers' replies had come.

**Fix.** Checkpoints that a stall makes due take turns, the readings are hashed together, and a resumed loop waits for its peers. [resumed-replica](../resumed-replica.md) has each rule's gain, and the loads at which single stalls still cost more.

**It is only narrowed:** the independent test passed in one run of three, and otherwise failed at a median latency of 50 or 55% of the period.

**Tests.** `resumption.rs` in the crate `protocol` has one per rule, and `stall_recovery.rs` the limit in virtual time.

**Cost.** In a large stalled shard, the last slot is certified after 8 to 15 periods instead of 5.
