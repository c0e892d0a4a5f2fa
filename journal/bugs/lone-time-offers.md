# In `run`, only replicas with a fault offered their time

**Found** in a trace of the built-in scenario on 4 cores, on a host without a time service.

**How it showed.** While `replica1` was paused, most periods had a recovery ballot in one loop, whose index rose by one per period. Some of those loops missed their deadline, and the run exited with 3.
`checkpoint-peaks.md` had noted these ballots without finding their cause.

**Cause.** The fault injector reports an exact clock, because all nodes of a scenario share one. It wraps only the nodes that have a fault. The others asked the kernel, and got no bound on the error.
So the former liar alone added a time offer to each loop's observation once a second. No offer was ever accepted, and with only 3 replicas running each needed a ballot. Each replica also made a system call for it.

**Fix.** The launcher declares the clock of every node as exact, as the simulator does. A deployment with only one synchronized replica still has these offers, which the README lists.

**Test.** `replicas_without_a_fault_offer_their_time` in `tests/processes/time_offers.rs`. It fails without the fix only on a host without a time service.

**Cost.** None. With 100 loops on 4 cores of a Xeon, two runs had ballots in 75 and 97 periods before the fix, and four had none after it.
