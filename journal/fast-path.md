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

## What is left

A quiet core needs 123 us for a shard of 50 loops without system calls, and about 16,000 instructions per loop besides
cryptography. No function has more than a sixth of them. Sending and receiving add about 100 us.

Considered and not built: a `COMMIT` that refers to the sender's observation instead of naming the value (estimated
2%), and padding SHA-256 blocks by hand (3%). A factor of 2 would need agreement on a whole shard as one value, with
per-loop agreement only as the fallback. That is the next design to try for capacity.

## Shard size and worker count

200 loops with a liar, p50 in us, at `74adc4b`:

| 4 workers, 4 shards | 4 workers, 8 shards | 5 workers, 5 shards | 3 workers, 6 shards |
|---|---|---|---|
| 529, 430, 473 | 444, 462, 432 | 409, 431, 400 | 446, 520, 436 |

Twice as many shards doubles the signatures and system calls but pipelines the rounds, and the two cancel. Five workers
gain about 40 us and leave only 4 cores for the checker and the kernel, so the default stays at 4.
