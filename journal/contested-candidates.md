# Candidates in a contested period

## Problem

A contested period promised a step only the period minus 8Δ, which sequential execution gets too. With a step of 900 us, inconsistent sources,
a quiet liar and 120 us more per link, 181,000 ppm were missed in virtual time on 6 workers. A candidate needed a frame that the replica had received or that
2 replicas reported, but a liar's status makes a frame decidable that only one correct replica holds. The arrival of readings also did not renew the selection.

## Choice

**The alternatives are the peers' observations and the merges of 3 or 4 observations.** For one inconsistent source that is at most 5 values
with the replica's own, and it replaces the enumeration of combinations per source. They start once 2 peers outvote the replica, or a recovery ballot starts
before it has committed. A liar alone causes neither.

The price is that a step can run on a forged frame, which was impossible before. That takes a liar and a second disturbance, and affects only steps of over 30 us. The
result is discarded. If the frame makes the step crash or hang, the loop runs only decided values while that step is suspended, as after such a frame from a source.

| Frames at the correct replicas | Who has started the chosen value's step |
|---|---|
| a, b, c | All, by 3Δ: each is outvoted at 2Δ and sends its readings |
| a, a, b, and a is chosen | Two at Δ, and the third by 4Δ |
| a, a, b, and b is chosen | Its holder at Δ, and by 3Δ at least one other, because two commits of a would exclude b. The last by 5Δ |

Two signatures suffice, and a step that starts at 5Δ ends by Δ of the next period. So readings need not be pushed before a slot is contested.

**Alternatives yield to other loops.** They start from Δ, when every loop has observed, until 4Δ, so that they end within the period, and only while no likely step
waits in any shard. Decided slow steps now count among the busy workers: before, an alternative could take the last free one and stop agreement for 230 us.

**A step is not suspended within its expected duration** unless its worker is the only one. The first time slice was half a period, and a worker
prefers a new candidate to a suspended one.

## Results in virtual time

One loop, one inconsistent source, a quiet liar and 120 us more per link, for 1,000 periods:

| Execution, step, workers | Missed | p50 | Maximum |
|---|---|---|---|
| Eager, 1,000 us, 6 | 0 | 1,700 us | 1,745 us |
| Eager, 1,190 us, 6 | 0 | 1,891 us | 1,945 us |
| Eager, 1,000 us, 4 | 0 | 1,701 us | 1,745 us |
| Eager, 1,000 us, 3 | 909 | 1,869 us | 1,909 us |
| Sequential, 1,000 us, 6 | 1,000 | | |

The case of the problem misses nothing. Its p50 was 1,433 us while observations named each frame, and is 1,601 us since they are one digest:
a replica learns a hop later which source differs, and so which merge to run. A peer's frame arrives at that hop in any case, so the bound is the same.
The decided value in these runs is a merge. No liar of the scenarios tells all peers the frame of one correct replica, so the protocol tests cover that case.

On real processes, with every time multiplied by 200 because the host was overloaded, 30 periods had a p50 of 305 ms and no miss, against 376 ms and 2 misses with
sequential execution. That shows that the candidates run in parallel; it is no measurement at 2 ms.

## A real controller

`examples/long_horizon_mpc.rs` optimises 500 setpoints per step, in step processes as a user's controller does. Its step took 942 us. The scenario is the one above, on real
processes at 2 ms, in three alternating runs of 1 s at `9bea76a`. The runs between them saw no stolen time.

| Execution | Missed of 500 | p50, us |
|---|---|---|
| Eager | 72, 26, 35 | 1,874, 1,853, 1,845 |
| Sequential | 496, 500, 500 | |

So eager execution turns an outage into 5 to 14% of misses, where added CPU time on the worker misses nothing. The hand-overs to the step processes are the likely difference; I did not trace it.
The first version planned only while the inverter ran, and the inconsistent source stopped it, so its steps were quick.

## Options

- *Waiting for a second report, in the liar's status* (not built), would never run a forged frame. The step would start at 4Δ, which leaves it 1,000 us instead of 1,200.
- *Every combination per source* (removed) is 4 to the power of the source count, and never contained the frames of a single peer.
- The first test of the neighbours delayed their frames past Δ, so they were contested too and 5 workers were too few. That exposed the uncounted decided steps.

## Tests

`contested_steps` in the simulation tests and `candidates` in the protocol tests are new. In `simulate`, the checker no longer excuses a step beyond the period minus 8Δ if one source diverges and the workers suffice.

- The swarm's property "no forged frame" no longer applies to a claimed alternative. It still applies to likely, carried and executed values, and "one candidate" to consistent sources.
- `the_candidate_limit_bounds_the_executions_of_a_slot` expected 5 to 9 executions with a limit of 8, and now expects exactly 5. It has 6 workers and 60 us more per link, so that the slot is still open when alternatives may start.
