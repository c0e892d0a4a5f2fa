# Agreement does not outrun execution

## Problem

Near the capacity, one late period was followed by hundreds, although [the drain](overload-drain.md) had been built against that. A trace of every visit showed that the slowest correct replica could not shed load,
and that each slot cost it more once it was late:

1. Its peers went on proposing. It adopted their values one loop at a time, and hashed each frame singly.
2. Agreement preceded the steps, which ran in the order of their loops. The last loops starved.
3. Steps of 2.6 us that had waited a period were replaced by certificates, 16 loops at a time.
4. Its peers sent 260 to 410 `FETCH`es per late period, for slots that were merely slow.

A liar could also [sustain the rules of an overload](bugs/core-3-liar-sustains-overload.md) on idle hosts.

## Rules

[The protocol](../crates/protocol/README.md#overload) has the conditions. All are timing rules, so the models do not change.

Each row leaves one rule out. *Mixed* is one shard of 500 loops on 8 cores beside the quiet liar, with a pause of 3 periods and one period of late frames in every 51, which alone cost 8%. The other load is
2,600 `droop` loops on 32 cores beside that liar. These are three runs of 1 s on a quiet virtual machine with 32 EPYC cores, in percent missed, with the most misses in a row. Four mixed runs shared the machine.

| Rules | Mixed | 2,600 loops |
|---|---|---|
| df59ef49 | 42 to 99 in 12 runs, median 73 (500) | 79 (500); two runs did not end in 8 s |
| **All** | 11 to 32 in 8 runs, and 77 in one; median 23 (296) | 0.8, 2.8, 6.6 (186) |
| Certificates replace quick steps | 73, 99, 100 (500) | |
| `FETCH` from 2Δ, and replies to crossed requests | 15, 53, 89 (398) | 21, 41, 85 (500) |
| Steps in the order of their loops | 28, 30, 62 (146) | |
| Adoption hashes singly | 14, 19, 67 (326) | |
| No throttle | 13, 18, 19 (36) | 0.8, 7.9, 32 (500) |
| None of these five | 12, 77, 79 (322) | |

Three runs separate only the large effects: the certificates, the `FETCH`es and the order of the steps. Batched adoption and the throttle each had one collapse without them, which is no proof. They stay because an earlier
series of 4 to 6 runs gave 32% against 10% without the first, and 9% against 0.2% without the second.

A replica that waits for a paused peer also sends no `REPORT` for 112 periods, unless a peer has stopped voting. They took each replica about 1 ms in every fourth period. That rule was not timed by itself.

## Which older rules are still needed

The simulator ran 14 loads of 104 to 500 loops on one worker, with 2 seeds of 204 periods. It charges nothing for single hashes, visits or certificates, so it shows no gain of four of the five rules above. The mean is over all loads.

| Without | Simulated mean | 500 simulated loops with late frames | Mixed, on processes | Verdict |
|---|---|---|---|---|
| Nothing | 25.2 | 11 | Median 23 | |
| The drain | 25.2 | 16 | | **Deleted.** 13 shards of 8 loops missed 8.2% without it, and 10.3% with it |
| A throttled loop's wait for the next tick | | | 12, 19, 20 | **Deleted** |
| A late loop's wait for the next tick, and the drain | 26.2 | 21 | 26, 32, 42 | Kept |
| The exemption from skipping a period | 26.0 | 15 | 11, 21, 48 | Kept. Without the wait too, a lasting overload missed 97% instead of 63% |
| The turns of late ballots | 25.8 | 14 | 12, 88, 99 | Kept |
| Extended ballots | 28.0 | 20 | 20, 20, 27 | Kept |
| The later cutoff for frames | 29.6 | 34 | 16, 17, 18 | Kept for sensor nodes that the load delays, which these processes did not have |

The new timer of `FETCH` replaces the rule that a late loop's vote defers it by a period.

## The liar

The wait, the exemption and the later cutoff each let a liar keep all decisions late. These options were considered:

| Option | Result |
|---|---|
| Delete the three rules | No violation in the swarm, but 500 simulated loops with late frames missed 31% instead of 11% |
| Require a busy worker | Not enough: 200 loops make any worker busy |
| A waiting loop adopts no expired period from a single peer | Rejected on paper. The liar sends its observation just before the tick instead, and a replica that reads a correct peer's late would need a ballot |
| A hard earliest period that contests the slot only on a conflict | Rejected on paper. A slow replica decides a period after its peers, so each slot would be contested |
| **A finite exemption, which returns only if the usual rules fail too** | Chosen. Without its strict phase, the mixed load missed 13, 16 and 29%, so no cost shows there |

The usual rules bound a liar's misses. If 8 decisions in a row are late under them, the cause is not the liar alone. With 2 exempt decisions instead of 4, the worst of 1,000 schedules had 9 misses instead of 10.

The first version exempted only the wait and the skipping. The swarm then found schedules with 171 and 251 misses, through the later cutoff: a frame that arrives between the two cutoffs leaves the
observation complete, so the rule against a silent source did not apply.

Independent tests then found two lasting overloads that had become worse. These are one or two simulations of 100 periods on one worker, in percent missed:

| Rules | 400 loops in 4 shards, on a host 1.8 times slower | 200 loops whose steps take 7 us longer |
|---|---|---|
| df59ef49 | 40 | 31 |
| Those above | 78 | 71 |
| With a drain per shard again | 64 | 48 |
| Without the strict phase | 39 | 71 |
| A loop with a step left at the tick waits | 77 | 57 |
| **That, and a saturated worker counts no late decision** | 37 | 58 |

So the strict phase does have a cost: it splits the loops of a starved shard over many periods. A liar that can saturate a worker sustains an overload under any rules, so saturation is evidence enough.
The second load stays worse than before. The former order of the steps kept the first loops timely by starving the last ones, for up to 222 periods in a heavier load.

What a liar can still do with each rule:

| Rule | The liar can |
|---|---|
| Throttle | Not cause it, because it takes the replica's own unexecuted steps. It can lift it, by committing with one correct peer |
| Batched adoption | Make a replica hash one row per slot in vain, or take the slow path by sending whole values |
| Later `FETCH` | Delay the repair of a lost datagram in a loop that is already late, by withholding its own votes |
| Exemption | Add 4 misses to an overload that has another cause. After one with 12 late decisions in a row, it can use up the remaining 32 |
| Deferred `REPORT`s | End the deferral, by reporting that it does not vote |
| Any | Contest every slot. On a host on which ballots in all loops take over a period, that sustains an overload under all rules |

## What failed

- **A `FETCH` only a period after the last vote, whenever over 32 loops of a busy worker are undecided.** The first table was measured with that form. It [cost a deadline per lost datagram](bugs/timing-1-lost-datagram.md).
  The timer now follows the time that decisions take, which gave 12 to 14% in a mixed load of 450 loops on a shared Xeon machine, as the first form did. The full period applies only to late loops of a lasting overload.
- **Shedding a fixed quarter or eighth of the loops in turn.** In a simulated lasting overload, the misses fell only from 62% to 51% and 55%. On processes the runs did not end in 8 s. No controller for it was built.
- **Rotating the first loop of the steps with the period.** The simulated misses rose from 62% to 64%, and 2,600 loops missed 0.9, 3.5 and 8.1%.
- **Answering a request for the last decision without the next slot.** A replica that resumes after 30 periods needs those readings, and missed 18 further periods. Only votes that have just been sent are left out.
- **Treating every busy worker as slow to read requests.** A stall alone makes the worker of one loop busy.

## What remains

Seed 5144 of `wide-busy-lockstep-async` exceeds 11 misses, by an unknown number. It is an expected failure.
One of nine mixed runs still collapsed, and one of three with 2,600 loops had 186 misses in a row. Neither was traced. A shard whose quiet period takes longer than the period misses the same loops throughout.

## The simulator's costs

The tests that used the optimistic costs now use the measured ones. The key stays, because scenario files and recordings can have it.

| Test | With the measured costs |
|---|---|
| Two of the checker, one of several devices, two of slow ballots, a flood beside a timely vote, 4 of 12 loaded large shards, and 5 of 6 first seeds of the large families | Pass |
| Ballots in 128 or 129 loops, or in 200 on slow links, beside a liar or a flood; a liar just below a flood | Miss 0.04 to 10%. They are expected failures |
| The excess of a liar | Idle time suffices for 64 loops instead of 128. With 96, only the liar's input is discarded |
| A stalled alternative; replayed messages | Their seeds meet the trigger only with the optimistic costs, so they run with both. One seed of the first misses 2 deadlines with the measured ones, which is an expected failure |
| Hops of 850 us | Ballot 0 alone misses a deadline, so that expected failure uses 830 us |

`wide-busy-async` allows 11 misses again instead of 35. The flood beside another liar, which [a cheaper injector](stall-recovery.md#a-flood-beside-a-liar) had closed, is an expected failure at a period at which it delays its sender.
