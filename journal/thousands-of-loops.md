# 2,000 loops on one machine

## Problem

`loops/2000` missed 1 to 16% of its deadlines, and the target is 100 per million. [The phases](where-the-time-goes.md) show work and not waiting: a replica's worker served 4 shards of 100 loops in turn,
so a tenth of the loops were observed after 1,183 us. The 3 threads of the actuator node waited for half of the time, and the 5 of the sensor node for 60%.

All runs are from virtual machines with 32 Zen 3 threads and under 1% stolen time, beside the quiet liar, and the variants of one table alternate.

## Layouts

Runs of 2 s, with a sensor delay of 300 us and the former checkpoint schedule:

| Workers per replica | Device threads | Loops per shard | Misses per million |
|---|---|---|---|
| 5 | 5 and 3 | 100, with huge pages | 8,459, 20,478, 159,102 |
| 5 | 5 and 3 | 200 | 995, 0, 2,422 |
| 5 | 5 and 3 | 400 | 102,206, 5,350, 39,287 |
| 5 | 5, shared | 400 | 2,169, 2,253, 2,761 |
| 6 | 6, shared | 333 | 4,789, 790, 208 |
| 4 | 4 and 4 | 500 | 82 to 96% |

Runs of 3 s on a host that was slower in its first two rounds:

| Workers per replica | Shared device threads | Loops per shard | Misses per million |
|---|---|---|---|
| 5 | 8 | 400 | 18,186, 47,875, 0 |
| 5 | 8 | 200 | 587,896, 94,406, 40,368 |
| 6 | 4 | 167 | 12,529, 1,279, 7,899 |
| 6 | 4 | 333 | 357,944, 296,830, 19,725 |
| 6 | 5 | 333 | 244,862, 165,947, 72,840 |

The series disagree about shards of 200, so the host's speed matters as much as the layout. Two things held. A device thread with two large shards sends the second one's frames too late. And 6 workers with
6 device threads leave the checker 2 cores, while it needs over 3. So the plan gives each worker one shard, and each shard a device thread.

500 inverter loops on 8 cores gain from the same rules, together with the [checkpoint schedule](checkpoint-peaks.md): 2,002, 232 and 14,722 misses per million against 3,202, 102,136 and 86,864, for a p50 of about 1,030 us against 850.

## Result

The target was missed. Runs of 3 s with the default plan, unless stated:

| Loops | Misses per million | Most in a row | p50, us | p99, us | A replica's work, us |
|---|---|---|---|---|---|
| 1,000 | 0, 0, 0 | 0 | 690, 681, 678 | 921 to 930 | 3,225 to 3,540 |
| 1,500 | 1,192, 124, 0 | 5 | 886, 926, 868 | 1,253 to 1,324 | 4,458 to 4,788 |
| 2,000 | 61,489, 31,566, 14,012 | 240 | 1,245, 1,192, 1,232 | 1,754 to 1,794 | 6,311 to 7,048 |
| 2,000, with 6 workers and 6 device threads | 10,294, 204,763, 1,827 | 40 | 1,079, 1,119, 1,014 | 1,452 to 1,736 | 6,253 to 7,435 |
| 2,000, with 64 `PAUSE`s after each idle poll; not kept | 12,238, 16,210, 176,712 | 698 | 1,197, 1,225, 1,209 | 1,738 to 1,845 | 6,692 to 7,264 |

So the limit for 100 per million is between 1,000 and 1,500 loops on this processor.

**What stands in the way** is a replica's work per loop: 3.2 to 3.5 us when all threads of the machine are busy, of which the step is a sixth. At 400 loops per worker the slowest 1% end 200 us before the deadline, and a
period with recovery ballots does not fit. An overload then still lasts up to 240 periods. In a profile of the whole simulator, `memmove` has 13% of the samples, and no other function over 5%.

Leaving the unchanged command bytes out of a step's copies was considered again and not built. It would save half of one of the two copies, an estimated 3 to 4% of the work. To save more, the step's interface and the
recorded hash must treat them as a separate part. With 200 loops on one worker, the mean work is 495 to 507 us, so the target of 1.3 times the floor remains missed.

## Who is last, after the rules for an overload

The target is still missed. On 32 otherwise idle Zen 3 threads, six runs of 3 s with the default plan missed 18,295, 5,493, 10,010, and with later rules 1,412, 16,252 and 5,307 per million, with 4 to 44 in a row.

| Threads | Work per period, us | Busy |
|---|---|---|
| 5 of each correct replica | 5,700 to 6,400 | 57 to 64% |
| 5 of the liar | 7,400 to 7,900 | 74 to 79% |
| 4 of the checker | 6,400 to 7,100 | 80 to 89% |

`--phases` with 1,000 loops on 16 cores of a Xeon shows that **the correct replicas are last.** Until 90% of the setpoints are applied, they compute for 73 to 76% of the time, and the device threads for 21%.
Half of the loops are decided after 513 us, executed after 710 and applied after 923. Of 22 missed periods, 19 were due to one correct replica, which had more work or was preempted. Neither the liar nor the checker is waited for.
The checker matters only through the cores that it takes.

A loop costs a replica 3 us while all 32 hardware threads run, and 2.3 to 2.5 while 7 do. The slowest 1% of the setpoints end 160 to 400 us before the deadline, which is less than a recovery ballot.
Other divisions of the cores, in three runs each on the Zen 3 threads:

| Workers per replica, device threads | Misses per million | p99, us | Note |
|---|---|---|---|
| 5, 8 (the default) | See above | 1,606 to 1,842 | |
| The same, with shards of 200 | 28,224, 4,602, 39,721 | 1,709 to 1,867 | |
| 5, 5 | 3,210, 20,113, 5,027 | 1,654 to 1,747 | Three idle threads freed no time for the others |
| 6, 6 | Not measurable | 1,525 to 1,657 | The checker lost records on its 2 cores |
| The same, with the checker also in the idle time of `hybrid` device threads | Not measurable | 1,621 to 1,755 | It got only 1.5 cores. Pinning its threads and sleeping device threads did not help on the Xeon |
| 7, and 7 that yield on the replicas' cores | 44,563, 35,432, 34,273 | 1,834 to 1,871 | |

A sixth worker needs a checker that takes under 2 us per loop instead of 3.4, and would gain only about 150 us. Both profiles are flat. By estimate, the target needs a quarter less work per loop, or a processor that is as much faster.
