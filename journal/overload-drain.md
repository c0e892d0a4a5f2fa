# An overload drains before its loops resume

## Problem

Once a quiet period took a worker about half of the period, one late period was followed by hundreds. [The last attempt](stall-recovery.md) compared rules under random triggers, and the variance hid every effect.

## Method

The trigger is fixed: beside the quiet liar, `replica1` is paused for 3 periods in every 100. A temporary trace printed each visit with its messages by type, slot and ballot.
Rules were chosen in the simulator, where one seed gives one result, and then run on processes.

With the usual costs the simulator collapses only close to its capacity. The rules were therefore compared with a `rule_input` of 450 ns instead of 150. **That figure is no measurement,** and the usual costs have not changed: a visit,
the rules of a stall and a certificate's copies still cost nothing. Five loads of 80 to 400 loops on one worker each ran 3 seeds of 210 periods, with 1% of `stall`, pauses of 3 and 10 periods, late frames and one inconsistent period. The pauses alone cost 6%.

## Causes

The traces show four ways in which a late period caused the next:

1. **Loops opened new slots while the others were still in ballots.** The replicas reached them at different times, observed different periods, and needed another ballot.
2. **The budget of late joins never refilled** on a worker that decides after 3Δ. Each late contested slot then skipped a period, which contests the next slot, whose ballot is late again.
3. **The load delayed the sensor node,** so that its frames reached only some replicas by the cutoff. On 4 shared cores, a later cutoff removed most ballots.
4. **`FETCH`es and `REPORT`s** for slots that were merely slow.

## Rule

Late loops finish their slots and steps, and then resume at one tick, which is a quiet period. [The protocol](../crates/protocol/README.md#overload) has the conditions.
The count of late loops is now that of the worker, not of the shard. Rules A, B, D and H of [stall-recovery](stall-recovery.md) are gone. All are timing rules, so `Protocol.tla` does not change.

Mean percent missed over the 15 simulations. Differences below 2 points are within the variation between seeds.

| Rules | Missed |
|---|---|
| Before | 38.2 |
| **All** | 18.2 |
| Without the later cutoff | 20.3 |
| Without the later `FETCH` | 19.4 |
| With `REPORT`s and idle checkpoints as before | 21.4 |
| Only loops that decide late wait, and not those with a step left | 19.1 |
| No wait in the first period of an overload | 19.4 |
| Without the turns of late ballots | 22.3 |

Three changes came after this table. Idle checkpoints are taken as before. The drain, the later cutoff and the later `FETCH` need a busy worker. Each other late shard counts as 8 more loops there: with 13 shards of 8 loops on
one worker, a restart cost 1,229 misses without that, 637 with 8, and 666 and 636 with 16 and 32.

## Results

These compare 457ae542 with fd496113, beside the quiet liar. First the simulator with its usual costs, as periods with a miss beyond those of the cause, in 6 phases:

| One worker | Before | After |
|---|---|---|
| 500 loops, pause of 3 periods | 15 to 28 | 2 to 7 |
| 500 loops, late frames | 14 to 28 | 2 to 11 |
| Four shards of 50 on a host 1.6 times slower, pause of 20 periods | 3 to 7 | 4 to 6 |

Processes on 4 cores of a machine whose speed varied with its other load, in alternating runs of 2 s. The checker ran on other cores. The pauses alone cost 3%, or 29% in the last row.

| Loops; pause | Missed % before | After | Most in a row before | After |
|---|---|---|---|---|
| 200; 3 periods | 3.1 to 3.5 | 3.1 to 3.8 | 8 | 6 |
| 280, in a fast minute | 3.1 to 5.8 | 3.4 to 7.4 | 46 | 9 |
| 280, in a slow minute | 5, 61, 85, 96, 100 | 6, 6, 6, 75, 91 | 1,050 | 491 |
| 310, likewise | 42, 90, 90, 91, 93 | 48, 54, 54, 61, 73 | 1,050 | 118 |
| 340, in a fast minute | 54 to 63 | 41 to 53 | 354 | 34 |
| 200; 30 periods | 29.6 to 30.8 | 29.3 to 30.1 | 37 | 35 |

`benchmark` without a pause on a separate host, three alternating runs of 2 s, with up to 6% stolen in the runs on all cores:

| Case | Missed % before | After | Most in a row before | After |
|---|---|---|---|---|
| `latency/200` | 0, 0, 0 | 0, 0, 0 | 0 | 0 |
| `devices/200` | 39, 15, 23 | 1.3, 12, 5.8 | 192 | 26 |
| `loops/2000` | No run ended within 9 s | 6.5, 12, 4.8 | | 106 |
| 500 loops on 8 cores | 0, 13, 35 | 55, 0, 26 | 357 | 283 |
| `machine/4-cores` | 0, 0, 0 | **2.1, 0.2, 0** | 0 | 13 |
| 280 loops on 4 cores | 1.5, 0.7, 1.0 | **13, 25, 11** | 19 | 55 |

**The last two rows are losses, and the third from last is no gain.** Neither was traced. Five further pairs of the last case on the first machine gave 5.9, 0.05, 0.2, 2.3 and 0.3% before, and 0.6, 1.2, 1.0, 0.3 and 1.0% after.
So where the old rules recover by themselves, the drain probably adds a period or two to each delay. The next thing to try is a drain that begins only at the second or third late tick in a row.

## What failed

- **Exponential backoff.** Late loops resumed only at multiples of 2, 4, 8 or 16 periods. With a level per loop, the replicas' levels differed, the lowest won, and the groups never drained. A level per shard that decays slowly made each small delay
  cost up to 8 periods: three shards on 4 shared cores missed a median of 7 to 8% instead of 5%. On top of the drain it gained nothing in simulation.
- **Ballots that last 2 to 8 periods,** in place of the turns and the extension: 19.2 to 23.0 in the table above, in three variants.
- **The drain without the condition of a busy worker.** `wide-async` exceeded its 11 misses in 10 of 1,500 schedules, and in 3 of 60 with the later cutoff. Loops that wait for the network gain nothing from waiting for each other.
  With the condition, the swarm's unlimited workers never drain, so the scenarios `wide-busy-*` set it. Their limit after asynchrony is 35 misses, and 100 schedules missed at most 20.
- **Counting the first slot of an epoch as late** gave it the later cutoff, and broke the hop bound in a quarter of the wide schedules.
- **A comparison on a benchmark host** that was slow that hour: the runs missed 5 to 100% with every set of rules, and many did not end in 12 s.

## Cost

- On a busy worker with over 32 unfinished loops, a loop that has missed a deadline waits for them for up to 24 periods, even if they wait for the network. A loop that meets its deadlines is not affected.
- For 12 to 24 periods after an overload, a source that withholds a frame beside a liar can cost a late loop one more deadline at each replica's cutoff.
- The drain adds no capacity. A host on which a quiet period or a lasting ballot does not fit still misses.

## A repeat of the losses

Five further alternating pairs of 2 s on a quiet host, 457ae542 against 9b71c3cb, in percent missed:

| Case | Before | After |
|---|---|---|
| `machine/4-cores` | 0, 0, 0.1, 0.04, 0 | 0, 0, 0.41, 0.50, 0.77 |
| 240 loops on 4 cores | 9.3, 1.7, 1.7, 5.6, 0 | 9.6, 0.03, 3.3, 0, 2.9 |
| 280 loops on 4 cores | 0.8, 22, 0.06, 68, 53 | 15, 11, 40, 12, 0.5 |
| 500 loops on 8 cores | 12, 8.4, 2.4, 0, 55 | 69, 0, 99.6, 84, 5.2 |

The loss with 280 loops did not repeat. That of `machine/4-cores` did, and 500 loops on 8 cores are worse too. The rule stays for its gains with 2,000 loops, with 200 devices and after a pause.
It is a trade-off and no fix: a run can still miss 1,000 periods in a row.
