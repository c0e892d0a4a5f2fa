# The cost of a period without conflict

## Problem

A profile of the first version showed no hot spot but bookkeeping: comparing 108-byte values to count quorums, and
re-evaluating checkpoint, epoch and voter rules on each of about 10 visits per loop and period.

## Changes

| Change | Commit | Gain by itself |
|---|---|---|
| A vote is a one-byte index into the slot's values; quorums are counted on arrival; whatever derives from time is computed once per Δ; rare rules run on a flag | `1f556f8` | Not isolated. With the next two rows and the verification tables, p50 with a liar went from 665-724 to 496-555 us. The tables account for 65 of that |
| One clock reading instead of two | `a403040` | Not isolated; the clock was 4% of the profile |
| Outputs leave before `DECIDED` and `CONTESTED` | `b52ab2a` | Not isolated; it moves 3 sends behind the signature |
| A finished step does not re-run agreement; statuses are decoded in place; a step under 1.2 us gets one alternative candidate | `6abd4ee` | A recovery period: 117,000 to 70,000 instructions per loop and replica |
| [Digests in the first round](readings-or-digests.md) | `db4a141` | About 50 us |

After these, a quiet core needed 123 us for a shard of 50 loops without system calls, and about 16,000 instructions per
loop besides cryptography. No function had more than a sixth of them.

## A second representation for unanimous slots

I had planned to agree on a whole shard as one value. Three designs were on the table:

| Design | Why, or why not |
|---|---|
| The shard is one protocol instance | One lossy or slow loop would hold back the others, and a status would take several datagrams |
| One digest per shard, with per-loop agreement as the fallback | A mismatch does not say which loop differs, so the fallback starts a hop late, and the swarm could not check it |
| Each loop keeps a unanimous slot as bits, and restores a general slot on demand | Built (`0dc85b6`). I estimated 0.3 us per loop more than the second design |

The third changes no message, so the swarm runs every schedule with and without it and compares a hash of all packets.
That comparison found five differences that the safety and liveness checks had passed, among them a missed wake-up while
execution lags and a suspect's observation in a contested previous slot.

A harness records one replica's input for 500 `droop` loops with a liar, and replays it alone without system calls. The
machine was loaded, so only figures in one row compare.

| Change | Before | After, ns per loop and period |
|---|---|---|
| The fast path, one buffer for broadcasts, one clock reading per batch of short steps | 4,016 | 2,468 |
| The same, and inlined decoding | 3,183 | 2,105 |
| Buffers of neighbouring loops side by side, frames hashed in groups, no rejoin rules in most periods | 2,540 | 1,846 |
| The last row with 125 loops, which fit the cache | 1,711 | 1,577 |

On real processes the gain is much smaller, which I had not expected. With all cores polling, each runs at about half the
speed of a quiet one, and system calls, cache misses and cryptography remain. Each change was switched off by itself, with
200 loops and a liar, in six runs of 1.5 s:

| Variant | p50 us | Median |
|---|---|---|
| All on | 421, 354, 314, 371, 350, 356 | 355 |
| No fast path | 449, 398, 380, 415, 405, 420 | 410 |
| All undecided steps in one batch, instead of three between the rounds | 404, 351, 357, 375, 363, 373 | 368 |
| The next period's buffers are not loaded while idle | 397, 352, 352, 365, 368, 366 | 366 |
| No [short votes](short-votes.md) | 382, 355, 338, 370, 359, 371 | 365 |
| A caught liar's link is not read last | 393, 334, 357, 365, 353, 357 | 357 |
| With early votes | 390, 363, 344, 368, 380, 390 | 374 |
| 5 workers per replica | 351, 339, 327, 323, 330, 347 | 335 |
| `unreplicated`, with 4 and with 5 workers | 183, 153, 161, 176, 174, 179; 169, 142, 153, 150, 163, 171 | 175, 158 |

Only the fast path and the fifth worker are outside the noise. The three small ones stay because each was ahead in most
pairs. Reading a liar's link last gained nothing at 1,200 loops either, and `84faf95` removed it. A second actuator worker
per shard (`2ba0856` removed it) shortened the last stage by 20 us and lengthened the others by as much. It also slowed
`unreplicated` by 30 us, which would have met the target for the wrong reason. The actuator hashes equal batches once
(`4c6d360`); in an alternation that included other changes, the last stage went from 140-146 to 125-141 us.

## What is left

The profile of a loaded replica is flat. Of about 4.5 us per loop, the kernel takes 1, copies into cold buffers 0.5,
hashing 0.5, signing 0.2, the step 0.3 and checkpoints 0.3. Handling votes takes under 0.3, so a digest per shard would
no longer gain much. Columns per shard for frames, log and states would cut the cache misses.

## Shard size and worker count

200 loops with a liar, p50 in us, at `74adc4b`:

| 4 workers, 4 shards | 4 workers, 8 shards | 5 workers, 5 shards | 3 workers, 6 shards |
|---|---|---|---|
| 529, 430, 473 | 444, 462, 432 | 409, 431, 400 | 446, 520, 436 |

Twice as many shards doubles the signatures and system calls but pipelines the rounds, and the two cancel. Five workers
gain about 40 us and leave only 4 cores for the checker and the kernel, so the default stays at 4.
