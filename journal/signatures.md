# Signatures, MAC and digest

## Problem

The actuator verifies two roots per shard before it can apply, and a third if a liar's arrives in between. At the
first measurement the last stage took 220 to 280 us, more than any round of agreement.

## Verification with tables

A general Ed25519 verifier does 253 doublings per signature. An actuator sees only 4 keys, so it can hold
`m * 256^i * A` for each, and verify with 64 additions and one inversion. The arithmetic is `curve25519-dalek`'s.

| | General (`aws-lc-rs`) | With tables (`01bd7fc`) |
|---|---|---|
| One verification, on a loaded machine | 50.9 us | 23.5 us |
| p50, 200 loops, liar | 592, 620, 577 us | 528, 555, 496 us |
| Last stage, p50 | 200, 222, 206 us | 165, 168, 153 us |

The cost is 660 kB and about a millisecond per key, in actuator nodes only. The risk is two verifiers that disagree. A
test compares them on keys and commitments with small-order components and on non-canonical scalars, and the checker
verifies every run's votes again with other code.

## Flush granularity

Outputs wait only for quick steps that are already decided, for at most Δ/2, so a shard usually signs once per period.
Halving the batch (8 shards instead of 4) shortened the last stage from 137-179 to 91-124 us and lengthened the first by
as much; see [fast-path.md](fast-path.md). Letting idle actuator workers verify a shard's roots in parallel gained
nothing measurable (p50 530, 538, 534 us with it; 543, 574, 485 without), because they also verified the two roots that
were not needed. It was removed in `706c8fc`.

## MAC and digest

Best of 15 repetitions on a loaded machine, in ns:

| Bytes | AES-GMAC | HMAC-SHA-256 | SHA-256 | Keyed BLAKE3 |
|---|---|---|---|---|
| 41 (a Merkle node) | | | 70 | 125 |
| 73 (a frame) | | | 109 | 208 |
| 100 | 156 | | | |
| 1,400 | 274 | 1,197 | 1,037 | 2,569 |

So GMAC authenticates and SHA-256 hashes. Digests are cut to 20 bytes, so that a Merkle node is one SHA-256 block. A
forgery needs a second preimage (160 bits), or a collision (80 bits) made by a source or a signer against itself.
