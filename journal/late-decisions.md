# A liar that keeps one replica out of every period

## Problem

On seeds 100,000 to 420,000, `async` and `async-short` exceeded their miss limit in 9 of 640,000 schedules. Five traces
were read. In each, A and B have joined a period and C skips it. The liar F then holds the third vote, so it chooses when
each decides: A and B just early enough to join the next period, and C a hop later. It has two ways to cause misses there:

1. **A decision after 7Δ, but not in the last Δ** (`async-short` 209680, 261175, 340347; `async` 225185). It counted as
   timely, yet the step and the vote may not fit. This predates the early ballots.
2. **The exemption of a single late decision** (`async-short` 400331), which came with them. F alternates a miss with a
   timely decision. The timely one renews the exemption for A and B, but not for C.

## Options

With a strict limit of 7Δ and no exemption, F cannot both miss a period and keep two replicas in the next. But that skips
a period after every stall, and under slow hops that miss nothing.

Letting C join once 2 peers have was rejected on paper. F can be one of the two, and sends its observation at the last
moment, so that B is left out instead. Any such rule turns a period with one replica into one with two, for ever.

So the tolerance must be finite, and must not be renewed while C is out. The rules stay as they were, but each period in
which they differ from the strict one uses a *waiver*. Waivers are renewed by evidence that C cannot give while it skips:
at 3Δ the period is decided and uncontested, or every running replica has observed it.

The new scenario `async-late-commits` plays this attack, with the limit of `async-short`. Misses in `simulate` are means
of 8 seeds, in ppm, with divergent sources and hops 60 to 380 us late.

| Waivers | `async-late-commits` | Crash | Liar | Quiet liar |
|---|---|---|---|---|
| Unlimited, as before | 9 violations in 3,000 | 268,000 | 69,000 | 239,000 |
| 4 | At most 9 misses in 120,000 | 266,000 | 69,000 | 240,000 |
| **3** | At most 8 | 272,000 | 69,000 | 232,000 |
| 2 | At most 7 | 326,000 | 94,000 | 314,000 |

## Result

No violation in 320,000 schedules each of `async`, `async-short` and `async-late-commits` (at most 9, 6 and 8 misses), nor
in 189,120 of all scenarios. The 48 `simulate` conditions of [recovery-ballots.md](recovery-ballots.md) ran on 8 seeds
before and after. One mean rose by more than 2 standard errors: the crash above, from 262,000 to 272,000 ppm. That
comparison includes other commits; within one binary the table shows less.

A liar that contests every slot and sends no observation prevents the renewal. Beside it, each late decision after the
third skips a period, as one in the last Δ did in version 0.1.0.

## What failed

- **Waiting for every voter's observation.** A crashed replica stays a voter for 64 periods. With divergent sources and
  slow hops that cost 21,000 to 26,000 ppm instead of 0. A peer that has been silent for 2 periods no longer counts.
- **Counting late slots instead of periods.** Long pauses beside a quiet liar missed about 8 % more, presumably because a
  replica that catches up decides several slots at once.
- **Exempting a decision by 3Δ of the next period**, whatever the slot before. The table's figures fell to 26,000, 2,000
  and 61,000, but a quiet liar with hops 100 to 600 us late rose from 658,000 to 681,000. Not adopted; worth another try.
