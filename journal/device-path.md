# The path outside agreement

## Problem

With 200 loops and one worker per node, the median latency was 1.5 times that of a program that runs only the unanimous path. A
profile of the actuator node had verification at half of its work, the Merkle tree at a tenth, and no other function above that.
The sensor node spent three quarters in the kernel and in GMAC.

Latencies are from a Zen 3 without AVX-512, beside a quiet liar, with three alternating runs of 2 s. Single operations are from a
loaded Zen 5, whose speed drifts by a factor of 2, so only figures of one row can be compared. No latency was measured with AVX-512.

## Verification

One verification with tables, in us. Earlier versions are in [signatures.md](signatures.md).

| Change | Before | After | Kept |
|---|---|---|---|
| Prefetch the entries one group ahead, instead of copying all. Cold tables | 28.5, 29.1, 29.9 | 25.0, 27.2, 27.4 | Yes |
| Own additions with 4 words of 64 bits, and `ruint`'s inversion in variable time | 13.4 | 7.7 | Yes |
| 8 additions at once, with the 52-bit multiplier of AVX-512 | 7.7 | 3.5 | Yes |
| The 64 additions alone, with `fiat-crypto`'s field instead of `curve25519-dalek`'s | 14.1 to 15.8 | 14.0 to 16.2 | No |
| The same with 10 limbs in AVX2 vectors | 14.4 | 9.8, before gathering the lanes | No |
| `crypto-bigint`'s inversion instead of `ruint`'s | About 2 | About 7 | No |

I expected one vector implementation for all instruction sets to win. With 10 limbs, it took 18.6 us even with AVX-512, in a run where
the general verifier took 66. Plain 64-bit words are simpler and faster. The vector path was once removed for gaining 11 us, and
now gains 4 for 270 lines. It is the first thing to delete if that is too little.

This is the project's own curve arithmetic, on public values only. Tests compare it with `curve25519-dalek` on every table entry, with
integers at the bounds of the words, and with `aws-lc-rs` on keys and commitments of mixed order. Against that library's verifier, at `34b262a`:

| Case | Figure | Library | Own verifier |
|---|---|---|---|
| 200 loops on 4 cores | Missed ppm | 13,440, 14,500, 4,455 | 0, 4,005, 3,360 |
| 1,000 `droop` loops | Missed ppm | 782, 5,050, 3,786 | 3,000, 2,042, 1,672 |
| | p99 us | 1,764, 1,737, 1,787 | 1,217, 1,249, 1,278 |
| 200 loops | p50 us | 455, 395, 469 | 358, 289, 362 |
| 1 loop | p50 us | 241, 237, 273 | 178, 146, 175 |

So it gains deadlines where cores are short. With 1,000 loops the misses do not separate the two, but the margin to the deadline triples.

## A quantum split each batch

The profile showed more inversions than 4 signatures need, and a log of the verifications had 7 per period. One verification used up the
fair queue's quantum of 20 us, so the rest of its batch was postponed, and the actuator node verified the next replica and the third for
the loops that were left. A quantum now ends only between batches. A liar cannot stretch one: its datagrams must be half full and
consecutive, and those with one signature cost one verification. In a test with 200 loops and 4 replicas, the verifications fell from 8 to 4.

This change, the prefetch and the 64-bit words were measured together:

| Case | p50 us at `cb07356` | At `34b262a` | The actuator node's us per period | At `34b262a` |
|---|---|---|---|---|
| 1 loop, which has no batch to split | 207, 217, 210 | 178, 146, 175 | 109, 135, 145 | 86, 65, 84 |
| 200 loops | 416, 411, 400 | 358, 289, 362 | 657, 699, 625 | 429, 332, 461 |
| 200 loops, one worker per node | 614, 619, 699 | 548, 508, 561 | 397, 375, 431 | 240, 207, 218 |
| 64 devices | 738, 762, 764 | 671, 671, 681 | 8,394, 8,480, 8,247 | 5,822, 5,611, 5,860 |
| 1,000 `droop` loops | 916, 860, 908 | 760, 765, 763 | 2,930, 2,714, 2,923 | 1,788, 1,789, 1,799 |

The same log showed batches of 128, 24 and 48 outputs from one replica. The remainder of a full batch had kept the older outputs' time, so it
did not wait for the last steps. It now has its own; that saves a signature on a slow host, and was not measured.

## Hashing

[Vectors of 16 messages](hashing.md) are back, because a replica now hashes its observations in groups too. A message of 41 bytes takes
27 ns instead of 73, and a tree of 128 statements 8 us instead of 19. The rounds are bound by latency, and adding the constant and the
schedule one round ahead gained a quarter. `tape-sha256` 0.2.2 took 190 ns for the same message, and 280 for 400 bytes, where ours takes 160.

## Signing before the decision

Once a replica has committed all loops and has their eager results, it signs them, and reuses the signature if the decided outputs have the
same bytes. Signing is deterministic, so no nonce is at risk, and an unused signature never leaves the process. A wrong guess costs one signature per batch
and period. In virtual time it saves the signature's 10 us. On real processes, the gain is within the noise of these runs:

| p50 us | Without | With |
|---|---|---|
| 1 loop | 232, 204, 202; 240, 236, 223 | 243, 193, 179; 227, 242, 232 |
| 200 loops | 409, 411; 492, 445, 412 | 408, 387; 477, 446, 397 |

One pair of 200 loops is left out: 463 without, while 7% of the time was stolen, and 409 with.

## Not built

| Idea | Why not |
|---|---|
| Apply on 3 equal votes with valid MACs, without a verification | Two of them are signed if at most one replica is faulty, but today's promise holds without that assumption, and against a leaked link key |
| One tally for a range of loops | The tally and its passes take about 20 us per 200 loops. Polling only the loops with a quorum, which was built, removes two of the passes; it was not measured alone |
| Sending the first frames before all loops are sampled | Computed: 4 more sends cost the third replica what the overlap gains |
| Advancing the plant before the tick | It would shorten only a simulation |
| Frames as ranges, without a header each | A fifth of the sensor node's bytes, for a second format that replicas and faults must read |
| A cheaper inverter step | It takes 316 ns, of which no function has a fifth. The plant takes 70 |
