# Six processes and the checker on 2 to 4 cores

## Problem

The README's first command missed 400 to 3,500 deadlines per million on 2 and 4 quiet cores, and exited with 3. On a busy host it missed up to 89%.
200 loops need under half of 4 cores, so the cause had to be who runs when.

Two kinds of virtual machine were used. *EPYC* has 32 otherwise idle hardware threads and Linux 6.18. *Xeon* has Linux 7.3, and compilers on its other cores. One missed period of a 10 s run is 200 ppm.

## What traces of the context switches showed

These are from the Xeon, with 200 loops on 4 cores, matched with the missed periods.

| Finding | Measurement |
|---|---|
| A worker's yield gave its core to a thread of the idle policy, also where no other worker could want it | In 10 s, the checker kept a runnable worker waiting for over 300 us 276 times, and the recorder 96 times |
| A replica yielded only after 4 polls, and those of a checkpoint are long | The actuator node had its votes at about 1,100 us, and no core from 1,282 to 1,960 |
| A kernel thread ran on a pinned worker's core, because that was idle when it woke | 1 to 3 ms every 512 ms. Beside a liar each costs 2 periods or more |
| While a replica was paused, one loop per period had a recovery ballot, which sometimes ended too late | See [the bug](bugs/lone-time-offers.md) |
| The checker's yields | 108 of its 912 us per period |
| On 2 cores, the restarted replica's exit and start took the core of a needed one | 7 to 11 misses in a row in every run on EPYC |

## Changes

1. **A light load leaves one core without a worker.** The replicas poll and yield on the others, which so never halt or look idle. The checker, the kernel's threads, and a process that starts or
   exits all use the spare one. That fits 23 loops on 2 cores and 100 on 3 or 4.
2. With one shard, a device node that shares a core with a replica sleeps.
3. With one shard, a worker that yields does so after each poll.
4. A `hybrid` worker with a core to itself does not yield.
5. The checker yields at most every 20 us. This was not timed by itself.
6. A replica that shares its core has one shard. 280 loops had three.
7. Without a spare core, the workers that share a replica's core move to the others for 60 ms when it exits or starts.
8. All replicas of a run trust its clock. **That changes the test bed, and not a deployment,** where one synchronized replica still offers its time in vain.

## Results

All figures are misses per million. The first command ran without privileges on the Xeon, alternating with df59ef49. The other runs are `benchmark default/`; the old ones on EPYC are from an hour earlier.
The built-in scenario keeps its 50 and 200 loops.

| Built-in scenario | Before | After |
|---|---|---|
| 4 cores, Xeon, against df59ef49 | 3,892, 504, 631, each with exit status 3 | 0 and 0 with 0; 408 with 3 |
| 4 cores, EPYC, against df59ef49 | 1, 1,004, 1,545 | 0, 403, 200 |
| 2 cores, Xeon, against df59ef49, without change 7 | 4,460, 1,400, 3,876 | 2,600, 2,812, 3,704, each with 3 |
| 2 cores, Xeon, change 7 by itself, three runs at once | 1,400, 1,400, 2,200, 2,200, 5,168, 6,704 | 0, 0, 3,476, 4,400, 4,528, 9,600 |
| The periods that those runs missed at the restart | 7, 7, 8, 9, 8, 7 | 0, 0, 1, 0, 0, 1 |

Change 7 removes the one loss that every run on 2 cores had. Two of its runs lost a period to the kernel thread every 512 ms, and three simultaneous ones lost up to 17 in a row at about 6.4 s, for a cause that was not traced. It was not run on EPYC.
Five more runs of the first command on the Xeon, with all changes, missed 2,940 to 5,832 on 2 cores, at most 3 in a row, and 0, 0, 400, 547 and 3,674 on 4. On 2 cores that is 15 to 29 periods, and the kernel thread runs 19 times in a run.
Change 8 is in all figures after the changes, and was not timed by itself. Of 18 missed periods in one traced run without it, 10 had a single loop during the pause or the restart, which is how its ballots showed.

**The target of 100 per million with exit status 0 is met only in some runs.** It allows no missed period, and one that no measured stall explains is enough for status 3. Each node has one worker, so whatever else
runs on the core of a needed one for a millisecond costs a period. Smaller loads, which leave a core spare, show how much of that is the sharing:

| Load | Xeon | EPYC |
|---|---|---|
| 12 loops on 2 cores | 0, 0, 0; while it was busier, 0, 0, 400, 600 | 0, 0, 0 |
| 20 loops on 2 cores | | 2,970, 1,200, 400 |
| 100 loops on 4 cores | 0, 0, 56; while it was busier, 0, 600 | 0, 200, 0 |

Commit ad3e2b7b made the first and the last the built-in scenario. That was undone, because it met the target only by doing less. Four replicas take about 500 us of one core without any loop.

Each change by itself, beside the liar on 4 cores of the EPYC, in three alternating runs of 4 s with two such runs at once:

| Variant | Missed | p99, us |
|---|---|---|
| 200 loops | 500, 0, 0 | 1,015 to 1,088 |
| 280 loops, with all changes | 17,634, 0, 3,725 | 1,379 to 1,604 |
| In 2 shards, with changes 2 and 3 | 50,398, 41,993, 15,764 | 1,834 to 1,930 |
| In 3 shards, likewise | 424,377, 36,579, 27,684 | 1,792 to 1,959 |
| Without change 2 | 5,193, 4,202, 9,175 | 1,341 to 1,555 |
| Without change 3 | 4,073, 884, 6,388 | 1,456 to 1,559 |
| Without change 4 | 14,264, 159, 0 | 1,377 to 1,688 |
| Without all three | 3,129, 1,100, 3,929 | 1,400 to 1,496 |

So the one shard is a clear gain there, and changes 2 to 4 are within the noise. An hour earlier, df59ef49 had missed 25,474, 19,698 and 6,210 in 3 shards, which is less than with changes 2 and 3. They are therefore
limited to one shard. They stay for these results:

| Change | Runs | Without it | With it |
|---|---|---|---|
| 2 | 24 loops on 2 cores of the Xeon | 1,600, 21,008 | 200, 0 |
| 3 and 4 | The built-in scenario with 200 loops on EPYC, beside six other runs | 14,328, 31,037, 5,932 | 7,589, 567, 3,224 |
| 4 | 260 loops on 4 cores of the Xeon, without 2 and 3 | 10,315, 1,412, 1,588, 7,188 | 0, 1,000, 754, 912 |

With 200 module loops on 4 cores of the Xeon, four alternating runs of 3 s missed 0, 1,540, 2,200 and 6,350, against 1,203, 2,153, 158,217 and 428,083 for df59ef49. That includes the new rules for an overload.

A sleeping actuator node preempts `replica0`, whose column *Work* then includes that node's time. It rose from 700 to 1,300 us with 280 loops, while a trace showed no more CPU time than the two nodes' work.

**280 loops miss the target of 100 per million, and 200 do not always meet 0.** With 280, the slowest 1% of the setpoints leave 400 to 600 us, and one core has both a replica's 700 us and the actuator node's 400.
A period with a recovery ballot does not fit, and beside a liar any delay of a correct replica can start one.

## What failed

| Option | Result |
|---|---|
| Change 3 while the device nodes poll | 280 loops in 2 shards on EPYC, with five such runs at once: 5 to 38% missed against 1.3 to 17%, in 6 runs each. Probably Linux 6.18 gives an idle thread that yields as much time as a busy one, so each yield cost the replica more |
| The checker only on the cores whose worker does not yield | It fell behind, and the recording ended early. Its one thread needs 700 us per period, and all cores are busy at the same time |
| All six workers sleep on one core, with 24 loops | 39 and 42% missed on the Xeon, and 3 and 7% under `SCHED_BATCH`. With yielding replicas and sleeping device nodes it was 0 and 200 ppm |
| A spare core among 5 or 6, with 200 loops | 0 to 3,860 ppm against 0 to 3,500 with `hybrid` polling, in 4 runs each on the Xeon |
| Prefetching each loop's queues and state in the checker, or huge pages for its heap | 1,140 to 1,245 us per period and 1,093 to 1,651, against 890 to 1,167, for 330 loops in 3 runs each on the Xeon. The prefetches themselves stalled |
| Sizing the built-in scenario by a timed signature | Not built. A neighbor changes a core's speed twofold within a run, and equal commands would run different scenarios |
