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

## The cost of injecting the lies

With 2,000 loops the lying node could not keep up, and a late liar tests less than a timely one. The injection hashed each
claimed frame alone, kept the claims in a `HashMap`, copied 5 buffers of 240 bytes per observation, and searched the faults
for each message. It now hashes the frames of a whole send in groups, indexes the claims by loop, looks the faults up once
per send, and sends from the buffer in which it seals.

The figures are ns per loop and period inside the faulty host's sends: the 10th percentile of 600 periods, with six nodes
and one shard of 250 `inverter` loops on one thread of a loaded machine. One run each; the changes were not measured
separately. A hash of all bytes that the liar sent was equal before and after in every row, and with per-loop faults.

| Faults | Before | After |
|---|---|---|
| `equivocate` and `false_output` | 2,748 | 1,334 |
| The same, with `withholds_commits` | 4,093 | 1,805 |
| `equivocate` and `replay` | 5,799 | 3,498 |
| `withhold` | 211 | 183 |

By the figures in [hashing.md](hashing.md), about 800 ns of the first row follow from the lies themselves: 9 digests, the
tags of the new datagrams, and a second tree and signature. The engine still seals the true datagrams first, because
skipping that needs a hook in production code.

## A liar that sends what a correct replica would

After correct replicas went to one digest per loop, the liar still sent each peer a whole observation and its readings: 254 bytes and 3 frame
hashes per loop and peer. It was the slowest replica, recovery ballots waited for it, and it caused most of a host's traffic.

Now it rewrites each message into a false one of the same form. A false digest is the true one with a flipped byte per peer, which no receiver can tell from the
digest of false frames. False readings are hashed only when a message names them. The stronger lies (whole observations with readings, forged
commits in statuses) go to 8 loops per shard and period in turn, so a test of up to 8 loops gets all that it got before, and with over 3 variants they go to all
loops. The quiet liar sends no extra readings. New: a liar that commits also names a subset of the sources in odd periods, and sends a whole observation that
contradicts its digest. In a shard of over 8 loops, `false_output` sends one copy under another name per period instead of four. `random_lies`, and so
the worst liar, draws 4 variants where it drew 1 or 3, so it keeps the costly form in three of four equivocations.

CPU time per period in us under `perf`, 200 `inverter` loops on one sleeping worker, on a loaded machine, one run each:

| Quiet liar, and | Liar before | Correct replicas before | Liar now | Correct replicas now |
|---|---|---|---|---|
| Consistent sources | 3,022 | 2,031 to 2,077 | 2,289 | 1,767 to 1,931 |
| All sources inconsistent | 5,602 | 4,410 to 4,747 | 4,632 | 3,977 to 4,025 |

In ballots it still took 2,330 us against 1,069, once correct replicas had become cheaper. So outside those 8 loops it now only changes one byte of each digest and frame,
and no longer confirms a peer's own readings there. That made it 1,190 us against 1,291.

What remains is the second signature and tree of the false outputs, and sealing each datagram twice. **Comparisons with earlier versions include this change:** their
quiet liar sends 12 times the bytes, which costs a correct replica about a tenth of its work.

`equivocation_without_commits_is_masked_and_makes_no_correct_replica_send_more` looked for the false readings. It now requires 4 distinct digests in every slot, and that the liar sends nothing else.

## The full lies are the default again

The [audit](audit-data-path.md) found that the limit of 8 loops weakened every fault test with more. It is now the key `focus_loop_count`, which only the default scenario, the benchmark's quiet
liar and the two tests that count a quiet liar's traffic set. All other tests, the campaign and users' scenarios have the costly lies in all loops, and all four copies of a false output.
