# What one faulty replica can make a correct one do

## Problem

The shard core began with one budget per link for votes, replies and verifications. Its rate had to cover a correct peer's worst
period, and its burst the certificates of a rejoin: at 50 loops about 13,000 tokens per period and 50,000 at once, where a
token stands for 10 ns. A liar could spend all of that on rows, just before the votes of a ballot. The scenario of
`isolation::two_hundred_loops_with_a_liar_divergent_sources_and_slow_links_miss_nothing` missed 23 deadlines, and its trace showed
correct replicas that sent nothing for about 270 us while they stored the liar's variants.

## Options

| Option | Why not, or result |
|---|---|
| A smaller fixed budget | Not built. After a stall, or with a reply to `FETCH` in every loop, correct peers exceed any rate that is small enough |
| Credit for each `FETCH` sent and each period of a stall | Not built. A liar that slows its victim provokes requests, and so earns credit |
| Read an expensive link only when idle | Not built. One coalesced read cannot be interrupted, so the liar still delays every hop by a whole read |
| Skip groups that no slot accepts | Not built. It helps against repeated observations only; a `DECIDED` or readings always replace the last |
| **Refund what two peers cause alike** | Chosen. One of two peers is correct, so that work is necessary. No rule advances on one peer's messages, so the peer that leads loses nothing by waiting |

Replies and certificates got a budget of their own. They are asked for by one peer alone, and run when the worker is idle.

## Changes, in order

The figures are simulated, and each row includes those above it.

| Change | Misses in the contested scenario | Worst latency with forged certificates (928 us without a fault) |
|---|---|---|
| One budget | 23 | Within 100 us of that |
| Refunds, a burst of 8,000 + 48 tokens per loop, half of it per period | 49 | 1,486 us |
| 6,000 + 48 per loop as both rate and burst, a datagram at 32 tokens instead of 64, and no `FETCH` to peers whose status is here; not measured separately | 0 | 1,311 us |
| A round does not wait for a peer that is over its budget | 0 | Within 100 us |

The first attempt was worse than none. A throttled liar is a silent one, so every round waited for its timeout. Meanwhile each replica sent
`FETCH` in all loops, the two correct peers repeated everything, and that common work was refunded to the liar too.

Asking only the missing peer had a bug: a stalled slot repeats its `FETCH` at a fixed phase, so it could ask only the silent
peer for ever. A scripted test caught it. A `FETCH` now lists the votes that are stored, and goes to all peers.

## The cost of each input

The fault `budget_flood` spends the rate and the overdraft in every fourth period, directly after its observation. That is a nominal
140 us with one loop, and 380 us with 500. I timed the polls of one correct replica inside the simulator, in a release build
with `droop`, one worker and 240 periods. The table has the lower quartile of the flooded periods less that of the periods two later.

This leaves out system calls, and the machine had a load of 85 on 32 cores. A period without a fault took 35 us with one loop and 3.9 us per loop with
500, and a verification 56 us instead of 34. So only the ratios mean much, and with 500 loops the noise is about 0.4 us per loop. One run each.

| `input` | 1 loop, us | 500 loops, us per loop |
|---|---|---|
| No fault | 0 | -0.1 |
| `masks` | 100 | 1.2 |
| `deferred_masks` | 124 | 1.9 |
| `values` | 122 | 1.0 |
| `deferred_values` | 175 | 1.2 |
| `readings` | 105 | 0.4 |
| `logged` | 164 | 0.9 |
| `deferred_logged` | 115 | 2.0 |
| `statuses` | 74 | 0.4 |
| `requests` | 49 | 0.9, and 1.0 in the next period; mostly in the background |
| `reports` | 49 | 0.3 |
| `certificates` | 126 | 0.4 |
| `signatures` | 282 | 1.7 |
| `statements` | 302 | 1.1 |
| `tiny_datagrams` | 104 | 0.6 |
| `staggered_commits` | 130 | 1.3 |

`signatures` is the reference, because its cost is known. No input exceeds it by more than the noise. In an earlier series with a larger overdraft,
`deferred_masks` cost 3.1 us per loop, the most of all, and `deferred_logged` 0.3, so `quorumloop benchmark` has `deferred_masks` as `budget-flood`. It also
contests every slot, which makes the correct replicas announce their decisions. With one loop, `signature-flood` is the worst.

## What was out of proportion

These figures are from unpaired runs with 500 loops and a flood in every period. The run without a fault varied from 1,100 to 1,550 us between the
two series, so they show what to fix, and not what each fix gained.

| Input | Extra time before | Cause | Change |
|---|---|---|---|
| `requests` | 2,100 us | A reply's datagram was charged like a received one, the rate allowed 2 per loop and period, and a request without an answer was free | 160 tokens per datagram and at least one per 8 loops. The rate allows 0.4 per loop, and only the burst a rejoin |
| `deferred_values`, `deferred_masks` | 1,000 us | Every batch of decisions decoded all waiting groups of that slot again. Timed commits could multiply that by 64 | A group is stored as sized rows, and only the loops that decided are replayed |
| `logged` | 500 us on average | The charge ignored the size of the readings | One more token per 8 bytes |
| Saving the budget | | One read could overdraw by a whole burst, so 500 loops allowed 60,000 tokens at once | The overdraft is 8,000 tokens |

## The actuator

`a_flood_of_votes_takes_little_of_an_actuator_with_one_worker_for_4_shards` failed with the new core: 1,153 us against 820 us without a fault, where 300 more are
allowed. The actuator had not changed, but the votes now arrived earlier, presumably into the verification of a flood's bursts. A link that
has used more than 2 periods of its budget is now read only when no shard has a needed vote, and the test passes unchanged.

## Not measured

Real processes on a quiet host, which would show whether 200 tokens cover a read and its visit. The refund is applied after each read, so if the two correct
peers take turns, a liar gets the sum of their work and not only the larger part.

## The burst, and what a `FETCH` asks for

`the_most_loaded_large_shards_miss_nothing` failed on seed 1758: 128 loops in one shard, a liar with 64 variants and delayed votes, and one
correct replica without frames. I traced every group that each replica stored. The table has the misses of that scenario under 7 seeds, of
31,616 deadlines each, simulated.

| Version | Misses |
|---|---|
| `8c329d3` | 30, 0, 0, 0, 0, 120, 101 |
| The shard core, seed 1758 only | 386 |
| All three changes below | 0, 28, 9, 121, 0, 127, 0 |
| Without: a contested slot sends no `FETCH` before its ballot is due | 219, 286, 185, 385, 339, 487, 253 |
| Without: the delay of a `FETCH` counts from when the votes leave | 0, 130, 186, 32, 95, 132, 84 |
| Without: a `FETCH` lists the stored votes; seed 1758 only | 404 |

The first two changes alone gained nothing, which I had not expected. Any one needless `FETCH` made both peers repeat five message types for
all loops. What remained was the liar's single read of about 1,900 rows, which took a whole Δ and made a correct replica's relay late. So the
burst became smaller than the rate:

| Burst in tokens, for `n` loops | Seeds with a miss | Tests that failed |
|---|---|---|
| 6,000 + 48n, the rate | 4 of 7 | Seed 1758 |
| A quarter of that | 0 | Two with 1 or 2 loops, where a verification alone exceeds the burst |
| 6,000 + 12n | 2 | `forged_certificates_delay_…`, by 4 to 9 us of its 100 |
| 6,000; 4,000; 3,500 + 8n | 0 | The same |
| 4,000 + 12n | 2 | None |
| **5,000 + 8n** | 1 | None |

The chosen values were selected on these tests, and the scenario is at the limit of one worker under any of them. The costs in the section above were
measured with the burst equal to the rate. `budget_flood` still sends that much, so a part of its input is now dropped.
