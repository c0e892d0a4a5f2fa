# Loops in lockstep

## Problem

Beside a quiet liar, a replica of 0.2.0 took about 3.6 times the work of a program that runs only the unanimous path. With one worker per node, a
stall then pushed the shard into `FETCH` replies and recovery ballots that took longer than a period, so the overload fed itself.

## One digest per loop, not per range

The plan was one digest for a run of 64 observations. It cannot tell a receiver which loop differs. One lost frame or one inconsistent source so delays all 64
loops by the hop that fetches their rows, and the replicas that are not outvoted learn of the contest at 4Δ, one hop after the ballot is due. That
breaks the bound of 8 hops and the isolation of loops. The alternatives that were considered, none of them built:

| Option | Why not |
|---|---|
| A short hash per loop beside the range digest | A source can make it collide, and the other 63 loops still wait for rows |
| A parity row, from which one differing loop is rebuilt | A lost datagram takes 6 consecutive loops |
| The XOR of the frames' digests | Wagner's algorithm finds a collision in about 2^40 steps |
| An 8-byte keyed hash per link | Three hashes per loop, and keys in the protocol crate, for 12 bytes |
| One hash of the readings, with frame digests on demand | Saves 4 of 7 SHA-256 blocks per loop, but records and the checker identify frames by digest. It is the next step |

So an observation is 21 bytes per loop instead of 69, and ranges are bit masks. A vote for the replica's own observation is a bit, and commits, decisions and evidence are
computed for all such slots at once. Any set of loops can leave or join, so there is no expansion and no second path. The log, the executor and the records are still per loop.

An observed local value is no longer copied, unless its slot outlives the next period.

## The cliff

Traces of the simulator showed that most of the load after a stall was needless:

| Cause | Change |
|---|---|
| Every reply to `FETCH` carried any newer certificate, 2 datagrams per loop, although the requester was only waiting | The request says whether it needs one |
| A decided slot was answered with its readings | A `DECIDED` without a row, if both have observed the decision |
| A slot that crossed a tick was answered with readings, and contested if a liar's observation differed | Neither, if two observations are equal |
| Replies repeated statuses and relays that were on their way | No vote is repeated within Δ of the last |
| A silent liar saved up its share of the worker, and spent it before a relay was due | Unused shares are forfeited, and after one quantum the busiest replica waits |

The scenario of 128 loops with ballots beside a liar of 64 variants, with datagrams one by one, missed deadlines with 2 of 12 seeds after the digests, with 2 of 24 after
the last row, and with none of 24 after the fourth. It runs at the limit of one worker: the latest setpoint takes 1,740 us.

## Results

Three alternating runs of 3 s at `3e4606b`, with 200 inverter loops and a quiet liar, and at most 0.5% of the CPU time stolen. They include fair queueing and the
new timeline; the changes were not measured one by one. Work is a replica's CPU time per period.

| Case | Figure | 0.2.0 | Now |
|---|---|---|---|
| One worker per node | Missed ppm | 19,810, 54,483, 0 | 0, 0, 0 |
| | p50 us | 673, 637, 599 | 608, 546, 552 |
| | p99 us | 1,705, 1,835, 1,162 | 1,095, 833, 907 |
| | Work us | 1,208, 1,188, 964 | 914, 790, 828 |
| Default workers | p50 us | 422, 410, 327 | 382, 335, 317 |
| | Work us | 1,542, 1,520, 1,144 | 1,226, 1,030, 1,064 |
| All sources inconsistent | Missed ppm | 0, 0, 0 | 833, 850, 0 |
| | p50 us | 1,063, 1,042, 821 | 1,467, 1,414, 1,420 |
| | Work us | 2,546, 2,558, 2,638 | 3,248, 2,898, 2,738 |
| The same with 400 loops | Missed ppm | 39,462, 24,615, 6,090 | 15,340, 2,667, 867 |
| 1,000 `droop` loops | Missed ppm | 5,644, 1,133, 3,094 | 595, 177, 67 |
| Interference at 1% | Missed ppm | 1,500, 1,667, 333 | 1,500, 2,167, 1,500 |

The program that runs only the unanimous path took 239, 225 and 223 us of work, with a p50 of 385, 370 and 368 us. The targets were 1.5 times that work and 1.2 times
that median, and both are missed.

Inconsistent sources became slower, which the simulator does not show. My guess is that rounds now wait for the injected liar, which is slow and used to be throttled.
Three more alternating runs, at `2c2b271`, fit that guess. Beside the quiet liar the latency is now near that beside a silent replica, which any liar could force in both versions.

| All sources inconsistent, and | p50 us in 0.2.0 | Now | Missed ppm in 0.2.0 | Now |
|---|---|---|---|---|
| No faulty replica | 730, 724, 718 | 790, 814, 734 | 0, 0, 0 | 0, 0, 0 |
| The quiet liar | 1,029, 1,098, 1,030 | 1,499, 1,501, 1,445 | 0, 167, 0 | 4,033, 1,423, 0 |
| A replica that withholds | 1,573, 1,584, 1,565 | 1,599, 1,615, 1,592 | 1,500, 5,667, 333 | 1,903, 2,000, 2,307 |

In the same runs, `quorumloop run` had a p50 of 384, 394 and 355 us against 389, 394 and 362, and missed 70, 0 and 0 ppm against none.

## What gained nothing

| Change | Result | Kept |
|---|---|---|
| Transparent huge pages for the heap | 940 to 1,166 us of work per period, against 894 to 1,082 | No |
| Signing checkpoints 2Δ after the step instead of 3Δ before the tick | p99 of 1,054 to 1,327 us, against 1,088 to 1,270 | No |
| Padding short messages in place and calling SHA-256's compression directly | 13 to 30 ns of 126 to 189 per frame, about 2.5% of the work | No |

## Tests that changed

Four tests expect the observation as a digest. Two that send a `FETCH` directly after the replica's own vote now let Δ pass first, and one of them asserts that nothing is
repeated before. The injected liar still sends whole observations and readings, so the benchmark's load is that of 0.2.0. The swarm's adversary sends digests, whole values, or both.
