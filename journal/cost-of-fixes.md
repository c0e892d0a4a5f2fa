# What the bug fixes cost the main job

`quorumloop run` has 200 inverter loops at 2 ms beside a liar, a pause and a restart. It ran alternately on both commits, three
times each, on an idle virtual machine with 32 AMD EPYC cores. No run had a violation.

| | 392cc06 | 263be10 |
|---|---|---|
| Missed deadlines per million | 118, 0, 0 | 0, 0, 0 |
| p50, us | 377, 272, 339 | 265, 262, 265 |
| p99, us | 503, 369, 437 | 369, 361, 362 |
| Longest rejoin, periods | 11, 11, 14 | 11, 11, 12 |

No cost shows. The old commit's runs vary too much to claim a gain. A comparison of `latency/200`, `machine/4-cores` and `steps/process-200` reached its timeout on both commits, and gave no figures.

After the fixes of scheduling, catch-up and sleeping workers, four alternating runs each on another such machine gave:

| | 392cc06 | 28534f3 |
|---|---|---|
| Missed deadlines per million | 0, 0, 0, 0 | 0, 0, 0, 0 |
| p50, us | 330, 343, 331, 313 | 381, 348, 348, 325 |
| p99, us | 469, 467, 440, 429 | 510, 479, 455, 443 |
| Loop periods beyond the delay bound, % | 14.9, 13.3, 9.9, 8.2 | 31.2, 19.1, 14.3, 12.1 |
| Longest rejoin, periods | 13, 15, 12, 12 | 16, 14, 10, 12 |

The median latency is 5% higher, and no run had a violation. An independent test saw 35 to 45% more on 13 loaded cores, but its new build had no
link-time optimization; equal builds were not compared on so few cores.

After the fixes of the actuator node's mirror, slow ballots and interrupts, five alternating runs each, after one warm-up each:

| | 392cc06 | 7cfbbf3 |
|---|---|---|
| Missed deadlines per million | 0, 0, 0, 0, 0 (warm-up: 134) | 0, 0, 0, 0, 198 (warm-up: 0) |
| p50, us | 342, 318, 306, 287, 284 | 334, 317, 322, 320, 301 |
| p99, us | 445, 436, 406, 435, 415 | 437, 426, 473, 478, 430 |
| Longest rejoin, periods | 12, 13, 13, 12, 10 | 13, 13, 13, 13, 12 |

The median is again 5% higher, within the old commit's range, and no run had a violation.

The last comparison has three alternating runs each, without a warm-up. The `benchmark` cases ran for 5 s. Later commits change only the gateway and the warm-up.

| Case | Misses per million, 392cc06 | bd8b9d2 | p50 in us, 392cc06 | bd8b9d2 |
|---|---|---|---|---|
| `run` | 0, 0, 0 | 0, 0, 0 | 336, 313, 282 | 346, 290, 309 |
| `latency/200` | 0, 0, 0 | 0, 0, 0 | 340, 290, 272 | 349, 304, 302 |
| `steps/process-200` | 0, 0, 0 | 8, 0, 0 | 422, 376, 371 | 461, 393, 390 |
| `machine/4-cores` | 612, 800, 0 | 0, 0, 0 | 627, 574, 685 | 583, 621, 573 |
| `machine/interference` | 0, 0, 0 | 0, 0, 0 | 358, 307, 317 | 370, 317, 298 |

The medians of `latency/200` and `steps/process-200` are 5% higher, and that of `run` is 1% lower. No `run` had a violation, and its rejoins took at most 13 and 12 periods.

## The fixes after cd37a280

`quorumloop benchmark CASE --duration-s 6 --run-count 1` ran for cd37a280 and 6baf565d in turn, three times each, on an otherwise idle EPYC virtual machine with 32 cores.
6baf565d has the larger votes, the rule for applied trips, the audit hook and the scheduler's order. Each cell has the three runs.

| Case | Figure | cd37a280 | 6baf565d |
|---|---|---|---|
| `work/even` | A replica's work per period, us | 542, 525, 480 | 573, 506, 529 |
| | Missed, ppm | 1,613, 0, 0 | 0, 0, 0 |
| `latency/200` | Median latency, us | 343, 356, 369 | 351, 375, 369 |
| | Work, us | 1,238, 1,316, 1,326 | 1,375, 1,379, 1,486 |
| | Missed, ppm | 0, 0, 0 | 0, 0, 0 |
| `machine/4-cores` | Work, us | 574, 561, 730 | 587, 596, 617 |
| | Missed, ppm | 775, 120, 1,745 | 490, 3, 0 |

Only the work of `latency/200` is outside the former range, by 5% at the median. It was not traced to one change. The run of cd37a280 with 1,613 ppm also reported 968 violations, as many as it had misses.

### Where those 5% came from

Alternating profiles of real processes differed by more than that. So Callgrind counted the instructions of a simulation with 200 loops, 3 workers per replica and the liar, as the difference between runs of 300 and 100 ms.
These are per loop and period, for all four replicas with both of their copies:

| Code | cd37a280 | df59ef49 |
|---|---|---|
| Encoding the votes, which now read the trips from each state | 1,100 | 1,740 |
| `take_steps`, which now puts starved loops first | 2,280 | 2,960 |
| Iterators that the scheduler's polls call | 70 | 660 |
| One more iterator, whose caller was not identified | 10 | 950 |

That is about 700 instructions per replica and loop. At 2 to 3 per nanosecond it would be 45 to 70 us, which matches the 60. The copies took no more instructions, so the larger state is not the cause.
The simulator's own work is in these counts too, and may include the last row. No row is worth over 2% of the work, and the first two are the fixes themselves, so nothing was changed.
