# Overload after a stall

## Problem

With 2,000 loops on 32 cores, or 200 on 4, some runs miss most deadlines although the mean work fits. A run that has fallen behind stays behind.

## What was measured

A temporary counter printed the messages that one replica sent in each period, with 600 `droop` loops on one worker, a quiet liar, and about half of the
worker in use. The host was busy, so these are counts, not timings.

| Period | Sent by one replica |
|---|---|
| Normal | 40 kB: a digest per loop, and commits as masks |
| After the sensor node or a correct replica was stopped for 1 to 5 ms | 250 to 650 kB of statuses, relays, readings and whole votes, for 26 periods. Then normal again |

The first guess was that slots stay open and repeat their ballots, which a backoff would cure. But they decide every 2 or 3 periods. The second guess was that
the replicas then join different periods. A trace of one loop's votes, in another run, refuted that too: the observations of the correct replicas were equal in every slot. It shows this chain instead:

1. The liar announces a contest, and one correct replica is busy with another shard, so the other two start a ballot.
2. The liar's observation differs. A replica cannot tell it from an outvoted correct peer, so it hashes its frames and sends it readings and whole votes.
3. The ballot's rounds outlast the period, and the next tick starts them again. That keeps a worker busy while its next shard's frames wait.

The chain ends only if the workers have room for it.

## Options

| Option | State |
|---|---|
| Drop the `FETCH`es that their senders have outrun, and let a status refer to the recipient's observation | Built; see the entries on recovery ballots. They make a stall cheap while the observations stay equal |
| Back off the ballots of old slots | Not built, because old slots are not the cause |
| Once a slot has missed its deadline, send a differing peer its readings and whole votes only on request | Not built. It costs no promised deadline, but changes when a lagging replica catches up, and needs the swarm's liveness scenarios. It is the next step |
| Size for it | `docs/performance.md` gives the load at which ballots in all loops still fit |

## Ballots that outlast the tick

Traces of real runs showed that a ballot takes longer than the rest of its period, and that each tick restarts it with larger statuses. Commit `86e2627` lets an advancing ballot
continue past the tick, and sends readings only on request; its version of this page has the details. In three alternating runs with at most 1.6% stolen, an earlier state of it took `loops/2000` from 17,234 to 25,055 ppm down to
4,225 to 7,885, and `loops/1000` from 72 to 4,196 to 200 to 800. Inconsistent sources gained nothing.

**It is not in the product,** because the swarm's `delayed-async` misses 12 periods with the seeds 2923 and 3393, which is over its limit. That is 2 of 2,500 schedules, against none of 6,000 before.
Both pass without the continuation. The cause: a replica that continues a ballot starts the next only after a peer's status. A liar sends that after the ballot's timeouts, so the
correct replicas choose from different vectors. That ballot fails, and is continued in turn.

Not continuing a ballot that has replaced a continued one removed that: `delayed-async` passed 6,000 schedules, and the test below missed 3 periods instead of 40. **That is not in the product either,**
because `overload-byzantine` 459 and `overload-2000` 18 then decide nothing for over 130 periods. That is 2 of their 660 schedules, against none of 1,320 without the continuation. Those two were not traced.

The rule that replaced both is in [deadline-13](bugs/deadline-13-oversized-shards.md).
