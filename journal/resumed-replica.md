# The first periods after a stall

## Problem

Beside a liar, a stall of N periods of a correct replica should cost at most N + 4. At a load of about half a period, a stall of 20 cost 2 to 15 further periods, and one of 50 up to hundreds.

Unless stated, the figures are from processes on 8 cores of a shared Xeon virtual machine, beside the quiet liar, with one shard and one worker per node. Each run has 13 stalls, and the variants of a table alternate.
That host's speed drifted by up to 1.6 times, so compare within a table.

## Where the time went

A temporary trace had one line per visit, with its parts' durations and its messages. These are the resumed replica's, with 350 loops and N = 20:

| Part | us | Cause |
|---|---|---|
| Reading the sockets | 900 to 1,500 | 20 periods of frames, and the readings of the outdated slot from 3 peers |
| Idle checkpoints | About 1,300 | It verified and saved those of all loops from 3 peers, and took and signed its own |
| Adopting the outdated slot | 1,500 to 2,100 | Each frame and each value was hashed singly |
| Checkpoints after the gap, in every replica | About 1,500 | The first slot after 16 periods crosses the checkpoint period of every loop |
| One peer's backlog | Up to 3 periods of waiting | That link led by over Δ/4, so it waited for idle time, while the steps left none |

The guess was that the sockets dominate. Checkpoints did.

## Rules, and each one's gain

350 loops, N = 20, four runs. Each row after the first lacks one rule.

| Variant | Further periods: median, mean, most | Stalls over 4, of 52 |
|---|---|---|
| All | 2, 1.8, 5 | 1 |
| Without turns for idle checkpoints, and verifying outdated signatures | 4, 4.1, 16 | 17 |
| Without turns for the checkpoints after a gap | 3, 3.4, 14 | 15 |
| Without hashing the received readings together | 2, 2.3, 11 | 3 |
| Without a credit for each link's backlog | 2, 2.1, 8 | 2 |

The last two gains are within the noise of this series; the traces show their causes gone. In another series of three runs, df59ef49 had 4, 4.8 and 15, the [bounded backlog](bounded-backlog.md) alone 3, 4.2 and 9, and all rules 2, 1.8 and 3.

The turns have a cost: while over 32 loops of a worker are stalled, the last slot is certified after 8 to 15 periods instead of 5. A command's checkpoint and a `RESET` never wait.

After more than 24 periods the sockets are discarded, and the replica asks for the outdated slot. Four more rules came from those traces:

| Rule | What happened without it | Further periods without; with |
|---|---|---|
| A later observation also ends a request for a certificate, if its sender votes | The resumed replica sent logs and certificates of all loops to peers that had decided | Mean 11.3; 8.8. 380 loops, N = 30, two runs |
| A resumed loop waits up to 4 periods for the peers' readings | It proposed the current period before the replies came, which contested every loop | Mean 8.3 and most 44; 3.6 and 10. 350 loops, N = 50, three runs |
| A `STATUS` in flight does not answer a peer that lacks the readings | It never got them, and ran ballots whose choice it could not prepare | Most 29; 6. Simulated, 4 shards, N = 30, 12 stalls |
| A resumed loop does not propose first in the period of its decision | Its peers decide later, waited for the tick, and proposed the next period | Median 6.5; 3. 512 loops at 1.7 ms, four runs |

The second rule first waited only once 2 peers had replied. That gave a mean of 7.7 against 14, and failed whenever the first replies were late. It is the "without" of its row.

Dropping outdated `STATUS`es and `RELAY`s undecoded gained nothing in 48 simulated stalls, and was removed. Skipping the MACs of outdated frames was not built; it would save an estimated 200 us.

## What remains

The independent test raises the median latency to 45, 50 and 55% of the period. In three runs of the last builds, the median stall of 20 periods kept the limit at 45%, and in two of them it failed at a higher load.
Single stalls exceed it from about 45% on. At 512 loops and 1.7 ms, where some runs miss without a stall, 18 of 43 cost over 4 further
periods, and 4 over 100. The traced ones had a ballot in every loop, which takes the shard about 8 periods. Stalls of 50 periods cost 5 to 7 further ones on a simulated worker with that latency.

With all rules and 350 loops, one run each had at most 2 further periods for N = 20, 4 for N = 50 and 7 for N = 100. Beside `random_lies`, 200 loops and N = 50 still cost 1 to 27. That was not traced.

## The order of a worker's shards

Past the capacity, the fixed order starves the last shard. These orders applied while over 32 loops of a busy worker were late, and followed the timeline, so that all replicas had the same.
Each cell has the percentage missed and the most in a row, of two simulated runs of 300 periods, while the protocol still had its drain.

| Order | 800 loops in 4 shards | 450 in 9, on a host 1.3 times slower |
|---|---|---|
| Fixed | 28, 30; 142, 65 | 23, 23; 53, 50 |
| Round robin, per visit | 52, 52; 112, 118 | 57, 59; 95, 92 |
| The last moves to the front every 8 periods | 35, 36; 19, 22 | 31, 31; 21, 23 |
| The same every 2 periods | 40, 39; 16, 16 | 29, 30; 11, 9 |
| Reversed for 8 periods in 32 | 37, 36; 28, 26 | 32, 33; 23, 24 |
| Each later quarter first for 4 periods in 32 | 33, 31; 29, 27 | 26, 25; 25, 25 |

The last order was the choice. **It is not in the product,** because without the drain it no longer works: the 800 loops then miss 64 and 57% with 300 in a row in the fixed order, and 66 and 73% with 128 and 170 in that one.
The replicas reach a starved shard in different periods and propose different ones. Its loops split over dozens of slots with ballots, which take about 40% of the worker and outlast a turn. So a starved shard must first skip periods
in all replicas alike. No order shortened the recovery from a stall of 20 periods, which is the time to read all sockets.

## A worker that stalls with messages

A replica's worker that stalled after reading the frames left its substitute without them. That one observed an empty value, and the ballot decided at 1,300 to 1,400 us, or past the deadline after any second delay.
In a prototype, the substitute sent `FETCH` at once and adopted the peers' readings, and a repeat also sent the period's votes again.

200 loops, 3 workers per replica, 16 cores, each worker of the correct replicas stalled for 5% of the time, three runs of 7 s:

| Variant | Misses | p99.9 in us |
|---|---|---|
| Neither | 0, 705, 468 | 1,288, 1,543, 1,612 |
| Repeated votes | 0, 265, 473 | 1,194, 1,400, 1,275 |
| And the `FETCH` | 0, 333, 133 | 1,165, 1,279, 1,390 |

Three simulated runs at 8% went the other way, with 137, 267 and 0 misses against 533, 401 and 400. So few events prove no gain in misses. All 7 missed periods that were traced had two or three stalls at once.
**It is not in the product.** With it, two simulations of a flooding liar failed that pass without it, probably because a flood makes a visit long enough to count as a stall.

## The misses under random faults

A run of 25 s on 16 cores with a fault every 0.4 s, 15 crashes among them, missed nothing, and its largest latency was 689 us. One of 30 s at the usual rate missed two shard periods, both with a measured stall of the host.
So no fault or rejoin was seen to cost a deadline by itself. What remains is a host that stalls several workers of one needed replica together. At 1 ppm, a run of 10 minutes may not lose even one period of one shard.
