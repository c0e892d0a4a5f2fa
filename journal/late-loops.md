# Late loops sustained an overload

## Problem

On a slow host, one contested period cost 60 or more. A recovery ballot in every loop takes about three quiet periods of work, so it outlasts its
period, and the next tick starts it again with larger statuses. The simulator never showed that.

## The simulator's costs

Profiles of a replica with 200 inverters beside a liar, on an Ice Lake virtual machine, gave 624 us for a quiet period and 1,877 us for a contested one.
The simulator charged a ballot's row about a fifth of its cost. The fitted costs are in `crates/testbed/README.md`. With them its median latency
was 683 us, against 713 on real processes, and with `host_slowdown = 1.6` it collapses as they do.

With those costs 18 existing tests failed. Some depend on an exact interleaving, but others showed that a promise rested on the wrong costs: a shard of
128 inconsistent loops missed 46 to 88% of its deadlines, and 200 loops with slow links 598 ppm. No limit was changed. Those suites keep their former timing as
`cost_model = "optimistic"`, so they still test the rules, and the capacity is a known issue with an expected failure. That is no fix; a cheaper ballot would be.

## Rules

1. **Turns.** If over 64 loops of a shard are late, only one group of at most 64 starts a ballot per period. 16 lines.
2. **Requests.** If over 32 loops are late, none repeats a `FETCH` within a period. 5 lines.
3. **Certificates.** A voting loop asks for one only if 2 peers vote beyond its next slot, or it lags by a whole log. 13 lines. Before, a stall of over
   4 periods made every loop ask for one, 16 at a time, which divided the shard into groups that never joined again. It also fixes seed 4 of `wide-async`, in which a
   loop that lacked one decision waited 14 periods for that window: it now misses 4 periods instead of 12.

All are timing rules, so `Protocol.tla` does not change.

Periods with a miss beyond the N of the cause, for 200 inverters beside a quiet liar, with `host_slowdown = 1.6`. One seed each. A plus sign means that the run ended first.

| One worker, one shard | Contested period | Late frames | Pause, N = 1 | 3 | 10 | 20 | 30 |
|---|---|---|---|---|---|---|---|
| No rule | 44 | 44 | 6 | 1 | 55+ | 54+ | 54+ |
| Rule 1 | 6 | 23 | 1 | 4 | 16 | 37 | 38 |
| Rules 1 and 2 | 5 | 10 | 34 | 1 | 16 | 27 | 36 |
| All three | 5 | 8 | 11 | 1 | 18 | 24 | 27 |
| **Two workers, shards of 100** | | | | | | | |
| No rule | 1 | 1 | 0 | 0 | 1 | 10 | 17 |
| All three | 2 | 1 | 0 | 0 | 1 | 7 | 14 |

Four workers stayed within 4 without any rule. The figures are chaotic: an unrelated change of the state's size took the late frames from 8 to 17. So only the gain of rule 1 is
beyond doubt. The test's limit for that case was first set to 12 from the 8, and is now the checker's allowance of 24.
A test with that limit for the pause of 10 periods failed with 28 once time 0 had moved. The rules do not hold that bound, so only the expected failure covers the case.

**The target of N + 4 is missed** with one worker, and with two after stalls of 20 periods or more. Traces of single loops show why:

- A replica that resumes after 20 periods took over 6 to read the frames, requests and reports in its sockets.
- It then observes the current period while its peers hold an old one, or observes before it has read that period's frames. Either contests every loop.
- A worker serves its shards in a fixed order, so a later one went unserved for up to 6 periods. Rule 1 counts per shard, and does nothing for shards of 64.

## Six start phases

One seed per case overstated the result. These are the further periods with a miss for 6 seeds, each with another start of the disturbance.

| Disturbance | One worker | Two workers | Four workers |
|---|---|---|---|
| Contested period | 4 to 6 | 0 | None missed |
| Late frames | 6 to 12 | 0 to 2 | 0 |
| Pause, N = 1 | At most 3 | At most 0 | At most 0 |
| 3 | 1 to 11 | 0 to 1 | At most 0 |
| 10 | 5 to 17 | 1 to 6 | 0 to 1 |
| 20 | 21 to 30 | 6 to 14 | 3 to 5 |

Starting the first seed's pause of 10 periods 0.4 ms later takes one worker from 14 to 28. So two workers miss the target from N = 10, and four from N = 20.
The tests now run six phases. The first limit of 12 for late frames is back for its original case, and the limit of 24 for a stall is an expected failure.

## What the optimistic costs hide

With the fixtures switched to the measured costs, 12 of 230 simulation tests and 1 of 159 checker tests fail. The command campaign and the scenario campaign were not run so.

| Tests | Result |
|---|---|
| 3 with ballots in a shard of 128 loops | 42 to 83% missed. The known overload: 64 loops miss nothing in the scenario that misses 83% |
| A liar on each half of 50 loops, with 4 workers | 2 to 33% missed in 200 periods for 3 seeds, and up to 98 in a row. One worker misses nothing. A new known issue |
| A stalled step beside a suspended candidate | 2 of 150 missed |
| 7 with a limit on latency, traffic or drops, or an expected failure | The limit or the setup does not fit these costs. Forged certificates delay a ballot by 253 us |
| The checker's test of a busy worker | An overload in which every deadline is missed is inconclusive, and no violation |

With the two liars, the misses start in period 64, 128 or 192, and in the half that needs the replica which sends 64 variants in the other half.
With 2, 8 or 32 variants, or without the second liar, nothing is missed in 300 periods. Two and three workers miss as well. So that replica's own cost of lying may be
the cause, but it was not traced.

## Tried without a clear gain

Sums of the seven figures, with one worker and shards of 50 and of 200. The first rows are from shorter runs, so compare each only with its own reference.

| Change | Reference | With it |
|---|---|---|
| No new observation for 2 periods after a stop | 75, 74 | 74, 74 |
| After a late decision, join only even periods | 75, 74 | 73, 72 |
| After a late decision, always skip the current period | 75, 74 | 87, 98 |
| Late ballots only in even periods | 75, 74 | 70, 104 |
| After a late commit, wait a period before the ballot | 75, 74 | 75, 75 |
| Readings of late slots only on request | 75, 74 | 73, 72 |
| Background work 8 times per period | 75, 67 | 96, 65 |
| Step batches of 100 us | 95 with shards of 200 | 116 |
| Turns among the shards of a node, by loop id | 98, 72 | 73, 76 |

The last one helps small shards, but delays late loops by up to 3 periods also where each shard has a worker. It should be tried again with a measure of the worker's load.

## Real processes

A first comparison ran 320 inverters on one worker per node, on an EPYC host whose CPUs waited for 21 to 176 s in each round of about 80 s. Every variant missed in
40 to 100% of the periods, in no consistent order. That load was beyond the host, and the rules add no capacity.
