# Hashing and authenticating short messages

## Problem

Per loop and period a replica hashes 3 frames, a leaf and a Merkle node, and computes the MAC of about 1.6 datagrams.
With the libraries' general interfaces that is about 1 us of the 4 us that a loop may cost at 500 loops per worker. The
messages are so short that the time is latency and call overhead, not throughput.

All figures are medians in ns of 4,000 repetitions, old and new alternating in one process, on a loaded Zen 5 machine.

## SHA-256

| | `Sha256::new` | Padded in place | 16 messages per vector |
|---|---|---|---|
| Frame of 32 bytes (1 block) | 84 | 78 | 37 |
| Frame of 64 bytes (2 blocks) | 142 | 131 | 58 |
| Frame of 120 bytes (3 blocks) | 191 | 181 | 76 |
| Tree of 50 statements | 7,681 | | 4,196 |
| Tree of 128 statements | 19,779 | | 8,994 |

I expected more of padding in place, and that the CPU would overlap consecutive blocks. It does not: a block takes about
50 ns, alone or among independent ones. `sha2` and `aws-lc-rs` have no interface for several messages. So the rounds are
written out for AVX-512, in safe Rust through `fearless_simd`. A vector costs as much as 6 or 7 single messages, so
smaller groups, and CPUs without AVX-512, use the library.

### The vector code was removed

It was the only cryptographic code of the project's own, and it paid only while a replica hashed 3 frames per loop. What
remains is a leaf and a Merkle node per loop. Commit `b4921f4` has the code. One call per message, medians in ns of 3,000
groups of 128 independent messages, the lower of two runs, on a loaded machine:

| Bytes | `sha2` 0.10.9 | `sha2` 0.11.3 | `aws-lc-rs` 1.20 | `ring` 0.17 | `graviola` 0.4.6 | `sha2` 0.10.9 in 3 parts |
|---|---|---|---|---|---|---|
| 33 (a vote) | 76 | 79 | 83 | 108 | 81 | 76 |
| 41 (a Merkle node) | 74 | 80 | 83 | 108 | 82 | 75 |
| 73 | 116 | 119 | 130 | 155 | 118 | 139 |
| 129 | 161 | 164 | 175 | 203 | 161 | 192 |
| 249 | 262 | 262 | 282 | 302 | 263 | 292 |

All use the SHA instructions, so they differ only in call overhead. `sha2` 0.10 is the fastest and was already a
dependency. A tree costs about 150 ns per statement again, where the vectors took 70 to 85. [device-path.md](device-path.md) brings them back.

## GMAC

| Payload | `aws-lc-rs` | `graviola` | `ghash` and `aes` | Stored powers |
|---|---|---|---|---|
| 100 bytes | 168 | 234 | 196 | 71 |
| About 1,400 bytes | 283 | 316 | 780 | 128 |

The two middle columns are from an earlier run, in which `aws-lc-rs` took 191 and 346. Over half of its time does not
depend on the size: it clears and copies a context, and the last block and the size block each wait for a reduction.
With all 92 powers of the hash key stored (1.5 kB per key), the products are independent and are reduced once. Commit
`1fd8494` has that code for AVX-512, with a test against the library's tags for every size.

It was removed again, and every tag is `aws-lc-rs`'s. It gains a few microseconds per shard, and only on CPUs with
AVX-512, which does not justify unreviewed cryptography in a safety system.

Sharing work between the 4 recipients of a sensor's datagram is not possible, because each link has its own hash key.
The padding and the header are under 100 bytes per datagram and were left as they are.
