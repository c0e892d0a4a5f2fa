# Retransmissions and a liar's excess

## Problem

The `large-shard` campaign failed on 4 of its first 2,500 seeds and 16 of 5,000, all with 128 loops. I had blamed
[admission](campaign.md#the-longer-period-hid-failures), and assumed that 128 ballots simply do not fit a period. A temporary
trace of every visit, with the messages that it sent, showed that they fit. The time went elsewhere:

1. **Replies to `FETCH`, on links that lost nothing.** All 128 loops timed out together. Each of 3 peers then repeated about
   10 messages per loop, and the next round's votes queued behind those.
2. **The liar's messages.** 64 variants of each observation are valid, and within the link's burst. Reading them took 40 to
   240 us in every visit, so hops between correct replicas exceeded Δ.
3. **Admission**, which turned the first miss into hundreds.

Real processes had the first fault too. With 1,500 loops and a liar, about half of the loops sent `FETCH` in each period. A
late reply also ended the fast path, so a late shard became a slow one.

## Changes

The test set is the 84 seeds of those 5,000 with the most misses or the longest latency. *Tight* is the same with a period
of 1.7 ms and Δ = 170 us, to see a margin. Each rule was behind a temporary switch. Figures are failing seeds and missed deadlines.

| Code | 2 ms | Tight |
|---|---|---|
| Before | 16; 48,000 | 40; 80,757 |
| `3ea74f0` | 0 | 3; 281 |

Each rule omitted from an intermediate version, which had 3 failing seeds and 299 misses when tight:

| Omitted rule | Tight |
|---|---|
| Only the last 4 loops and overtaken ones send `FETCH` within the period | 7; 6,279 |
| An excessive peer's remaining datagrams are discarded | 6; 4,049 |
| A settled slot's votes are not resent | 2; 2,903 |
| The slot after a stall needs no turn for its first ballot | 3; 1,378 |
| An excessive peer's link is paused | 4; 1,241 |
| A late reply does not end the fast path | 3; 299. The simulator charges nothing for the slow path, so this is unmeasured |

Seeds 5,000 to 7,499, which I had not looked at, pass too.

On real processes, `7445bf0` alternated with `2e1e961` in runs of 6 s. The host went from busy to quiet. Missed ppm:

| Case | Before | After |
|---|---|---|
| 2,000 loops, liar | 654,278, 374,577, 172,462 | 462,741, 70,709, 21,786 |
| 2,000 loops | 837,761, 349,311, 3,810 | 456,212, 23,112, 5,306 |
| 1,500 loops, liar | 102,328, 6,353, 1,342 | 13,499, 1,177, 1,466 |
| `recovery/liar` | 29,793, 917, 0 | 2,903, 0, 77 |
| `recovery/crash` | 8,623, 167, 0 | 2,308, 313, 83 |

The old code ran first in each pair, and so on a busier host. Only the last pair had equal conditions, and there only the
first row gained.

The cost is a second round trip for a lost burst. Missed deadlines of 150,000, simulated, with loss between the three
correct replicas:

| Fourth replica | Loss of 0.2%, before and after | 1% | 5% |
|---|---|---|---|
| Crashed | 0, 0 | 6, 0 | 2,403, 2,217 |
| Quiet liar | 0, 0 | 6, 9 | 1,800, 2,519 |
| Crashed, with divergent sensors | 517, 323 | 3,163, 2,346 | 65,168, 68,629 |

`overload/200us` now takes 16 to 18 periods to recover, where `31249c3` took 8 to 11 on another day. I did not find out which
rule costs that. The 30-minute run missed 7.1 ppm instead of 0.3, on a host whose probe stalled 6 times as often.

## What failed

- **Deferring `FETCH` to the end of a ballot's round** (`2e1e961`, removed in `3ea74f0`) passed every test of CI, but broke the
  bound on misses after asynchrony in 5 of 4,000 `delayed-async` schedules. Without it 3 seeds failed again, so a limit on
  contested loops took its place. That limit alone took 3 failing seeds and 312 misses to 0, and 11 and 1,631 to 3 and 281
  when tight.
- **That limit at 16 loops** instead of 64 multiplied the misses under loss by up to 15, also in shards of the default size.
- **Deferring `FETCH` while any loop of the shard votes** added nothing to the rule about overtaken loops.
- **Prefetching a whole shard** at each visit. A visit that usually takes 80 us sometimes took 770, and I blamed dependent
  cache misses. The mean fell by 1 to 8% on one machine, and the tail stayed. On a quiet one, 2,000 loops took 18.4 to 19.0
  cores of work instead of 17.9 to 20.0. Huge pages again changed nothing.
- **6 workers per replica** leave the checker 2 cores, which may have inflated their misses. The best of three splits missed 2,633 to
  333,122 ppm with 2,000 loops and a liar, against 3,443 to 577,018 with 5 workers.

## A bug that the changes exposed

`single-fault` seed 546 then missed 6 deadlines. One worker served two shards, so all three correct replicas observed the
second at 1.55 to 1.7Δ. Each counted as late and waited for another to start the ballot. An observation is now late from 2Δ,
the time from which it may miss the ballot's start.

## What is left

Real processes need more time for a ballot than the simulator charges, so [100 ballots per period](audit.md) still exceed one
worker. They no longer starve. A correct peer's replies can count as excessive during a rejoin, presumably when they arrive in
the period after the `FETCH`. In the audit and the fleet runs that cost no deadline.
