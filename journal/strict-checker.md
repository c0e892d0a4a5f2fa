# Only injected delays excuse a miss

## Problem

The checker accepted any recorded late hop or drop as the cause of the next 24 periods' misses. On a real machine that is right. In
virtual time nothing delays a node but the scenario and the product, so a run that missed 38.5% of its deadlines exited with 0.

## Design

A simulated miss needs both a recorded delay and an injected one, which `injected_delays.rs` derives from the scenario alone. A miss
with only a recorded delay is an `overload` and a violation. The timers of 50 and 250 periods stop only for injected delays.

| Option | Why not |
|---|---|
| Ignore recorded delays in virtual time | A whole-run load that could delay a hop would then excuse every miss and stop every timer |
| Treat a link within 60 us of the bound as a faulty link | That allows 250 periods of recovery instead of 24 |
| Allow a hop some processing time | Processing is what the product controls |

Two more excuses came to light. A rejoin of exactly 51 periods passed, because the timer was cleared before it was checked. A cluster
too loaded to finish its cold start counted as restarted, and so as recovering.

## Shard sizes

At 2 ms, 20 of 24 scenarios with 129 to 512 loops in one shard miss, some of them nearly every deadline. Refusing those sizes would
reject configurations that work on a fast machine or with a quick controller, so the campaign tests them at a longer period: 2 ms per 128
loops. Without receive offload, 128 loops with divergent sensors and a liar missed 2 to 4%, and 100 reached a latency of 1,951 us. That mode
gets 2 ms per 80 loops. With those periods, 100 scenarios each of `large-shard` and `largest-shard` missed nothing.

## Selective liars

Lies take `to`, and `omit` and `random_lies` are new. On the first version of fair queueing, 7 of 300 scenarios of `selective-liar` missed, all
for one cause: a replica that forged certificates in one loop was not awaited in the others, where it was correct. After that fix, 2 of 1,100 missed
deadlines (seeds 695 and 1046: 64 loops without receive offload). They pass since the replies to `FETCH` became smaller, but other changes
moved their timing too, so that cause is not established. 450 further seeds pass.

## The worst liar

A genetic search combined all lies by peer and loop, in about 900 simulations each for consistent and divergent sensors. It found no
miss on 50 loops. Its best liars had a p99 of 601 us and 1,857 us, but name single loops, so they fit only one size. Of 15 combinations that
name none, the benchmark's `worst-liar` had the highest p99 in both cases. Latencies are simulated, in us, with 2 workers:

| Fault | Consistent p50 | p99 | Divergent p50 | p99 |
|---|---|---|---|---|
| None | 315 | 344 | 537 | 569 |
| `equivocate` and `false_output` | 331 | 388 | 557 | 654 |
| A crash, within the 64 periods in which rounds wait for it | 319 | 342 | 1,542 | 1,577 |
| `random_lies` alone | 330 | 431 | 1,530 | 1,697 |
| `worst-liar` | 383 | 532 | 1,566 | 1,677 |

With divergent sensors, silence in the rounds of a ballot costs nearly all of that. Floods add work, 1.65 cores instead of 0.75, but little delay.

On real processes the worst liar made the checker lose records. An actuator node read the flood of votes in all its idle time, and recorded
it. It now records 2 votes per loop, replica and period of those that change nothing. A liar that pads each new vote to a full datagram
still gets that datagram recorded.

## Tests that changed

| Test | Change |
|---|---|
| Four tests of `miss_causes` with planted late hops and drops | They label the recording as a real run. Two new tests cover virtual time |
| The gap between moving faults | 4 periods again, in the checker, its test and the campaign. 1,100 scenarios of `moving-fault` missed nothing |
| `promise_5_allows_50_periods_for_a_rejoin` | It tests 50 and 51 exactly, instead of 40 and 52 |
| `an_overload_is_signalled_and_service_resumes_when_it_ends` | Steps that only together exceed the workers' time are named `overload` |
| `devices_that_share_a_process_are_not_disturbed…` | It has its flooding sensor again, with the deadline assertions. A light flood keeps real-time priority. The separate flood test is merged into it |
| `a_peer_waits_for_at_most_8_frames_per_source_of_a_flood` | It also runs the original workload. The original limit was 3 hashed frames per source and period; `only_the_first_frame_of_a_source_and_period_is_stored` and its mutation require 1. Total reads have no limit any more |
| `a_frame_that_reaches_two_replicas_is_still_used` | It had lost its assertion of no recovery ballot, which does not hold: every period has one. It now requires the setpoints of a run without the fault |
| `the_most_loaded_large_shards_miss_nothing` | Each scenario also runs without receive offload |

## Cost of the checker and the liar

A profile of `check` on 200 loops is flat: SHA-256 14%, decompression 8%, record dispatch 11%, and no other function above 6%. Nothing was changed.
