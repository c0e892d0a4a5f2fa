# Why a liar cost more than a crash

## Problem

With uneven load, a crashed replica cost 0 ppm and an equivocating one 8,800 to 15,400 ppm. I expected stalls of the
machine. A probe in every worker showed none near most misses. The misses came in pairs, for a whole shard or for one
lossy loop.

A liar keeps every slot contested, and a contested slot has timers. If one correct replica is late by a little over Δ:

1. The others send `STATUS` at 3Δ, and may no longer commit in ballot 0.
2. At the next timeout they have 3 statuses, one of them the liar's, and relay those.
3. The vector has 2 entries, and V chooses nothing.
4. The slot waits for the next ballot, a period later. That costs two deadlines.

All of this is within the specification, because the hop exceeded Δ. But a loaded hop takes 150 of the 200 us, so it
happens many times a second. With a crashed replica nothing is contested, and the late hop is merely late.

## Changes

| Change | Commit | Gain |
|---|---|---|
| Recovery stops once 2 peers announce the decision; own votes defer `FETCH` | `d637795` | With the next row: recovery ballots fell from 3,700 and 4,200 per second to 300, 650, 950 and, on a noisy host, 4,000. Not isolated, also from a cheaper injection of loss |
| A slow step goes to a worker whose own loops are decided | `3b0b4d6` | See above |
| V is retried on directly received statuses | `f43fb3c` | Measured with the next row |
| A peer whose own vote proves it faulty is ignored for 4 periods | `c5ebba2` | 35,446, 2,774, 884 ppm before both; 2,539, 42, 0 after. p50 557, 526, 499 before; 510, 489, 406 after |
| Recovery rounds neither count nor wait for such a peer | `bb5f52b` | Recovery on all loops with a liar: p50 about 1,420 to 1,320 us, in separate alternations. Its misses did not fall |

The last two help only against a liar that contradicts a quorum, as `equivocate` does. One that sends nothing but
different observations leaves no proof, because a faulty source could explain them, and gets only the retry. The
benchmark had no such liar then.

Rejected: suspecting a peer that merely keeps dissenting. It may be correct and have a bad sensor link, and ignoring it
would miss a deadline when another replica then crashes. Also rejected: stretching the timers to an eighth of the period,
which would take 250 of the 400 us that a contested period leaves for the step.

With a recovery ballot on every loop and hops beyond Δ, a loop that once loses its suspect tends to keep missing: in
`simulate` with 60 to 180 us of extra delay, 13,600 ppm with a liar against 0 with a crash. I guessed that the liar's
`DECIDED` arrived after the once-per-period review, and also reviewed each slot as it left the window. The result was
identical. The export showed the real cause: one failed ballot outlasts the 4 periods of suspicion, a stalled loop
yields no new proof, and the liar then spoils most ballots for as long as hops exceed Δ. Suspecting it again in every
other ballot of a stalled slot should fix that without blocking a repaired replica. It is not built;
[recovery-ballots.md](recovery-ballots.md) has the fix that was.

## A test that failed

`replayed_messages_are_dropped` expects over 1,000 drops and counted 998, because the replaying replica now has fewer
messages to replay. The test is unchanged. The fault now sends each old payload both as it was and relabelled, instead of
one of the two.
