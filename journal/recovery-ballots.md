# Recovery ballots that start early, and a liar that leaves no proof

## Problem

A recovery ballot on all 200 loops had a p50 of 1,250 us and missed up to 18,375 ppm. On a noisy host, a liar cost 4
times the misses of no fault, up to 64 in a row. The benchmark's liar also contradicts a quorum and is then ignored, so
I added a *quiet* one (`withholds_commits`), which keeps every slot contested.

All figures below are missed ppm in `simulate`: 8 `droop` loops, 3 s, one seed, with the liar on replica 3. Each rule
was behind a temporary switch. *Late hops* add `delay_us` and `jitter_us` to the links between replicas; Δ is 200 us.

## Why a liar gave long runs of misses

| Condition | Crash | Liar | Quiet liar |
|---|---|---|---|
| Each replica stalls for 0.8 to 2.5 ms, every 40 ms on average | 16,333 | 17,667 | 43,333 |
| All replicas stall together for that long, every 15 ms | 6,667 | 6,333 | 22,333 |
| Hops 80 to 500 us late | 0 | 0 | 67,500 |
| Divergent sources, hops 60 to 180 us late | 0 | 3,667; 21 in a row | 842,417; 63 in a row |
| Divergent sources, hops 60 to 260 us late | 1,333 | 41,167; 63 in a row | 982,833; 95 in a row |

Every ballot started at 3Δ and timed out at 4Δ, so it had exactly one Δ for its statuses, however long the slot had
been stalled. With slightly slower hops the liar's status displaced a correct one in ballot after ballot. Nothing backed
off before the long ballot, 32 to 63 periods later, which is the length of the runs. Separately, each late contested
decision skipped the next period, which doubled the cost of a stall.

## Changes

Each row adds one rule to those above it, unless it says otherwise.

| Rule | Condition | Before | After |
|---|---|---|---|
| Start once no value can get 3 observations | Divergent sources, liar: p50 | 911 us | 407 us |
| | The last row above: liar, quiet liar | 41,167, 982,833 | 0, 0 |
| Do not wait for a non-voter (switched on with the previous rule) | Divergent sources, crash: p50 | 1,202 us | 428 us |
| The retry of V omits a contradicted status | Divergent sources, stalls of 0.1 to 1.2 ms, quiet liar | 18,667 | 667 |
| A replica that missed the first round starts only after a peer | Common stalls, quiet liar | 25,500 | 13,333 |
| Only the second late decision in a row skips a period | Separate stalls, quiet liar | 42,333 | 18,667 |
| | Common stalls, quiet liar | 13,333 | 7,000 |
| After V's timeout, prepare a late quorum of observations | Hops 80 to 500 us late, quiet liar | 81,000 | 6,583 |
| A later ballot starts at its tick | Divergent sources, hops 60 to 380 us late: crash, liar, quiet liar | 421,250, 90,000, 472,250 | 225,333, 42,917, 214,333 |

The last two looked useless when first tried, before the rule about late decisions: what they saved was skipped anyway.
As committed, the first three conditions of the first table give the quiet liar 19,667, 8,000 and 8,333.

What remains: with hops 100 to 600 us late, a crash misses nothing and the quiet liar 651,500 ppm (805,500 before). At
3Δ a replica cannot tell a liar and a late peer from a bad source and a crash, and must leave ballot 0 to decide by 7Δ.
Such a network needs a larger `delay_bound_us`.

## Real processes

`benchmark recovery/ --duration-s 3` on 32 cores, before and after all changes, 4 alternations. Thin LTO.

| Case | Missed ppm before | After | p50 before | After |
|---|---|---|---|---|
| `none` | 25,317, 7,790, 667, 833 | 7,417, 1,873, 333, 0 | 1,461, 1,428, 1,384, 1,369 | 1,352, 1,330, 1,223, 1,211 |
| `crash` | 12,890, 7,407, 6,950, 16,323 | 3,333, 9,363, 4,367, 793 | 1,460, 1,423, 1,413, 1,449 | 1,138, 1,267, 1,283, 1,114 |
| `liar` | 46,857, 49,737, 37,387, 28,790 | 62,337, 30,893, 24,977, 21,663 | 1,387, 1,376, 1,372, 1,343 | 1,238, 1,266, 1,294, 1,184 |

The gain is far below the simulated one, and the target is still missed. Observation to commit takes 740 to 940 us for
four rounds and no longer waits for 3Δ, so processing presumably bounds it now. In 3 earlier alternations the host was
heavily contended for all but the first few runs. There both versions missed 10 to 48 %, and the new one more in most
pairs; `fleet/quiet-liar` missed 8 to 18 % in both, against 0.4 to 2.7 % for a crash. I suspected that skipped periods
had shed load, but `simulate` with 128 loops on one worker showed fewer misses with the new rules. It is not explained.

## What failed or was rejected

- **Not waiting for any non-voter** stalled 3 of 2,000 `restart-many-*` schedules for good. In degraded mode two
  non-voters take part, and each replica built its vector without a different one. The rule now needs 3 voters. It starts
  to apply 64 periods after a crash.
- **Not waiting for a replica without an observation at 2Δ** would apply at once, but beside a liar it drops a correct
  replica that is merely late. Not built.
- **Committing in ballot 0 after a `STATUS`**, if nothing else was prepared, is unsafe: two replicas each report no commit,
  one prepares the merge, and the other then commits the observation.
- **Preparing a late quorum of observations before V's timeout** is safe but breaks the bound of 7Δ. The third observation
  can be the liar's, sent to one replica, while the vector gives the others another value.
- **Suspecting a liar again in a stalled slot**, as [liar.md](liar.md) proposed, does nothing against the quiet one. The
  rules above left the other within 4 % of a crash under stalls, so it was not built.

## CPU

Under callgrind a recovery period costs a replica about 70,000 instructions per loop, without SHA-256, which runs in
software there. The largest item of the protocol was selecting candidates again after every prepare (5,600). Leaving
out the alternatives once the replica has prepared, and not comparing too few prepares, saved 2,800. Decoding statuses
(2,000) and choosing a value (1,800) were left. The rest is spread over about 30 messages per loop.

## CPU, second attempt

The aim was to halve the time of a recovery period. It fell by about 30 %. The figures are instructions per loop and
replica under callgrind, without SHA-256: one replica's recorded input for 50 `inverter` loops, replayed alone. Each row
is against the one above. Rows 1 to 3 left the hash of all packets unchanged in 64 schedules of every scenario.

| Change | Before | After |
|---|---|---|
| 1. Store each distinct status once, side by side; validate without building a history | 73,000 | 72,200 |
| 2. One context and one pass per visit instead of per rule; one-byte votes; a pairwise merge | 72,200 | 62,800 |
| 3. Skip the rules after a message that cannot enable one | 62,800 | 64,000 |
| 4. A short step runs no alternative, and after a discarded observation not the next (fat LTO before, thin after) | 63,600 | 55,400 |
| 5. The same for a quick step in a large shard, with the step timed at 1.25 us; against the code before row 1 | 74,200 | 55,700 |

Row 1 is meant to save cache misses, which were 6 % of the samples of `perf`; the machine was too noisy to confirm that.
Row 3 pays only when peers' messages arrive in separate visits, and in this replay they arrive together. With more
visits, rows 1 to 3 saved 8,900 instead of 6,700. Also waiting for 3 relays or prepares gained nothing, and was dropped.
A unanimous period costs 15,950 instead of 15,890.

Row 4 first asked whether the last slot had a ballot. The swarm refuted that: a liar can start one in a decided slot, and
so delay the next step. The answer is now fixed at the decision, and needs an observation that lost.

Row 5 was the surprise. The replay has a virtual clock, so its steps counted as short. On a Zen 3 machine the same step
measured above the limit of 1.2 us, and loops ran up to 8 candidates instead of 2. `benchmark recovery/ --duration-s 2`
there, 3 alternations, p50 from observation to commit in us:

| Case | Before | After |
|---|---|---|
| `none` | 936, 1,009, 1,034 | 652, 754, 706 |
| `crash` | 857, 1,019, 918 | 634, 652, 614 |
| `liar` | 847, 1,006, 899 | 584, 607, 690 |

That run skipped alternatives for every quick step, which is the same in shards of 50 loops. Deadlines were still missed:
6,000 to 43,750 ppm with a crash, and 14,640 in the one run with a liar whose figure was kept. A liar costs a correct
replica no extra instructions, and its p50 is no worse than without it.

What remains per loop is 24 messages in and 24 out, 2,200 bytes each way, 9 hashes of peers' frames and one step. No
function of the protocol has more than 4 % of the instructions. Two shorter formats were estimated and not built. A
`STATUS` that refers to the observation saves 15 % of the bytes, and so well under 10 % of the time. A `RELAY` as a digest
needs another hop when both relays contradict the direct status, which breaks the bound of 7Δ.

## A rare violation that predates these changes

`swarm async async-short --first-seed 100000 --schedule-count 250000` on the code from before them exceeds the miss limit
in 3 of 500,000 schedules, and otherwise misses up to 8 periods, where the first 4,000 seeds miss 5. On 30,000 other
seeds the maximum was 7 before the changes. With them it was 6, apart from one violation, whose trace shows a hole in
the earliest period. The liar lets two replicas decide exactly Δ before the deadline. That is not late, so they join the
next period, but in `sequential` execution the step then misses the deadline. The third replica decides later and skips,
so the liar can repeat this. Counting every decision after 7Δ as late should close the hole, but would skip periods
under slow hops that now miss nothing. [late-decisions.md](late-decisions.md) has the fix.

As committed, 174,300 schedules of all scenarios pass. Two maxima are above the earlier ones, on partly other seeds: 6
misses in `async` instead of 5, and 91 in `restart-down` instead of 89.
