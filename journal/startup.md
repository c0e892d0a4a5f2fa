# The start-up time of a replica

## Problem

A replica allocates and touches all its memory before it votes: 80 MiB and 15,500 page faults for 200 loops, 665 MiB for
2,000. That takes most of the 50 periods in which it must rejoin.

## Where the memory goes

Per `inverter` loop, in a shard of 50 on one worker, counted by an allocator that records its callers:

| Part | kB | Share |
|---|---|---|
| The window's 33 slots | 100 | 32% |
| Their frame stores | 58 | 18% |
| 3 recovery states | 61 | 19% |
| The log of 64 slots | 27 | 8% |
| The worker's outbox, inbox, record block and verifier | 35 | 11% |
| The rest | 34 | 11% |

The worker's buffers do not grow with the number of shards. Steady operation uses few of the slots and no recovery
state, so pools per shard, or a compact form for distant slots, are the way to a large gain.

## Tried and not kept

| Option | Measured on a loaded virtual machine | Without | With |
|---|---|---|---|
| Huge pages for the heap (`MADV_HUGEPAGE`) | CPU time of the starting thread, 200 loops, 12 starts | 55 to 70 ms | 212 to 283 ms |
| | The same for 2,000 loops | 431 to 548 ms | 1,761 to 2,467 ms |
| 1 thread that maps the heap ahead of the allocator (`MADV_POPULATE_WRITE`) | Median time to the workers' start, 200 loops, 32 starts | 43 ms | 34 ms |
| 3 such threads | | 43 ms | 37 ms |

I expected huge pages to remove the problem. All their time went into clearing pages. The likely cause is that this
virtual machine reports large free blocks to its host, which must then supply each page again. They may win on other
machines, but a fourfold loss on one rules them out as a default.

Mapping ahead gains a fifth, for 70 lines that depend on how glibc grows its heap. Allocating less would gain more.

## Several threads

The shards are independent, so each worker's share is now allocated on a thread of its own. Slowest rejoin of 200 loops in
alternating runs of 4 s on a busy host, in periods:

| Change | Before | After |
|---|---|---|
| Shards on 4 threads | 34, 31, 37 | 29, 30, 28 |
| And `M_TOP_PAD` of 64 MiB | 44, 38 | 22, 23 |
| And the workers' buffers on 4 threads | 37, 32, 30 | 21, 17, 17 |

The threads alone gained little, because they waited for each other: glibc extends a thread's heap with one `mprotect` per
page, under the lock of the address space. With the padding, a new heap is writable at once. On a quiet host the
result is 14, 19 and 19 periods against 34, 34 and 32. The 315 kB per loop are unchanged.

## What comes before the shards

The figures are the CPU time of the starting thread until it begins to allocate the shards, for 200 `inverter` loops. Each
is the median of 5 to 8 restarts under `perf`, in 3 alternating runs, on a machine with a load average of about 70.

| Change | Measured | Before, ms | After, ms |
|---|---|---|---|
| The record rings are touched after the workers have started | A daemon | 43, 42, 36 | 17, 15, 20 |
| | A node of `run`, whose launcher has allocated them | 18, 13, 16 | 14, 15, 13 |
| The trial restarts its two timers every 10 ms, not after each step | The trial's process | 3.1, 3.3, 3.3 | 1.8, 1.6, 1.6 |

A worker that reaches a page of a ring first takes the fault itself, a few per period. The daemon also parses its settings
and starts its clock monitor only after the workers now; that was not measured by itself.

What remains, from one profile on that machine: 3 to 5 ms to load the program and parse the command line, 2 ms for the
trial, 2 ms for keys and sockets, and 3 ms to read and verify the checkpoints. The engine verifies those a second time, in
another 3 ms, and touches about 1.5 MB of buffers per worker. The daemon's `mlockall` faults in the program's code, in 3 to
4 ms. Doing that later would also fault in the reserved heaps and the threads' stacks, so it stays.

## The standby and the empty disk

In a profile of a restart with 3 workers, the standbys and their logs took over 30 of the 54 ms before the workers started. They are now allocated afterwards.
The first attempt gained nothing, with 24 to 27 periods against 20 to 25, because the host of the injected faults did not pass the new call on.

A replica without a checkpoint file wrote an empty one, with two `fsync` calls, before its workers started. Skipping that was reverted, because the file also stores the layout.

With one worker and 200 loops, a profile on a loaded machine shows what remains: 6 ms to load the program and parse its input, 3 for the trial, 6 for keys
and the stored checkpoints, 13 for the shard's 2,800 page faults, and 8 for the second verification and the worker's buffers.

## Rejoins of deployed replicas

A trace showed two avoidable parts. The table of descriptors grew after the log thread had started, which cost 20 to 40 ms, and the configuration was parsed twice, which cost about 10 ms with 200 sites.
With one site of 200 loops, 7 restarts took 32 to 40 periods before both changes, and 8 took 17 to 22 after them, at real-time priority on a loaded host.

The table has the periods from the creation of the process to its first vote, at 457ae542, with only the replicas running. The EPYC host had stolen time. Each row has 6 to 22 restarts.

| Case | Periods | What remains over 50 |
|---|---|---|
| 200 inverters; the same with another executable | 24 to 32; 25 to 30 | |
| A C step of about a tenth of the period; the same with an empty disk | 20 to 24; 19 to 25 | |
| That step as a cached module; 200 inverters as one | 15 to 20; 30 to 36 | |
| Those modules without a cache | 61 to 72; 204 to 243 | Presumably the synthetic steps; [the compiler](controller-modules.md#a-start-without-the-cache) |
| A peer is down, and the replica was for 10 or 200 ms | 66 to 70; 60 to 68 | The loops have stalled, so they wait for a new epoch |
| 200 sites on 4 workers: the first shard; six shards | 45 to 59; up to 70 | The start: keys, 455 sockets, `mlockall`, the configuration and the shards' memory |
| The same on 2 workers | 50 to 60; a median of 149 to 223, and up to 1,430 | The workers are never idle |

At fd496113, at real-time priority on another host, the six shards of 200 sites took up to 44 periods with 4 workers, and up to 72 with 2. The peers had 3 and 2.
