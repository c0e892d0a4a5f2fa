# Polling, pinning and priorities

200 loops with a liar, 4 workers per node, runs of 2 s at `74adc4b`, all pinned except `sleep`:

| Idle worker | p50 us | p99 us | Missed ppm | Stale ppm | Cores |
|---|---|---|---|---|---|
| Polls | 529, 430, 473 | 896, 567, 622 | 1,250, 0, 0 | 0, 0, 250 | 24.0 |
| Polls, with 50 `PAUSE`s between | 421, 426, 407 | 531, 531, 639 | 0, 0, 0 | 0, 0, 0 | 24.0 |
| Sleeps until 150 us before the tick (`hybrid`) | 446, 506, 461 | 529, 1,070, 597 | 0, 500, 0 | 0, 250, 0 | 11.6 |
| The same under `SCHED_FIFO` | 454, 515, 457 | 562, 1,269, 581 | 0, 2,500, 0 | 250, 750, 0 | 11.8 |
| Sleeps | 748, 783, 751 | 1,818, 1,808, 1,794 | 8,920, 11,435, 10,190 | 19,500, 22,250, 21,750 | 11.3 |
| Sleeps, under `SCHED_FIFO` | 642, 702, 627 | 986, 1,526, 938 | 0, 6,945, 0 | 250, 4,000, 250 | 10.3 |

Waking a halted virtual CPU takes over 100 us, and it happens on every hop. That makes frames late, hence the stale
inputs. `hybrid` pays it once, before the tick, and is nearly as good as polling at half the CPU time; plain sleeping
saves no more. Polling is the default where each worker has a core, because it has the best worst run.

The `PAUSE` gain is within the noise: two earlier alternations showed none. It stays because it costs nothing. Calling
`sched_yield` instead changed nothing either (526, 562, 535 us against 530, 538, 534).

## Pinning

After each `SIGCONT` of a paused replica, whole shards missed a period or two, while the resumed workers showed gaps of
3 ms: one time slice. I concluded that the kernel had placed them on the cores of other replicas' workers, and pinned
each worker to its own core (`c34b1e5`). The comparison that followed ran on a noisy host and proves nothing: 2,503, 500
and 0 ppm pinned, against 1,573, 750 and 753 unpinned. Pinning stays because it rules the collision out. A second run on
the same machine finds the cores reserved, and sleeps.

## A throttled link

A link over its receive budget stays readable, so a sleeping worker used to watch no socket until the budget had refilled.
The second audit found that one liar could so delay the correct peers' votes. The worker now watches every socket that was
empty at its last poll. 200 loops at 20 ms with divergent sources, 2 sleeping workers, missed of 60,000:

| Liar | Before | After, with four runs sharing the machine as before | After, with two |
|---|---|---|---|
| Equivocates, forges and replays | 6,432, 6,614, 7,320 | 1,521, 31, 4,729 | 0, 0 |
| Equivocates and floods | 10,200, 8,650, 9,300 | 1,450, 200, 850 | 0, 100 |

## Small machines

With 4 to 9 cores the built-in scenario ran 4 loops per core on sleeping workers, and 50 loops on 4 cores missed 46,000 to 98,000 ppm. The checker now keeps one core, and the
workers poll on the others, yielding to each other where they share one. The built-in scenario, three runs of 10 s each on a quiet host:

| Cores | Loops | Missed ppm | Stale ppm | Note |
|---|---|---|---|---|
| 8 | 200 | 0, 0, 71 | 50, 550, 0 | A core per worker |
| 6 | 200 | 1,672, 1,292, 871 | 25,870, 24,850, 20,700 | The sensor node shared the liar's core. It now shares the actuator node's |
| 5 | 200 | 61,312, 108,178, 194,866 | 3,179, 2,566, 1,500 | |
| 4 | 100 | 800, 2,842, 57,776 | 800, 762, 2,526 | |

So the scenario runs 200 loops from 6 cores, and 66 on 4 or 5. All 200 on 4 cores need a replica near the floor; see `lockstep.md`.

On 32 cores, 2 workers per node missed as little as 4, also under interference at 1% (833 to 1,070 ppm against 620 to 2,667), but their median was 20 to 28% higher. The default stays 4.
