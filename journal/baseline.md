# The baseline, and how figures were taken

## Method

Every latency figure in this journal comes from `quorumloop benchmark` on a 32-vCPU AMD EPYC (family 25) virtual machine
that ran nothing else, with old and new alternating, three times each. The host has other tenants. The time that our
virtual CPUs waited for it ranged from 0.02 to 23 s per half minute, and the miss rate follows that wait more than
anything else. So only figures from one alternation are comparable, and a difference under about 30 us means nothing.
Instruction counts are from callgrind, on 4 replica engines of 50 loops in one thread.

## The first run did not work

The first commit that ran end to end (`721bd77`) passed every simulation and missed 7% to 75% of its deadlines on real, loaded
cores. Two feedback loops, both of my own making, sustained any overload:

| Mechanism | Intent | What it did | Fix |
|---|---|---|---|
| A datagram with a stale message cost 4 receive tokens | Slow a flood | A lagging replica was throttled for lagging, and stayed behind for seconds | `b95f45f` |
| Repeating overdue work resent every vote | Cover a worker that stalls in `send` | The repeating visit became overdue itself, on all replicas of the shard | `ded51c8` |

With both fixed, 200 loops with a liar still missed 28,000 to 77,000 ppm at a p50 of 665 to 724 us. I had budgeted 1 us
of bookkeeping per loop and replica. It was nearer 8, against 0.2 for the control step.

## `baseline` is `1f0a346`

It adds [interned votes](fast-path.md), [verification tables](signatures.md) and [takeover on stalls only](workers.md).

| Case | Missed ppm | Stale ppm | p50 us | p99 us | Eager hits | Violations |
|---|---|---|---|---|---|---|
| 200 loops, liar, 20 s | 811, 825, 250 | 50, 0, 0 | 469, 442, 438 | 635, 627, 607 | 1.0 | 0 |
| 1 loop, 600 us step, 150 us links, eager | 2,000, 2,000, 0 | 0 | 1,067, 1,031, 999 | 1,156, 1,143, 1,080 | | 0 |
| The same, sequential | 3,000, 1,000, 0 | 0 | 1,378, 1,377, 1,370 | 1,580, 1,589, 1,543 | | 0 |
