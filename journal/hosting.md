# Fitting a run to the machine

## Problem

The default run polled on 24 of 32 cores, ran 66 loops on 4, and exceeded its delay bound in 43 to 90% of its periods. 64 devices had stale inputs in
11 to 17% of theirs. Several targets had no benchmark case, so each was measured in another way.

Figures are from otherwise idle machines unless marked *loaded*. Those hosts were of two generations, of which Zen 3 is about 1.5 times slower than Zen 5.

## Workers and shards

The old plan had a constant for each case that had once failed. The new one estimates each role's work and gives the next core to the role with the smallest
part of its demand. The unit costs are the benchmark's work columns divided by the loops or devices. Timing them at each start was rejected, because the plan would
differ between runs, and the launcher would have to execute a user's step.

| Case | Workers of a replica, the sensors and the actuators | Result |
|---|---|---|
| `devices/64` | 4, 4, 8 (old) | 166,000 and 112,000 ppm stale: a sensor thread needs 45 us for each device |
| | 2, 8, 12 (chosen) | 344 and 859 ppm stale; 4,047 and 8,203 ppm missed, with over 3% stolen |
| | 3, 8, 8 | 562 ppm stale; 3,047 ppm missed, with as much stolen |
| `latency/200` | 4, 4, 4 (old) | p50 399 us on 24 cores, 210 ppm missed |
| | 3, 3, 3 (chosen) | p50 448 us on 18 cores, none missed |

One worker with 200 loops took 951 us per period in 4 shards, 652 in 2 and 561 in one, with a p50 of 645, 626 and 759 us. So a worker has one shard of up to 200 loops. With 400 `droop` loops per worker, shards of 200 took a tenth
less work than shards of 100, but missed 111,937, 21,577 and 14,994 ppm against 54,995, 514 and 6,247. So a worker with over 200 loops has shards of 100.

## Few cores

With the checker on a core of its own, 4 cores left 3 for 4 replicas. Two replicas on one core are late alike, which starts recovery ballots, and the run never recovers.
So the workers now use all cores, and the checker their idle time. Nine variants ran at once on disjoint cores, which slowed all of them, six times each:

| Variant | Missed on 4 cores, 200 loops | On 2 cores, 50 loops |
|---|---|---|
| Yielding workers, and a core for the checker (old) | 42 to 99% | |
| Pinned sleeping workers under `SCHED_BATCH`, the checker at normal priority | | 17 to 30% |
| Pinned sleeping workers, the checker at `SCHED_IDLE` | 2 to 13% | 2 to 13% |
| The same with the workers under `SCHED_BATCH` | 4 to 15% | 3 to 7% |

Scheduler traces showed the rest:

| Cause | Change | Gain by itself |
|---|---|---|
| The kernel sometimes picks the idle thread while a worker is runnable, and keeps it for a tick of 4 ms | The checker yields after each block, and the disk threads are idle too | Loaded: 9,340 to 1,500 ppm |
| The checker verified 2,048 signatures in one call of 25 ms | 32 at a time | Loaded: its 32 delays of over 0.8 ms in 3 s fell to 1 |
| Sleeping workers pay a wake-up on each hop, and preempt each other | `hybrid` polling, which now yields | `default/4-cores` on Zen 3: 10,333 ppm against 91,068 for sleeping workers with short time slices |
| A replica that caught up kept the sensor node from their core | A busy worker yields too | Loaded: the 5 periods with a miss after the pause disappeared |

A thread at `SCHED_IDLE` that keeps the cores from halting made things worse, and workers that always yield starved the checker. An unprivileged thread cannot leave `SCHED_IDLE`, so the
plan uses it only if a probe finds an idle core and the estimated work is under half of the cores. A program that fills them later can still starve the checker, which the report then says.
Kernel threads such as `kcompactd` take a core for 2 to 6 ms, and with one worker per node each time costs 1 to 3 periods.

## Late hops

A temporary count of the late hops by sender, recipient and phase found two causes.

| Hop | Late in | Cause | Change |
|---|---|---|---|
| Replica to actuator | 80% of the periods | The third vote waited for the verification of the others | Faster verification, and fewer of them |
| Checkpoint signatures | Every 16th period | All replicas signed at once, so a signature waited for its recipient's signing and 3 verifications | They take turns, Δ/2 apart. Loaded, 67 loops: from 5.7% late to 1.3 to 2.9% |

The turns changed the simulator's random draws, and `alternatives_take_no_worker_from_the_likely_step_of_another_loop` then failed: a loop's second *likely* step started before Δ, and took the worker
of a loop whose frames were still on their way. Such a step now waits until Δ, like an alternative. The test is unchanged.

## Results

Three runs on Zen 3 with at most 0.3% of the time stolen, of 3 s, 5 s on few cores, or 10 s for `default/`. They include the other changes of this version.

| Case | Missed ppm | Most in a row | Stale ppm | Late % |
|---|---|---|---|---|
| `machine/4-cores` | 2,864, 84, 0 | 8 | 736, 0, 0 | 100 |
| `default/4-cores` | 1,011, 493, 0 | 3 | 600, 496, 800 | 100 |
| `machine/2-cores` | 0, 800, 400 | 1 | 0, 0, 64 | 43 to 59 |
| `default/2-cores` | 2,600, 3,016, 2,200 | 14 | 800, 752, 400 | 60 to 86 |
| `default/all-cores` | 200, 0, 0 | 1 | 0, 0, 0 | 37, 24, 24 |
| `devices/64` | 21, 2,094, 0 | 5 | 177, 21, 21 | 78 to 86 |
| `network/offload` | 0, 0, 0 | 0 | 0, 0, 0 | 17 to 27 |
| `network/no-offload` | 0, 0, 0 | 0 | 0, 0, 0 | 39 to 58 |

On 2 cores the restart in the default run costs 5 to 14 periods. The old process's exit, the new one's start and its key tables take about 20 ms of a core that a needed replica
shares, and an unprivileged launcher cannot lower their priority without lowering that of the new workers. On 32 cores the target of 2% late is missed on Zen 3: the last vote is
read after 203, 222 and 254 us (p10, p50, p90 of the late ones) in a fifth of the shards' periods, and hops between replicas, mostly of checkpoints, are late in 4%.

64 sites also ran as 132 deployed daemons with a period of 40 ms, on a loaded machine. All stayed controlled after a replica was killed, and `check` found no miss in 8,704 loop periods.

## Tests that changed

| Test | Change |
|---|---|
| `twenty_sites_give_one_row` | Removed with the case `sites/20`. `devices/64` measures separate devices, and `two_runs_share_a_machine` still covers concurrent runs |
| `the_worker_counts_follow_the_loops_and_the_cores` | Expects the new counts, and also covers devices, slow steps and inconsistent sources |
| `only_a_load_that_cannot_saturate_the_cores_gets_real_time_priority` | The limit is half of the cores' time instead of 4 loops per core |
| The unprivileged run on 2 cores in `lifecycle.rs` | Runs 50 loops instead of 8, and accepts `hybrid` as well as `sleep` polling, because that depends on the machine's load. A new test of the plan asserts each choice |
