# Empty slices, and 20 us that were not recovered

## Problem

With the command history, the step guard and the new budgets, `quorumloop run` had a p50 of 340 to 367 us, against 311 to
360 us at `8c329d3`. The profile of a loaded Zen 5 machine shows no single cause. The inverter's step, the copy of its
larger state and the hash of that state each add a few microseconds per shard. `CLOCK_BOOTTIME` is a vDSO call.

## Changes

| Change | Evidence, in samples of one default run on the loaded machine |
|---|---|
| `Input`'s comparison passes no absent frame to `memcmp` | `memcmp` went from 7,323 to 321 |
| The idle prefetch also loads the executor's states, and the frames that the next wake time depends on | The load of those frames went from 750 to 158. The states were not isolated |

An empty slice has the address 1. glibc's AVX-512 `memcmp` reads short inputs with a masked load, and took about 400 ns
for that unmapped address. Each comparison of two inverter inputs made two such calls, and did so at `8c329d3` too.

## Result

Alternating default runs on 32 vCPUs of family 25, which have no AVX-512 and so gain nothing from the first change:

| Code | p50 us | Median | Medians of observation, commit, decision and application |
|---|---|---|---|
| `8c329d3` | 378, 359, 337, 361, 358, 387, 384 | 361 | 56, 98, 63, 131 |
| With both changes | 384, 411, 424, 382, 381, 328, 362 | 382 | 58, 105, 66, 136 |

The gap remains on that machine, and the prefetch shows no gain there. The runs vary with the host's other tenants by more
than the gap. With AVX-512 the latency was too noisy to compare.

A later comparison on a quiet host, with 6 pairs, gave 332 us (325 to 339) for `8c329d3` and 343 us (331 to 348) with both changes.
Without them, 7 pairs had given 331 and 348 us.

## Not tried

- Setting the guard's timer while idle, which takes one system call per two periods off the path.
- Hashing a decision's state after its output has left. The record would then follow the vote that it explains.
- Interleaving two SHA-NI streams on CPUs without AVX-512. It might gain 10 us, and needs `unsafe` cryptography.
