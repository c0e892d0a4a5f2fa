# Recovery ballots that name an observation

## Problem

With all sources inconsistent, a replica sent each peer 518 bytes of rows per loop: the digest (21), the whole observation (69), its readings (185), a status (72),
a relay (144) and three votes (27). Its work was about 1.15 times that of 0.2.0, and the target was 0.6. A ballot after a stall sent the same kinds of rows, although most
replicas held the same value, and the target was twice a normal period. In a profile, the kernel, the tags and copies took half of the time.

## Whose observation a message names

**The sender's (built first, and dropped).** A status was one byte, a prepare named the observation, and a commit the prepare. That serves inconsistent sources too, but each message
depends on an earlier one, and waits if that is lost or overtaken. After a period of loss, ballots then ran without a correct replica's status until its `FETCH`, whose interval had grown
to 4 periods. The swarm exceeded its limit of misses in 10 of 1,400 asynchronous schedules.

**The recipient's (chosen).** A replica uses the short form only for a peer whose equal observation it has stored, so nothing waits, and there is no state for pending votes. Every other peer gets
values. A whole status also counts as its sender's observation, which then is not sent beside it. That saves the same 69 bytes, and repairs a lost observation in each ballot: 9,000
schedules passed, with at most 6 misses in `async`.

Such a status is 2 bits in memory and a row of 3 bytes on the wire. If 3 of them are in the vector, rule V yields the observation whatever the fourth is, so it runs on masks. In any other slot the
references are expanded to the bytes that they stand for, and the one function that chooses sees no difference.

## Other changes

| Change | Gain |
|---|---|
| A peer's prepare that equals the replica's own selects no candidates, and a loop that expects to lose its observation selects none before it prepares | `select_candidates` took 98 to 109 us of 2,000 per period, and has left the profile |
| The frames of contested slots are hashed together | They took about 70 us one by one; not measured alone |
| Rows that several peers get are encoded once | Not measured alone |
| A `FETCH` is dropped once its sender has observed in a later slot, or the replica's own votes have crossed it | After a stall of 3 ms in `simulate`, the replica sent 254 kB of readings in the next period, and now none to a correct peer |

The last row was the cliff that remained after a stall with consistent sources. Such a stall rarely causes a ballot: in `simulate`, none of 120 pauses of one replica for 1 to 3 ms did, and the pauses of 1 ms missed nothing. A ballot needs
frames that reach one replica after its cutoff, or two stalled replicas. The observations then differ, so the late replica and a liar still get values and readings, per loop.

## Results

Three alternating runs of 2 s on 32 cores (Zen 3, thin LTO), at `ff573af` with all other changes of this version, all sources inconsistent and each version's quiet liar. Up to 0.5% of the time was stolen, and 5.5% in the first run of 0.2.0.

| Case | Figure | 0.2.0 | Now |
|---|---|---|---|
| 200 loops, default workers | Missed ppm | 31,540, 2,000, 1,250 | 160, 0, 200 |
| | p50 us | 1,233, 1,142, 1,115 | 898, 856, 776 |
| | Work us | 3,308, 2,798, 2,734 | 5,119, 4,975, 4,550 |
| 400 loops | Missed ppm | 208,805, 201,650, 107,275 | 5,283, 8,478, 420 |
| 200 loops in one shard on one worker | Missed ppm | 783,345, 984,500, 330,190 | 707,285, 892,190, 327,540 |
| | Work us | 1,498, 1,838, 1,444 | 1,780, 1,510, 1,351 |

**The targets for work are missed.** With several workers, the work includes the replays on the standby copies. With one worker it equals that of 0.2.0 instead of 0.6 times it. With a period of 8 ms, which one worker meets, it was 1,680, 1,432 and
1,550 us against 1,344, 1,552 and 1,616 on a loaded machine, where only 0.2.0 had fat LTO. A ballot has six rounds, and still 449 bytes per loop and peer, of which the bound of 8 hops seems to need all but the votes.

With consistent sources and one worker, the same runs took 446, 483 and 395 us per period beside the quiet liar, which itself took 518, 580 and 624, and a replica received 271 Mbit/s. Beside the worst liar
they took 809, 778 and 630 us, at 503 to 518 Mbit/s. With a pause of 1 ms every 100 ms, a paused period took 891, 696 and 622 us. One of those runs missed 5,000 ppm, 3 in a row, and its 3 periods with a ballot took 1,881 us, 3.4 times the median; the others had neither.

## Rejected

| Option | Why not |
|---|---|
| Readings only for the frames that differ | They are due at 2Δ, when a replica has only the digest of a peer's whole observation |
| Readings only once the relays show that a frame can be chosen | A liar can make its holder learn that at 5Δ, which takes a ninth hop |
| A relay of digests for statuses that share no frame | Hashing them costs about as much as the 100 bytes, and it changes what a status supports |
| Sending `DECIDED` with the next observation | It saves an estimated 7%, but the decided slot would start another ballot at the tick |

## What one faulty replica can still cause

A liar that sends `CONTESTED` and a false digest cannot be told from a correct replica that is outvoted, so it gets the readings. No other link carries more rows. A correct replica's work per period, with 200
`inverter` loops on one worker of a loaded machine, one run each:

| Liar | us |
|---|---|
| Quiet | 463, 480 |
| Quiet, with a `budget_flood` of `masks`, `signatures`, `statuses`, `logged` or `requests` | 516, 518, 620, 883, 936 |
| 4 variants in every loop, alone or with a flood of `masks` | 715, 801 |
| The benchmark's worst liar, which was selected by latency | 714, 777 |

## Tests that changed

- The protocol tests' fixture expands `PREPARE`s and `COMMIT`s without a row, and lists each vote once. The tests in `references.rs` check the forms.
- `a_late_status_repeats_the_choice` and `a_reply_omits_what_the_fetch_lists_as_stored` give one peer another observation, because their statuses would now form a quorum of observations. The assertions are unchanged.
- `a_restarted_replica_sends_no_vote_before_it_has_caught_up` derived the fence from the first `FETCH`. The fence moves until 2 peers have answered the clock request, which now happened 1 us into the next period. It takes that time, and still requires the exact slot.
- `a_sole_worker_misses_about_its_stalled_share_beside_a_liar` required at least 15 misses as evidence of the stalls, and 14 remain of 19. It now requires 40 to 69 late periods, at least one miss, and the same maximum.
- The first unknown message type is 32.
