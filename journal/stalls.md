# A worker that stalls inside the lock

## Problem

With one replica faulty, the other three are needed in every period. A takeover covered a stall at every point except under a
shard's lock, and that caused three quarters of the misses when each core was taken away for 1% of the time. No simulation showed it,
because a simulated poll was atomic.

A core then stalls 4.4 times per second, for 0.5 to 4 ms. So each microsecond per period in which one thread is indispensable costs about 5 ppm,
and 100 ppm leave 20 us for three replicas and the actuator node together. The replicas held their locks for about 350 us. No shorter
critical section gets there. Two threads are also both stalled for long enough in about 25 ppm of the periods, per node, so a node needs three.

## The fault `stall`

In `run`, a timer signals the worker's thread, whose handler spins. That needs no privilege, and the kernel cannot move the thread away from it.
In `simulate`, a poll that starts shortly before a stall runs on a thread of its own, and stops at one of its next calls of the host. A
thread for every poll within 1 ms of a stall made the campaign spend most of its time in the kernel. A worker that waits for a lock in `simulate`
waits for the whole timeout, which is pessimistic.

## Designs

| Design | Result |
|---|---|
| Twins: each thread runs the whole node, behind a host that logs every result | An earlier prototype, at 500 ppm with two and 71 with three. Each twin does all shards in turn, which nearly doubles the latency. Slow steps, step processes, nonces and commands would all need a second design |
| A stateless voter that observes and commits for a stalled replica | Not built. The actuator needs only two signers, so it would do. But it covers only ballot 0, and adds to the safety argument |
| Copying the state once per period | Not built. The copy holds the lock for longer than the visits do |
| A second copy of only the locked part, which the next worker updates at once (*hot*) | Built, in `d98a6c8` |
| The same, updated once the worker's own loops are decided (*idle*) | Built and kept |

The last two log a visit's input before they apply it, so neither copy is ever rolled back or cloned. Steps, signatures and sends happen once, on
the visiting worker and with its nonces, and their results are input. That is why step isolation, slow steps and the daemons did not change. It is also why leases and
repetition stay: they decide who serves a lane and redo a task, which the log does not. The price is more code, not less.

Six alternating runs of 2 to 7 s at `d98a6c8`, with 200 loops and a quiet liar, on a Zen 3 host that stole nothing:

| Case | No standby | Idle | Hot |
|---|---|---|---|
| `machine/interference`, 3 workers: missed ppm | 1,043, 813, 1,041, 719, 476, 476 | 94, 0, 103, 0, 0, 94 | 0, 91, 0, 0, 0, 90 |
| The same with 2 workers | 3,360, 500, 1,220, 1,000, 750, 750 | 250, 0, 0, 0, 250, 0 | |
| `latency/200`: median and range of p50, us | 361; 321 to 415 | 382; 351 to 411 | 392; 362 to 445 |
| The same: a replica's work per period, us | 753 | 1,153 | 1,169 |
| `divergent/200` with 2 workers: missed ppm | 0 to 1,500 | 7,485 to 442,215 | |
| `fleet/restart`: periods to rejoin | 13 to 16 | 22 to 27 | |

One missed period of one shard is 95 ppm in such a run, so the two designs do not differ in misses. The idle one had the lower p50 in five of
six runs. No run with a standby missed two periods in a row under interference. A rejoin takes longer, probably because the process creates twice the state.

The fifth row is the real cost: a period with a ballot in each of 100 loops leaves no time for its replay. So a standby exists only up to 70 loops per
worker. Dropping it under overload and cloning it afterwards would lift that limit, but the clone would hold the lock for milliseconds.

With that limit, at `b462111` and with the default workers, three alternating runs of 15 s for the first case and 2 s for the others, with 0 to 0.4% stolen:

| Case | Missed ppm without a standby | With one |
|---|---|---|
| `machine/interference` | 1,026, 1,243, 1,098 | 134, 89, 89, at most 2 in a row, with 176 to 311 ppm of stale inputs |
| `latency/200`, `fleet/quiet-liar`, `fleet/worst-liar`, `steps/process-200` | 0 | 0; the p50 of the first is 342 to 372 us against 355 to 370 |
| `contested-step/eager` | 2,000, 0, 0 | 2,000, 1,000, 0 |
| `divergent/200` | 760, 200, 0 | 0, 0, 0 |
| `divergent/worst-liar` | 5,120, 200, 2,855 | 40,595, 29,625, 17,585 |

The last case decides at about 1,650 us in every period, so it has no time for a replay either. It stays worse: a busy host is far more likely than
every source inconsistent beside that liar. The nine runs with 3 workers under interference missed 77 ppm in all. I did not trace the remaining misses.

In virtual time, 4 s with 4 workers per node missed 730 ppm before and 0 after. An earlier pair of commits, `138bccb` and `0916ad0`, met a host
that stole 0.1 to 14%. In the order of their stolen time, `machine/interference` missed 851 (0.1%), 12,824 (4.8%) and 37,251 ppm (14.4%) without a standby, and 37
(0.1%), 42 (0.2%) and 8,343 (6.3%) with one. So it does little against a host that takes several percent.

## What went wrong

- **Replaying only once the period is decided** never happened during a cold start or an overload. The log filled up, a visit replayed all
  of it, and 7 tests with 128 loops in a shard missed deadlines. A standby now goes to a worker without a lane if there is one, and is also replayed when it is 32
  visits behind.
- **A worker's cache of verified roots** decided how many certificates a visit takes. Such values are now write-once cells of the entry.
- **The checker** required a replica's record before the actuator's record of its vote. Records now wait for a stalled visit, so it waits until that
  replica's records have passed the time of the vote. If the process ends before that, the vote counts as unverified. No test changed.
- **Aborting when the copies differ** would let one nondeterministic path abort all correct replicas together. The copy that reaches the
  comparison second has sent nothing, so it is disabled. No test can make the copies differ from outside. A temporary patch made them differ at random: 354 copies were disabled in 80
  scenarios of the family `stalls`, and all passed.
- **The standby lacked a job's priority and readings,** which a review found and no test did. The header is now encoded without `..`.
- **`loom` enabled colors in the log** of the test binaries, through a feature of `tracing-subscriber`. Any user's dependency could have done that.

## Only idle time

The replay at a lag of 32 visits took time that ballots needed. Now the leading copy *detaches* a standby that is 128 visits behind, with the same
compare-and-swap that appends an entry, so a full log no longer stops the shard either. An idle worker later overwrites the standby under both locks.
A copy that has diverged, and the standby of a new process, take the same path. A takeover replays before it reads any input.

| Option | Result |
|---|---|
| A derived `clone` | Not built. It allocates on a worker, and loses the capacity of each vector |
| `clone_from`, field by field | Kept. A test counts its allocations |
| Replaying whenever a worker is idle | Not built. It would still double the work of contested periods, which have no time for a takeover |
| No replay while most loops of the shard need ballots | Kept. Unlike a limit on time or bytes, a flood cannot trigger it |

Three alternating runs of 1.5 s, or 10 s under interference. The host stole 0.1 to 3.6% in those of `8188885`, in descending order, and up to 0.5% in the others.

| Case | `8188885` | Detaching |
|---|---|---|
| `divergent/200`: us per loop | 27.8, 25.9, 23.4 | 17.6, 16.8, 17.3 |
| The same: missed ppm | 5,653, 53, 0 | 267, 27, 267 |
| The same with 3 workers: us per loop; missed ppm | | 11.9, 11.0, 12.0; 0, with 100 to 180 us more at p50 |
| `divergent/worst-liar`: missed ppm | 78,160, 49,853, 18,547 | 2,107, 3,253, 387 |
| `machine/interference`: missed ppm | | 0, 134, 0, never 2 in a row |

`frequent_stalls_leave_both_copies_of_the_state_identical` required a miss as evidence of its stalls, and has none now. It requires repeats and late
periods instead, with the same limits on any miss. The `loom` model now includes detaching.

## What remains

- A stall under the lock of an actuator node, in which the devices are called, still costs that shard's deadlines. One under the lock of a sensor
  node costs stale inputs.
- While a standby is detached, a stall under the lock stops the shard. So does one during the overwrite.
- A kill during a stall loses the records that waited.
