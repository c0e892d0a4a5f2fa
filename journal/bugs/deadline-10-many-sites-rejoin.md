# A replica of 200 sites could take over 50 periods to rejoin

An independent test of deadlines restarted a replica of 200 sites at 2 ms. 13 of 60 restarts took 51 to 66 periods, against 14 to 21 with one site.

**Cause.** A trace showed single `socket` calls of 19 and 22 ms. In a process with several threads, the kernel waits for an RCU grace period
whenever it doubles the descriptor table. The keys of 400 device nodes took about 15 ms more, on one thread.

**Fix.** A node grows the table before it starts a thread, and derives the keys on one thread per 110 peers.

**Test.** `a_replica_reserves_the_descriptors_of_many_sites`. It checks the table, because no test on real processes asserts a time.

**Cost.** 64 kB of kernel memory.

**Not confirmed.** The host was so busy that even one site took 62 to 93 periods. There, 8 restarts with 200 sites took 80 to 508 periods before and 62 to 108
after. So `many_sites_rejoin.py` remains among the expected failures.

**The fix was incomplete.** The log thread already ran when the table grew, so every node waited 20 to 40 ms at its start. The table now grows before that thread.
[startup](../startup.md#rejoins-of-deployed-replicas) has the figures, and [rejoin-under-load](../rejoin-under-load.md) the rejoins that never ended.
