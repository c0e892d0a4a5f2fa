# A replica never rejoined after its lossy links were repaired

An independent test under load found it, with 16 states of 16 kB. Repeated crashes of the replica did the same.

**Cause.** Lost parts used up each peer's budget for copies. The budget then returned one certificate at a time, and each peer went through the waiting requests in its own order. A certificate
counts only if two peers offer it within 3 periods, which never happened again.

**Fix.** The budget is refilled by a whole copy at each multiple of 16 periods on the timeline, so by all peers at once. Without a budget, a peer drops the requests for certificates, and so
all start with the requester's current window. It still answers the other requests, which the budget used to delay too.

**Tests.** `a_replica_rejoins_once_its_lossy_links_are_repaired`. `a_replica_rejoins_after_repeated_restarts` covers the rarer trigger, but passes without the fix too. On real nodes, all 25 attempts of the finder's
case rejoined, in 2 to 21 periods.

**Cost.** After two wasted copies a rejoin can wait for up to 16 periods, and a peer may get twice as many copies as before. With the former interval of 32 periods, 3 of 25 attempts took 51 to 54 periods.
