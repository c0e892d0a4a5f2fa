# Misses on a host that is slow, but does not stall

## Problem

On a host with busy neighbours, 200 loops missed up to 8% of their deadlines, and the probe did not explain it. I had
blamed stalls of the virtual CPUs. Two experiments refuted that:

- **Injected stalls cost little.** A real-time thread took one random replica core for 3 ms, 150 times in a run with a
  crashed replica. That cost 750 deadlines, 15 periods of one shard. Without takeover it would have been 150 or more.
- **Runs without a stall missed as much.** A temporary tracer in the host logged every send, read and gap of each worker.
  In a run with 450 misses, no gap reached 1 ms. Everything merely took twice as long as usual.

## What the trace showed

Times are from the tick, for one shard that missed with one replica crashed:

| us | Event |
|---|---|
| 95 to 205 | The sensor's sends take 26 to 44 us each instead of 8. The third arrives 5 us after the cutoff at Δ |
| 203 | So replica 2 observes 50 values without frames, and all 50 slots are contested |
| 459 | That visit has taken 256 us, longer than the worker's lease. Another worker takes the lane |
| 467 to 2,000 | The lanes of all three replicas move between workers. Each visit starts on a cold cache and takes 120 to 450 us, so the next lease expires too |
| 2,000 | The recovery ballot has not finished |

Idle workers also read different links of one lane at once, and then queued for its lock. The first ran the timers without
the votes that the others held. A worker that took over a lane lost its own meanwhile, so one slow shard became four.

Every mechanism that was meant for a stall thus fired for mere slowness, and made it worse.

## Measuring on a host whose speed doubles within a minute

Alternating runs of 3 s differed by more than the variants did. So a temporary build switched between variants every
128 ms within one run, and the misses were counted by variant. An episode can spill into the next variant, which
understates the gains. To get enough misses, the period, Δ and the sensor delay were shortened in proportion.

## The sensor delay

It was 0 up to 250 loops, since a quiet host needs none. It moves the cutoff, the ballots and `FETCH` alike. Missed ppm in
single runs of 8 s, at a period of 1 ms with Δ = 100 us:

| Sensor delay | Crash | Quiet liar |
|---|---|---|
| 0 | 40,205 | 259,057 |
| 150 us, which is 300 us at 2 ms | 469 | 32,416 |

The default now rises from 50 loops, and is 300 us for 200. That leaves a step 100 us instead of 400 in a period with a
recovery ballot whose every hop takes Δ. A lost frame costs its loop 300 us more. Small sites keep 0: a hop takes a
fifth of Δ there, and they are the ones with slow steps.

## The workers

Missed deadlines per variant, with that sensor delay. Each column is one run.

| Variant | Quiet liar, 1 ms | Again | Crash, 1 ms |
|---|---|---|---|
| As before | 235,493 | 266,887 | 4,974 |
| A: renew the lease after the locked part of a visit | 227,575 | 218,476 | 4,174 |
| B: one worker at a time reads a lane | 264,002 | 246,589 | 5,056 |
| A and B | 226,572 | 218,117 | 2,607 |

No change did much by itself, so the second series starts from all of them and omits one:

| Variant | Quiet liar, 1.25 ms | Again | Crash, 1 ms | 1,000 loops and a liar, 2 ms |
|---|---|---|---|---|
| As before | 87,505 | 67,368 | 3,520 | 49,089 |
| A to F, and later repeats of the sensor's frames (follows the row above) | 16,572 | 9,637 | 1,197 | 24,796 |
| Without B | 12,519 | 18,846 | 2,268 | 34,790 |
| Without A | 17,707 | 11,144 | 741 | 35,062 |
| Without C: a lease twice as long | 14,081 | 6,657 | 3,162 | 11,079 |
| Without D: overdue work is repeated 3 times later | 9,052 | 4,481 | 663 | 19,135 |
| Without E: take over only once the worker's own loops are decided | 7,100 | 2,655 | 740 | 19,854 |
| Without F: keep the lease during a speculative step of under Δ | 11,141 | 5,144 | 323 | 22,639 |
| No takeover at all | 15,271 | 5,994 | 200 | 17,644 |

A, B, C and the later repeat are in `d14b010`; D, E and F showed no gain, and the later repeat was not measured by itself. C and the repeat follow the sensor delay
instead of being doubled, so without one a takeover is as early as before. The last row shows that takeover does not help
against slowness. It stays for real stalls.

I had expected nothing for capacity. But a shard of 100 loops exceeds the old lease even on a quiet host, and 2,000 loops
gained most. Alternating runs of 4 s on a quiet host, missed ppm:

| Case | `3674f1b` | `8936dea`, with all changes |
|---|---|---|
| 2,000 loops, whose sensor delay did not change | 389,338, 197,707, 236,582 | 4,875, 15,933, 1,309 |
| 1,000 loops and a liar | 458, 974, 166 | 656, 681, 358 |
| 200 loops and a liar | 265, 125, 0 | 0, 0, 0 |
| 200 loops and a quiet liar | 0, 98, 0 | 500, 0, 0 |

Those were short runs on a quiet host. In runs of 10 and 20 s, 2,000 loops still collapsed whenever the host took 0.5% or
more. The one-minute matrix of 200 loops went from 66,614 ppm at worst to 100, but it also met a much quieter host, so that
pair does not measure the changes.

A review then found that the first default left a step no time at all from 250 loops, that a worker with results waited
for another's claim, and that initial states were created concurrently against the controller's contract. `31249c3` fixed
these. Left as it is: the sensor's repeat counts from the visit, so after a visit that starts late it can miss the cutoff.

## Not built

- **Huge pages** changed neither the profile nor the misses.
- **Reading a suspect's link late** could gain nothing: the two rounds take as long with a liar as with a crash.
- **Suspecting a peer that dissents and never commits** would defeat the benchmark's quiet liar, but not one that also
  sends the true `DECIDED`.
- **Not starting a ballot after committing in ballot 0** would spare the quiet liar's useless ballots. But the quorum may
  include the liar, and the peers then need this replica's `STATUS` by 4Δ.

So the quiet liar remains the worst fault. It turns a delay of one replica past the ballot's start into 50 ballots, which
take long enough to delay the next period.

## The 30-minute run

Before these changes it missed 5,107 ppm, its slowest rejoin took 93 periods, and the host took 2.1% of the CPU time. After
them it missed 0.3 ppm and rejoined within 21 periods, but on a quiet host. It has not been repeated on a busy one.

In the first run one replica grew from 80.7 to 89.5 MiB. Each worker had its own history for the `replay` fault, which
filled for another lane at each takeover. With that fault and forced takeovers, the replica grew by 5.0 MiB in 8 s, and by
0.25 MiB with `withhold` instead. With one history per node it grows by 1.75 MiB, all in the fault's first 2 s.
