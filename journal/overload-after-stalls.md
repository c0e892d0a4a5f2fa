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

## The cause

A second trace, of every group that real processes sent (`work/even` with sleeping workers on a loaded machine), refuted the conclusion that old slots do not matter.
One correct replica's frames missed the cutoff, so all 200 loops needed a ballot. Its rounds took longer than the rest of the period, and the tick dropped its statuses. Later
ballots cost more, because their statuses hold prepares, so none finished either: 43 misses in a row, at 100 to 460 kB per period instead of 13. Checkpoints and `REPORT`s then added to that.
In other periods only the liar's frames were late, and each correct replica hashed its frames and sent it 55 kB of values and readings.

## Changes

| Change | Its own gain |
|---|---|
| A ballot that advances outlasts the tick, until a peer starts the next. A decided slot starts no later ballot by itself | In `simulate`, with 8 loops, one divergent period and hops of 600 us: 2 misses in a row beside a crash, instead of all 40 to the end of the run. Beside a quiet liar, 20 misses instead of 24; at 450 and 500 us as many as before, but 3 in a row instead of 2 |
| Without alternatives, readings are sent only for a `MISSING`, and unshared ones only if rule V may choose them. The request leaves by 3Δ and the answer by 4Δ, so the bound of 8 hops holds | Frames that are merely late cause no readings. With all sources divergent, a replica receives 1,047 Mbit/s instead of 1,543, but its work is unchanged |
| A requester that has since observed the decision gets a digest instead of a `LOGGED` | Those were up to 60 kB in the period after a stall; not timed alone |
| Resolved digests are still compared, so a replica with late frames starts the ballot at once | Not measured alone |

Three alternating runs of 2 s on 32 cores, thin LTO, with at most 1.6% stolen:

| Case | Figure | Before | After |
|---|---|---|---|
| `loops/2000` | Missed ppm | 17,234, 25,055, 21,972 | 4,225, 7,073, 7,885 |
| | In a row | 58, 56, 64 | 11, 8, 25 |
| `loops/1000` | Missed ppm | 472, 4,196, 72 | 298, 200, 800 |
| `machine/4-cores` | Missed ppm | 0, 0, 0 | 0, 1,655, 2,390 |
| `work/stall` | In a row; no run had a ballot | 0, 2, 1 | 0, 0, 0 |
| `divergent/400` | Missed ppm | 4,620, 3,220, 640 | 1,075, 6,778, 615 |
| | p50 us | 1,198, 1,209, 1,234 | 1,129, 1,187, 1,136 |
| `divergent/200`, 2 workers | Work us | 2,022, 2,086, 1,977 | 1,961, 2,024, 1,911 |

The guess that a third fewer bytes would cut the work of divergent sources was wrong. The third run on 4 cores had no ballot, and its misses are not explained. In the second, 2 periods with a
ballot took 2.2 times the median work.

## Not built

| Option | Why not |
|---|---|
| Ballots whose length doubles with the slot's age | A first ballot that fails would cost a second period even in an idle shard |
| Leaving a continued ballot only for 2 peers' statuses | It needs room for two ballots per slot. So a liar can still restart a ballot in which a replica has not prepared |
| A second observation, by a replica that all 3 peers outvote | It changes a safety rule, and helps only if 2 correct replicas had their frames in time |
| A ballot on masks when one replica's frames were late | The observations differ, so statuses and relays still have a value per loop |

A liar that sends `MISSING` with a false digest still gets the readings, once per slot. It cannot be told from a correct replica with an inconsistent source.
