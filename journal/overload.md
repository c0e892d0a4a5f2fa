# Why an overload outlasted its cause

## Problem

A worker with 400 loops is busy for about 85% of a period. Such a system never reached a steady state: it missed 45 to 99%
of its deadlines from the start, for as long as it ran. A profile showed it in recovery ballots, timers and replies to
`FETCH`, which cost 3 to 6 times a usual period and made the next period late too.

Most figures below are from `simulate`, with its costs raised to those of a loaded machine: 400 `droop` loops on one
worker, and six pauses of 1 to 8 ms in 1.5 s. They are single runs, and chaotic near saturation.

## Changes

| Cause | Change | Gain by itself, missed ppm |
|---|---|---|
| A loop that is late anyway abandons ballot 0 at 3Δ | A late observer only follows a peer into a ballot | Liar: 113,400 to 52,900 |
| Peers that wait for a slow round send `FETCH` | A vote defers it by the sensor delay too | No fault: 3,417 to 1,333. Liar: worse alone, better with the first row |
| Every stalled loop woke at every Δ, so the worker never reached the signing that starts an epoch | Wake only for a timer that exists; one piece of background work per period | At a third more cost per message, no fault: 1,000,000 to 6,750 |
| A liar that lags yields no proof, so its suspicion lapses and it contests every loop | Suspect it for 64 periods after a second proof | Liar: 616,613 to 82,167, with its link read last |
| Ballots on all loops supersede each other before one finishes | Stalled loops take turns, one period in 8 | Real processes: 691,641 to 270,173. Simulated: better in 4 of 6 cases |
| A replica that is working through its backlog asks for what it already has | A late decision defers `FETCH` | Not isolated |

Together with the fast path, 1,000 loops went from 52% missed to 0 to 300 ppm without a fault.

## What failed

- **Serving a recovering shard after the healthy ones** (`8c1fb6a`, removed in `ba3f646`) made things worse: 473,430 against
  82,167 ppm with a liar. In the time left over, its ballot never finished.
- **One piece of background work per Δ** under overload was meant to help a lagging replica. The replies then loaded its
  peers, and 2,000 loops went from about 50% to 99% missed. That run had other changes too.
- **The longer suspicion broke a bound.** In 6 of 300 `repair` schedules a restarted liar's old lies renewed it while
  another replica had crashed, for up to 151 misses. It now lapses when the loop has stalled for 4 periods.
- **Larger shards** were to spread the system calls over more loops, and the limit went up to 255. But 1,400 loops with a
  liar missed 25,000 to 447,000 ppm in shards of 140, and 1,700 to 13,900 in shards of 93, for no less work. On a busier
  host, shards of 93, 56, 47 and 31 missed 32,000, 100,000, 164,000 and 370,000. A scenario now uses at most 100, and the
  limit is 128 again.
- **6 workers per replica**, with 3 each for sensors and actuators, held 2,000 loops no better than 5.

## What is left

A replica that falls more than a period behind leaves the fast path, which slows it further. It catches up only if its
worker has time to spare. Above about 80% load the last shard of a worker can lag for hundreds of periods, and the other
three replicas then carry it without redundancy.

The default sensor delay first reached its maximum at 2,000 loops. With the 171 us that it gave 1,000 loops, runs of 3 s with a
liar missed 25,083, 21,069 and 37,958 ppm. With the full 400 us, on a busier host, they missed 10,331, 2,617 and 200.

The one-minute runs of 200 loops then met a busy host and missed up to 83,873 ppm, where version 0.1.0 had missed 50 on a quiet
one. To rule out a regression I alternated the two twice. `docs/performance.md` has one series. In the other, of 8 s runs,
0.1.0 missed 150, 625 and 0 ppm without a fault and 626, 63 and 125 with a liar; the new code 0, 313 and 0, and 188, 0 and 313.
Neither host was as busy as the first, so the worst runs are not explained.
