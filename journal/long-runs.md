# 30 minutes under random faults

The question: do 200 loops at 2 ms miss at most 1 deadline per million, and 2 in a row, over 30 minutes of random single faults?
It needs 32 cores that run nothing else for that long, so it ran on a machine of its own.

```sh
printf 'duration_ms = 1800000\n[random_faults]\n' > random.toml
quorumloop run random.toml
```

The machine was virtual, with 32 AMD EPYC cores. Each row is one run, and no period is excluded.

| Commit | Stolen | Missed of 180 million | Most in a row | Periods with a miss | p50, p99 | Slowest rejoin | Largest node | Violations |
|---|---|---|---|---|---|---|---|---|
| 87ffbafe | 0.1% | 739 (4.1 ppm) | 3 | 34 | 265, 384 us | 38 periods | 89 MiB | 0 |
| c2ec364a, as three runs of `benchmark soak/random --duration-s 600` | 0.0% | 2, 132 and 0 of 60 million each (0.03, 2.2 and 0 ppm) | 1, 2, 0 | 1, 2, 0 | 314 to 365, 446 to 528 us | 26 periods | Not noted | 0 |

At c2ec364a, the 132 misses were one shard in two periods, with a late commit of one replica, and the 2 came with a stall of a node. Neither was traced further.
Those runs precede d53e1ea9 and 200f9809, which changed timing rules again.

At 87ffbafe the checker attributed every miss to a stall of a correct node. There were two kinds:

- **27 periods lost 2 to 8 loops,** whatever the fault: 109 misses. That is the size of what a worker of the actuator node claims at once.
- **7 periods lost 33 to 200 loops:** 630 misses, in four events. Three were within 0.6 s of a replica's crash, and one beside a liar. Then the other three replicas are all needed, and the host stalled one of them.
