# Rejoins with 200 sites or an uncached module, and the cost of a live change

## Problem

A replica must vote within 50 periods of its process's start. Without a cached module it took 150 to 240, and with 200 sites often over 50.
The former test saw only the first site's vote. `scripts/measure-rejoin` timestamps that of every site; only the replicas run, without a liar.

## Result

Three alternating runs of 5 restarts each, with release builds on a quiet virtual machine with 32 EPYC cores. A cell has the medians of the runs, the
worst restart, and the restarts over 50 periods, until all sites have a vote. "After" lacks the last change in the table of the module.

| Case | Options | cd37a280 | After |
|---|---|---|---|
| 200 sites, 5 workers on 8 cores | `--site-count 200 --worker-count 5 --core-count 8` | 46, 45, 37; 51; 1 of 15 | 36, 40, 37; 46; 0 |
| 200 sites, 2 workers on 4 cores | `--site-count 200` | 61, 46, 69; 88; 11 | 58, 54, 43; 92; **7** |
| The first site of those | | 43, 35, 41; 47; 0 | 32, 34, 29; 43; 0 |
| 200 loops of an uncached module | `--module inverter_module.wasm --uncached` | 211, 159, 180; 228; 15 | 45, 43, 46; 62; **3** |

Five workers are about the default for 200 sites. **Two are never idle, and the shards then catch up one after the other,** over 10 to 45 periods. The start does not cause that. On 16 Xeon cores at a later commit, 20 such restarts took 34 to 46.
In one later run of 8 restarts on a loaded Xeon host, a build without link-time optimization was no faster than the release of cd37a280 in that case: 46 against 44.5.

## The module

| Compiler, for the rewritten inverter, on 2 cores of a loaded Xeon | ms |
|---|---|
| Cranelift; on 2 threads | 232; 121 |
| On 2 threads, without optimization, with the single-pass register allocator | 54 |
| Winch; on 2 threads | 27; 21 |
| The rewriter, before any of them | 17 |

A replica whose cache lacks the module starts with Winch's code. A thread then has the fork server run Cranelift, fills the cache, and gives each runner a second set of instances, which
its worker takes between two batches. Only Cranelift's code is cached, and only Cranelift refuses a module: after any failure of the baseline, the start waits as before.
It also waits if the initialization takes over 50 ms, or if baseline steps would take a worker over half of the period, since overloaded real-time workers would starve the compiler.
A deployed module that a stored state names takes the same path. An upload does not, because all four replicas would then switch to slow code at once.

| Change | Median periods; 6 restarts per run, on the loaded Xeon, without link-time optimization |
|---|---|
| Winch, with the first five changes of the next table | 152 to 54 |
| Winch on 4 threads, and the program's code locked later | 74 to 47, under more load |
| Cranelift starts after the workers | 47, 46, 39 to 39.5, 44, 42.5; the worst of 18 fell from 52 to 46 |

[controller-modules](controller-modules.md#a-start-without-the-cache) had rejected both Winch and threads.

- **It is a second trusted compiler.** The rewriter leaves no NaN, fuel count or call depth to the engine, and every test of those rules now runs with both compilers. The generated modules must give the same
  results, memory and fuel, and 3,000 have. The inverter has the native one's states through every event. Other processors were not tested, so they get no baseline code.
- **A thread that starts after a fork can wait for a lock for good.** The baseline compiler so gets 5 s, after which Cranelift takes over.
- **Costs.** Winch and Rayon are further dependencies of the feature `modules`. The baseline instances stay allocated. The default worker count is planned from a baseline step, so it can be higher until the next start.
  Sensor and actuator nodes have no fork server, and still wait for Cranelift.

## The start with 200 sites

The milliseconds of the starting thread, in single profiles on the loaded Xeon. The workers started after 88 ms, and then after 68 and 54 in two profiles.

| Change | Before | After |
|---|---|---|
| A public key's encoding is compared with the modulus, and not compressed again | 8 | 4 |
| The interface hash of each of 400 links formats no row | 7 to 10 | About 2 |
| The sampler's thread allocates its own queues | 5 to 8 | 0 |
| The sockets open beside the stored state | 12 | 10 to 12 |
| Only causes with a placeholder are searched for each parameter | 1 | 0 |
| `mlockall` locks on fault, and the program's code is read in after the workers have started | 7 | 1 |

What remains: 12 ms for the file, 10 for 404 key exchanges on 4 threads, 10 for sockets and the stored state, 8 for the shards' page faults, 4 for the second verification, and 6 for the workers' buffers.

## A peer that is down

The rejoin took 54 to 58 periods in 6 restarts (`--peer-down`). That is two faults at once, for which the bound is 250, and `a_restart_recovers_while_another_replica_is_down_for_good` checks it. Nothing was changed.

## Live changes: the target of no miss is not met

`scripts/measure-changes --loop-count 200 --module inverter_module.wasm --liar lying_replica` makes 50 changes in about 2.8 million loop periods.

| Build and host | Missed loop periods |
|---|---|
| cd37a280 on the EPYC, default workers | 261 and 1,444; and 131,655 while the host stalled |
| df59ef49, alternating with it | 65; 237,847 while the host stalled, and one run that then exceeded its 60 s |
| After, on the EPYC with `--pinned-worker-count 3` | 2,108, 774, 1,713 |
| After, on 16 cores of the loaded Xeon, 2 workers: unpinned; pinned | 15,582; 2,065, of which 2,064 in two replacements |

Under 10 s without changes missed nothing on the quiet host, apart from one period of one shard. There are two causes.

1. **The nodes' other threads preempt polling workers.** In 20 changes on 16 cores with 4 spare, workers lost their core for over 300 us 451 times to a management thread, 385 times to an observer and
   256 times to a main thread or a client, for up to 8 ms. With the workers pinned and all else kept off their cores, the misses of `apply` fell from 4,774 to 1.
2. **A switch of all loops costs about 16 us per loop within 3 periods,** beside 4 to 5 us for a module's quiet period. Copies are a third of that, and hashing a sixth. That fits the
   checkpoint which each loop takes right after a command, but I have not separated it from the 11 or so decodings of each loop's commands. The pinned runs on the EPYC had two shards on one worker, and `set` and `deploy` had over half of their misses.

I expected the cause of the second to be a module's instances, which a worker created on first use, in the period of the switch. They now exist beforehand, and have taken their page faults.
That keeps allocation off the workers, but **showed no gain**: 14 switches missed 851 and 0 loop periods without it, and 114, 1,284, 0 and 0 with it.

Not tried: spreading the checkpoints after a command over several periods, and a higher weight for polling workers.

### The two causes, traced and reduced

| 50 changes, default workers, 32 EPYC cores, alternating release builds | Missed of 2.7 to 2.8 million | In `set`, `deploy` and `rollback` | In replacements |
|---|---|---|---|
| cd37a280 | 507, 2,032, 633 | 401, 1,428, 374 | 103, 0, 6 |
| With both changes below | 559, 374, 304 | 271, 154, 152 | 226, 106, 152 |

The median is below the former range, but the ranges overlap, and replacements are worse. They also take 2.1 to 2.5 s instead of 1.5 to 1.7; I have not found out why. **The target is still missed**
(`tests/known_issues/deadlines/live_changes.py`). The virtual CPUs waited 1 to 11 s per run for the host, which was not separated from the nodes' own stalls.

**1. Polling workers run at nice -20.** A trace of the scheduler showed that a thread wakes on a worker's core although, in half of the cases, another core is idle.
Each cell is one run of 20 changes on 16 cores of the loaded Xeon, with df59ef49 and the policies set from outside.

| Workers; other threads | Preemptions over 300 us | Their ms | Missed of 1 million |
|---|---|---|---|
| Default | 1,477; 1,001 | 1,599; 1,061 | 3,605; 1,958 |
| Default; `SCHED_BATCH` | 914 | 1,146 | 3,064 |
| Nice -10 | 895; 693 | 889; 652 | 949; 654 |
| **Nice -20** | 444; 455 | 459; 413 | 0; 169 |
| Nice -20; `SCHED_BATCH` | 317 | 343 | 101 |

Management threads and clients cause over half of what remains. The weight needs `LimitNICE`, which the units now set, or root. It is raised only if 2 cores remain, because the
threads that accept and save a trip would otherwise get 1% of a core. Two deployments on one host do not see each other in that count. I rejected a lower priority for the other threads, which needs no privilege,
because any other process could then delay a trip, and pinning by default, because two deployments would choose the same cores.

**2. A switch takes no checkpoint of its own.** All loops must switch in one period, so the client cannot spread the work. The switch is now confirmed by the regular checkpoint, at most 16 periods later. Other
commands keep theirs, so a `dispatch` to all loops still has that peak. With 2 pinned workers on the loaded Xeon:

| Case | Before | After |
|---|---|---|
| 12 switches of 256 loops, missed | 398, 426 | 135, 39 |
| 16 switches of 200 loops, missed | 0, 0, 50, 50 | 0, 193, 0, 67 |
| The same under the profiler | 433 | 349 |
| A worker's extra hashing around a switch, in us | 222 | 103 |

So it gains only near a worker's capacity, and the checkpoint was **a smaller part of the cost than I had guessed**: the extra time in copies stayed at 215 us, and their callers were not found.
The simulator does not charge for a state's size or for the switch itself, so `switches_of_200_loops_beside_a_liar_cost_no_deadline_and_no_checkpoint` guards this change by its count of checkpoints.
