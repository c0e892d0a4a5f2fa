# A worker that stalls in a device node

## Problem

A stall under a shard's lock costs all of its loops their deadlines in an actuator node, and their inputs in a sensor node. The design had to remove that without raising the median latency.

## A lock for each loop

It is `327e3cf`, on the branch `device-loop-locks`. Visits overlap and are numbered. One that finds a later number in a loop takes a new
number and clock reading. An actuator node records its visits in that order, which `loom` checks. A sensor node must record a frame before it sends it, so it gets a spare ring instead.
Tallies that are private to a worker were not built: a worker that stalls with the votes of two replicas leaves no quorum.

Four alternating runs of 2 s, with nothing stolen and no miss, in us:

| Figure | One lock per shard | One per loop |
|---|---|---|
| `latency/200`: p50 | 366, 325, 336, 342 | 370, 364, 346, 373 |
| Its last stage | 113, 98, 106, 107 | 122, 114, 113, 127 |
| Its actuator node's work per period | 347, 342, 395, 352 | 423, 383, 421, 437 |
| Its percent of periods over the delay bound | 11.2, 5.7, 13.1, 8.6 | 26.9, 11.5, 13.2, 18.9 |
| `work/even`: p50 | 492, 504, 485, 505 | 546, 496, 499, 521 |

In virtual time, with 4 workers per node and those of the device nodes stalled for 4% of 1.5 s, the misses fell from 50 of 150,000 to 0. Neither design had a stale input there. The
simulation test in which all workers stall for 20% of the time missed nothing with it. It was not measured under interference on real processes.

It was not merged because it is slower and adds code. The cost was not profiled; each atomic exchange may wait for the stores before it, which miss the cache.

## Substitutes

With each core taken away for 5% of the time, most missed periods had exactly one shard's 66 or 67 loops. A core then stalls 22 times per second, so the 20 us for which
a period holds an actuator node's lock cost about 300 per million.

The usual visit stays as it was, under the lane's lock, and also locks each group of 4 loops that it touches. Only once that worker has held the lane's lock for Δ does another
one *substitute*. It sets a flag, and then serves all other groups from a copy of the few values that it needs of the timeline. The holder checks the flag after each group's lock and each
clock reading. So its actions precede the substitutes', and one queue of blocks replaces the visit numbers of the design above. A holder that was only slow repeats its visit, and loses no vote.

| Choice | Why |
|---|---|
| A substitute sends no feedback | Its records wait for the holder's. After a kill, the checker would otherwise need an exemption for feedback without a record. Lost feedback is already tolerated |
| It ends after 16 periods | A substitute cannot ask the replicas for the time |
| A block for each group, recorded under that group's lock | Not built. It needs no flag and no queue, but 17 times the blocks, whose times could go back |
| The same in sensor nodes | Not built. Their stalls cost stale inputs and no deadline |

`machine/heavy-interference`, three alternating runs of 5 s on 32 Zen 3 threads:

| Variant | Misses per million | p50, us |
|---|---|---|
| Substitutes switched off | 552, 406, 268 | 352, 306, 298 |
| On | 160, 440, 24 | 354, 301, 312 |
| On, with 4 shards and 4 workers in each replica and in the actuator node | 162, 24, 52 | 315, 291, 285 |

Both variants have the locks of the groups, so their cost was not measured alone. With substitutes, a missed period mostly has 3 or 4 loops. Three periods in the second row had a whole shard or two, and account for most of its
misses. Three later runs with 3 workers missed 50, 558 and 564, so the target of 100 is not met.

## Where the misses under interference come from

The competing program logged each stall, and each missed period was matched with the workers that were stalled in it. These are three runs of 30 s at 87ffbafe, with 3 workers per node.

| Time for which the hypervisor held the cores back | 39 s | 22 s | 3 s |
|---|---|---|---|
| Misses in ppm | 1,639 | 540 | 278 |
| Of those, in periods that missed at most 8 loops | 88 | 73 | 50 |
| Periods that missed more, mostly one shard | 51 | 17 | 10 |
| Stale inputs in ppm | 1,424 | 1,130 | 799 |

The guess was that the sensor node's lock dominates. It was wrong: a stall there makes inputs stale, and the replicas still decide in time. In each of the quietest run's 10 larger misses, two or
three workers of one replica were stalled at once. That fits a stall under the lock of each copy: 22 stalls per second, in two windows of about 0.45 ms, for 9 pairs of replica and shard, give about 290 ppm.
In the noisier runs some had one logged stall early in the period, and then a recovery ballot that decided after 1,800 to 2,200 us.

## The votes for a locked loop

The small misses were the actuator node's, and also the most frequent ones on a quiet host. A substitute dropped the votes for the loops that the holder had locked. If it read the second and the third
vote, a stall of just over Δ cost those loops their deadline. No simulation showed it, because a simulated stall begins in a call of the host, and storing the votes made none.

The substitute now leaves those votes for the holder, and each loop has its own lock. Six alternating runs, with nothing stolen, of 8 s under interference and 2 s otherwise:

| | Groups of 4, dropped votes | Now |
|---|---|---|
| `machine/heavy-interference`: loops in small misses, of 800,000 | 32, 22, 29, 9, 31, 16 | 1, 1, 2, 4, 0, 2 |
| All its misses in ppm | 374, 28, 203, 260, 455, 354 | 626, 166, 253, 256, 84, 251 |
| `latency/200`: p50, us | 309, 298, 298, 286, 284, 266 | 296, 280, 277, 292, 261, 271 |
| `work/even`: the actuator node's work per period, us | 208, 200, 197, 205, 196, 198 | 191, 192, 188, 189, 196, 188 |

So the actuator node's share fell from 29 to 2 ppm, at no cost. The two changes were not measured apart; the lock alone can explain a factor of 4. The total has not moved, because one missed
shard is 83 ppm in such a run, and the replicas lose about 3 in each. The target of 100 is not met. It needs a third copy, or shorter visits.

## No substitute in a sensor node

A substitute could start at 5/8 of the time after which the replicas declare a frame absent, and would then sample most of the shard with a cold cache. Its frames would arrive around that cutoff, so
some replicas would have them. Beside a liar that is a recovery ballot, which can cost the deadline, in place of an input that is one period old. It would also send frames before their records.
That estimate was not tested. A second sensor node removes nearly all stale inputs under interference, and the stall under the lock stays a known issue.

## Two frames for one period

An audit run of that design found a sensor node sending two frames for one period, in a phase that steps its clock and restarts it. The cause was inferred from the code, which both designs
share: a new process skipped the current period of its wall clock, then learnt the timeline and sampled the true current period. It now samples no period whose tick precedes its start on the
monotonic clock. No test reproduces the fault yet.

## The last hop

Three default runs with one lock per shard and temporary timestamps exceeded the delay bound in 17.5, 13.6 and 14.4% of the loop periods. In the late votes of correct replicas, the medians were:

| Part | us |
|---|---|
| In the replica, from the oldest ready output to the sealed datagram | 109 to 161 |
| From there to the actuator node's poll, which includes the send and the batches of other replicas | 42 to 97 |
| In the actuator node | About 10 |

Ten microseconds include no verification, so the typical late vote is the third one, which no loop needs. Most of the hop is the slowest replica's own work.
