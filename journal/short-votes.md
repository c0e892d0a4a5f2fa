# Short votes

## Problem

With the [fast path](fast-path.md), 2,000 loops still cost a replica 4.4 us each, and an unreplicated one 1.4. I blamed
the bytes: a vote of 99 bytes per loop, in 6 sends and 6 receives, is 120 kB per shard of 100 loops.

## Options

| Option | Bytes per loop and peer | Choice |
|---|---|---|
| A digest per frame in both rounds | 198 | Still used in a contested slot, and with `short_votes = false` |
| One digest per loop, and a `COMMIT` that refers to it | 72 | Built (`5ea4295`) |
| The same, with a header shared by consecutive loops | 30 | Not built, after the result below |
| One digest per shard | 3 | One bad loop would cost all others a hop |
| The XOR of the frame digests, which needs no hashing | 72 | A generalized birthday attack finds collisions |

A receiver that cannot expand a short observation still learns by 2Δ that it differs from its own, which is all that
contesting needs. The sender sees the same and pushes its readings, as it already did. So the bounds hold unchanged.

## Gain

| Measure | Without | With |
|---|---|---|
| Bytes that a replica sends per loop and period | 686 | 289 |
| Time per loop without system calls, ns | 1,391 | 1,391 |
| Workers at work, 2,000 loops at 4 ms | 13.99, 10.75, 10.59 | 12.09, 10.24, 9.35 |
| Decision stage of those runs, p50 us | 141, 123, 119 | 103, 94, 83 |
| 200 loops with a liar, median p50 of 6 runs, us | 365 | 355 |

So my guess was mostly wrong: the bytes were a tenth of the cost. A send costs 4.6 us however small it is, and the extra
hash uses up what decoding saves. Short votes stay for that tenth, and because they halve the load on a real network.

Version 0.1.0 drops them as malformed, and the header has no spare bit with which to negotiate. So a configuration without
the key leaves them off, a rolling upgrade needs no step, and `init` turns them on for new deployments.
