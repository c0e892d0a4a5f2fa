# How the offline commands scale

`droop`, no fault, 500 Hz, release build, 8 workers per replica at 2,000 loops. One run each, on 8 cores of a 32-vCPU AMD
EPYC virtual machine with a load average of 15 to 30, so differences under a third are noise. Wall time and peak resident
size, before the changes below. `simulate` includes the checker and both reports. `replay` has `--period` and `--csv`.

| Loops | Length | Recording | `simulate` | `check` | `export` | `export --loops 0` | `replay` |
|---|---|---|---|---|---|---|---|
| 1 | 1 s | 0.6 MB | 0.16 s, 30 MiB | 0.02 s, 8 MiB | 0.01 s, 6 MiB | 0.01 s | 0.03 s, 9 MiB |
| 1 | 20 s | 11 MB | 2.6 s, 32 MiB | 0.35 s, 19 MiB | 0.17 s, 6 MiB | 0.19 s | 0.49 s, 29 MiB |
| 200 | 1 s | 81 MB | 4.4 s, 252 MiB | 0.18 s, 59 MiB | 1.7 s, 7 MiB | 0.05 s | 0.12 s, 11 MiB |
| 200 | 20 s | 1.5 GB | 66 s, 330 MiB | 1.8 s, 245 MiB | 23 s, 6 MiB | 0.84 s | 2.2 s, 35 MiB |
| 2,000 | 1 s | 816 MB | 69 s, 2,195 MiB | 1.3 s, 391 MiB | 14 s, 9 MiB | 0.22 s | 0.32 s, 12 MiB |
| 2,000 | 20 s | 15.2 GB | 1,214 s, 2,276 MiB | 11 s, 449 MiB | 309 s, 9 MiB | 4.0 s | 5.1 s, 18 MiB |

Memory grows at most with the loop count, and time with the length. Time also grows at most with the loop count, within
noise, except in `simulate`.

## `simulate`

A loop-period costs 33 to 44 us at 200 loops and 61 to 69 us at 2,000. The profiles at both sizes have the same shape, and
are flat: `apply_rules` 16%, `memmove` 10%, `advance_lane` 8 to 11%. So no algorithm is superlinear. The likely cause is
cache misses, since one thread visits 8,000 replicas of about 280 kB each. No hardware counters were read to confirm it.

- Huge pages for the heap (`glibc.malloc.hugetlb=1`): no gain at 200 loops in three pairs of runs. At 2,000 loops, one pair
  had 24% less user time and the same wall time. Not adopted.

Shards are not independent in a simulation: those of a node share its workers, which take over each other's lanes. Nodes
are, for the shortest hop of 20 us. So each node runs such a window by itself, and the effects are committed in the order
of the former global queue. Recordings of 20, 200 and 2,000 loops were byte for byte those from before.

`droop` with a liar, wall time with start-up and the checker, at a load average of 8 to 14.

| Threads | Scenario | One core | Several |
|---|---|---|---|
| A work-stealing pool | 200 loops, 2 s | 4.0 s | 4.4 to 5.7 s |
| One polling thread per node | 200 loops, 2 s | 3.6 to 4.0 s | 2.9 to 3.6 s |
| The same | 2,000 loops, 0.4 s | 15.6 s | 10.3 s |
| The same | 800 loops on 16 replica nodes, 0.5 s | 7.8 s | 3.6 s |

The pool's threads slept between windows, and waking them cost as much as the window. At a load average of 65 it was up to 5
times slower than one core, so the simulator now times both modes as it goes and uses the faster. The gain stays small
with 4 replica nodes, because most windows have only one or two busy nodes: the other threads polled for 85% of their time.
A longer window needs a longer shortest hop, and parallel shards need workers that do not share lanes. Both would change the
model.

Delivering a datagram searched the node's lanes, and now uses a table. The cost per loop still rises with the loop count.

## `export` and `replay`

| Change | CPU time before | After | Input |
|---|---|---|---|
| `replay` re-executes only its loop, not the whole shard | 1.61, 1.93, 1.96 s | 1.07, 1.53, 1.40 s | 200 loops, 20 s |
| `export` formats and hashes a frame once, not per replica, and writes hexadecimal without an escape scan | 1.35, 1.70, 1.87 s | 1.15, 1.28, 1.22 s | 200 loops, 1 s |

Runs alternated. The first version of the `export` change was 10% slower than the original: it also compared the empty
buffers of unused sources, and `memcmp` took 35% of the time. Filtering them out first removed the loss. `export` writes
5.4 kB per loop-period, so it remains over 10 times slower than `check`, which also uses every core.
