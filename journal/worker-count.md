# How many workers a node starts

A deployed node had one worker per shard, from 2 to 8. That gave a site with one loop two workers even if its step took half a period, and
512 loops at 20 ms eight. The question was also whether `run` needs its 18 cores.

## The curve

`quorumloop benchmark machine/interference --duration-s 6` with `--set worker_count` and the two keys of the device nodes: 200 loops beside the liar, while
a competing program takes 1% of each core. Three rounds on a quiet host with 32 Zen 3 threads.

| Workers of a replica, of a device node | Cores | Misses per million | p50, us | A replica's work, us |
|---|---|---|---|---|
| 1, 1 | 6 | 22,787, 21,473, 20,677 | 446 to 475 | 439 to 492 |
| 2, 2 | 12 | 1,500, 1,500, 1,000 | 327 to 352 | 589 to 627 |
| 2, 3 | 14 | 1,000, 1,333, 833 | 352 to 381 | 596 to 783 |
| 3, 2 | 16 | 285, 118, 222 | 330 to 379 | 1,091 to 1,312 |
| 3, 3 | 18 | 0, 0, 0 | 322 to 341 | 1,147 to 1,341 |

Without the competing program one worker misses nothing. So up to 200 loops, workers buy cover for stalls and not throughput, and each of the 18 cores gains.
The third worker of a replica also brings the second copy, which doubles its work. `run` keeps its plan.

## The rule

A node takes 3 workers. A replica takes more, up to one per shard, if second copies need them, or if a period with a recovery ballot in every loop
would take a worker over half a period. Slow steps count five candidates, and may have workers beyond the shards.

| Option for that time | Result |
|---|---|
| Run a contested period among four replicas in the process | Not built. They vote only after an epoch's start of 70 periods, and the result would lack the system calls and MACs |
| Time 15 synthetic steps and 15 signatures, and scale the unit costs of `preflight` | Chosen. It takes under a millisecond with quick steps, and a fork for a native controller |

A node with at most 3 cores to choose from times nothing.
