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

The cost is 660 kB and about a millisecond per key, in actuator nodes. The risk is two verifiers that disagree. A
test compares them on keys and commitments with small-order components and on non-canonical scalars, and the checker
verifies every run's votes again with other code.

## Eight additions at once

The 64 additions are independent, and `curve25519-dalek` uses vectors only inside its own multiplications. With the
52-bit multiplier of AVX-512 they become 7 additions of 8 lanes and 3 across the lanes. The final inversion is
`crypto-bigint`'s, in variable time. One verification went from 20.5 to 9.2 us (medians of 4,000, old and new alternating
in one process on a loaded machine), and an actuator does two or three in a row. The price is 200 lines of our own curve
arithmetic. Commit `09ee0f9` has them, with tests against the library's on every table entry and at the bounds of the limbs.

They were removed again, together with `crypto-bigint`. They gain about 11 us per verification, a few times per shard, and
only on CPUs with AVX-512, which does not justify unreviewed cryptography in a safety system. [device-path.md](device-path.md) reverses that.

## Replicas' tables, and signing

Replicas verify 3 roots per shard every 16 periods, 48 us each without a table. A replica now builds the table of a peer
with which it shares 8 shards or more. At 20.5 us with a table, that saves a worker with 4 shards 21 us per period; it was not
measured by itself. With fewer shards the verification falls in idle time, and the tables would only delay a rejoin.

Signing takes 9 to 12 us and is unchanged. Computing its nonce and commitment ahead of time would remove nearly all of
that from the path. It was not built: the nonce would no longer follow from the message, so a restored snapshot of a
virtual machine could use one twice and disclose the key.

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
