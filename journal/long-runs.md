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

At 87ffbafe the checker attributed every miss to a stall of a correct node. There were two kinds:

- **27 periods lost 2 to 8 loops,** whatever the fault: 109 misses. That is the size of what a worker of the actuator node claims at once.
- **7 periods lost 33 to 200 loops:** 630 misses, in four events. Three were within 0.6 s of a replica's crash, and one beside a liar. Then the other three replicas are all needed, and the host stalled one of them.
