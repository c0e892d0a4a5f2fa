# `preflight` passed hosts that cannot hold the period

An independent run of `benchmark` on an idle Intel Xeon virtual machine missed 15 to 40% of the deadlines in `machine/4-cores`, and up to 802 per million in `latency/200`.

**Cause.** `preflight` assumed 3 us per loop on any processor, nothing per shard, and that each node has its host's cores to itself.

**Fix.** It times a signature, and scales the overheads if that takes over 12 us. It adds 30 us per shard of a replica, which is a little below the
simulator's costs, and divides the cores among the replicas of one host.

**Test.** `a_slow_processor_shared_cores_and_many_shards_each_overload_a_host`. On a busy AMD EPYC host a signature took 9 us, and four replicas
of 200 loops on 4 cores were refused with the advice of 2,200 us. The Xeon was not available, so the scaling is tested only with given times.

**Cost.** 20 ms of `preflight`. It remains an estimate, and runs no agreement.
