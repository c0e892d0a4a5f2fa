# Recovery from a stall, a replica without frames, and a flood

Real figures are from a quiet virtual machine with 32 EPYC cores, beside the quiet liar, in three alternating runs of 2 or 3 s.

## A stall of N periods

The target is N + 4 misses. One worker with 200 loops missed up to N + 10 in the simulator, with `host_slowdown = 1.6`. Traces of every datagram showed where the periods went:

| Cause | Rule |
|---|---|
| The resumed replica read 3 x 73 datagrams of `REPORT`s for each 4 periods of the stall | D: none goes to a silent peer |
| Its first messages had expired challenges, and it repeated them 2 periods later | E: the rules wait 2Δ for the renewal |
| It presumed that its peers led, and asked for 16 loops at a time | F: votes of 2 peers in its open slots end the presumption |
| It proposed the current period where its peers had observed an older one | S: no proposal until the replies can have come |
| It lacked one slot, but 30 periods, so it got 200 certificates | L: the stop does not count as lag |
| It proposed at 1,800 us, so the decision straddled the tick | B: after 2Δ it waits for the next period; H: and sends no `FETCH` meanwhile |
| The replicas then skipped different periods | A: a late join skips none |

These are the periods with a miss beyond N, in 12 phases. The rows from the third on each lack one rule of the second. L and the final bound of S came last.

| Rules | N = 20 | N = 30 |
|---|---|---|
| None, in 6 phases | 2 to 6 | 5 to 10 |
| All but L | 2 to 3 | 2 to 5, and one 12 |
| Without A | 2 to 7 | 2 to 8, and 13 |
| Without B and H | 2 to 4 | 1 to 8, and 12 |
| Without H | 2 to 3 | 2 to 5, and 14 |
| Without D | 2 to 4, and 15 | 2 to 6, and 13 |
| Without E | 2 to 3 | 2 to 6, and 15 |
| Without F | 2 to 3, and 12 | 3 to 5, and 19 |
| Without S | 2 to 3 | 3 to 6, and 12 |
| All | Not repeated | 2 to 4. With N = 24, 2 to 4; with N = 50, 2 to 4 and one 8 |

On real nodes, 36 stalls of 30 periods cost 1 to 7 further periods before, with one 30, and 14 of them over 4. They now cost 0 to 4, but for one 6 and one 8.
Four shards of 50 on one simulated worker still take 3 to 18 before L; that is a known issue. All rules apply only if over 32 loops are late, so the swarm's small shards keep their schedules.
The swarm found one fault: a new process counted as stopped, and skipped the first period of its epoch. Counting the observations after a stall as late gained nothing.

## A replica without frames

Its ballots took 1,202 bytes per loop. They are now avoided instead of shrunk: the replica asks one peer per loop for the readings, and adopts what 2 peers have observed.

| `work/lost-frames` | Missed ppm | p50 us | Work in us |
|---|---|---|---|
| Before | 260,460; 247,475; 482,950 | 1,832 to 1,874 | 1,167 to 1,262 |
| Now | 2,780; 0; 995 | 575 to 608 | 532 to 651 |

The first period still needs its ballot, which one worker can miss. Asking all peers cost three copies, which missed the cutoff in a simulated host 1.3 times slower.
**At 1.6 times slower the readings come after the cutoff, and 90% are still missed.** Waiting for them until 3Δ ended that, but lets a liar beside an inconsistent source delay a ballot past its deadline.
Waiting only during an overload did not help.

## A flood beside a liar

The case missed 50% on real nodes and nothing in the simulator, which charges the liar no hashing. The injector hashed 341 variants per loop and peer, of which 38 fit its buffer. So it was late
in the loops in which it should be correct. It now stops at the full buffer, and sends the same flood. Three runs missed 0 of 12,800. **No receiver changed,** and a flood that makes
its own sender late, or that a peer cannot read within the period, still counts against all loops of its shard.

## Every source inconsistent

Nothing was changed for it. Its work was 2.15, 1.94 and 1.82 times a quiet period's at 2 ms, and 2.05, 1.73 and 2.24 times before. That is no measured gain, but the hosts of the earlier 2.2 to 2.7 were not this one.
It missed 0.1 to 1.5%, and 0.8 to 3.2% before. The simulator's `rule_input` of 150 ns remains an estimate.

## An overload that sustains itself: a first attempt

If a quiet period takes about half of the period, one late period can still be followed by hundreds. The cases are `latency/200` with `--set loop_count=500` on 8 cores, and with 280 loops on 4.
Each row has six runs of 2.5 or 3 s, sorted, in percent missed. The rules were switches in one binary, and none was kept.

| Rules | 500 loops | 280 loops |
|---|---|---|
| None | 0, 0.2, 3, 6, 18, 79 | 3, 4, 8, 15, 22, 42 |
| Z: a late voting loop takes no idle checkpoint and sends no `REPORT` for 32 periods | 0.1, 0.1, 0.2, 0.6, 6, 24 | 3, 3, 4, 4, 4, 11 |
| Z, and shedding: only complete frames, no ballot by timer for 2 periods, no skipped period, later `FETCH`es | 0, 0.1, 7, 11, 35, 39 | 0.5, 3, 6, 12, 16, 17 |
| The same, with no proposal after 4Δ, and for 6 more periods | 0, 0, 0.1, 2, 8, 23 | 1, 5, 8, 11, 16, 20 |
| None, on the next host | 5, 8, 8, 21, 26, and a run that timed out | 1, 2, 7, 13, 21, 39 |
| Z, and then a report every 12 periods, in turns | 0, 0, 2, 5, 10, 96 | 2, 4, 16, 21, 27, 38 |
| And K: no certificate for a short backlog of quick steps | 0, 0, 10, 28, 33, 99 | 2, 4, 5, 10, 32, 34 |
| And E: batches of 64 decided steps | 0, 4, 7, 9, 19, 33 | 5, 6, 34, 45, 50, 74 |

Z looked like a gain in the first set, and the second did not confirm it. Shedding halved the misses in the simulator and did nothing on processes. The simulator charges nothing
for a visit, for the rules of a stall or for a certificate's copies, so it is no guide here. Counters of one replica, over the worst 50 periods of each run, show two states:

- **Ballots that do not end.** All 500 loops lag by over 8 periods. Per period, the three peers send 100 to 180 statuses and 50 to 140 relays, but few or no commits. They also send 320 to 355 `FETCH`es
  and, without Z, about 300 to 380 `REPORT`s. A worker has 5 to 25 visits per period. So a ballot's rounds probably outlast its period, and the turns give each loop one try in 8.
- **A backlog of steps.** 240 to 400 loops have an unexecuted slot, and fetch certificates 16 at a time. The steps are not classed as slow, and a worker has 5 to 11 visits per period.

In both, visits are long and few, and `FETCH`es are among the largest items. Not tried: ballots that last several periods during an overload, one `FETCH` for many loops, and a bound on a visit's input.
A test needs a fixed trigger and longer runs, because the variance between runs hides a factor of 3.

Commit 9de51b01 has the rules that were tried against the overload, behind switches. The commit after it removes them. [overload-drain](overload-drain.md) has the rule that followed.
