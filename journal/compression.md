# Compressing recordings

## Problem

The built-in scenario wrote 740 MB in 10 s, and the target is 100 MB, which is 100 bytes per loop-period. A deployed node also
needs a compact form for the history that it keeps in memory. Nothing that a tool shows may be lost.

## The floor

Per loop-period of the reference inverter, 17 channels carry 13 to 24 bits of fresh noise, about 43 bytes. The state's hash has 8,
the setpoints about 7, and signatures, Merkle paths and certificates about 8. The three frame digests add 24 unless they are
computed from the frames. So the floor is about 90 bytes without that and 66 with it. All else repeats: four replicas record the
same decision, and the votes and the application repeat its setpoints.

## Options

| Option | Result |
|---|---|
| Zstandard on the entries | 160 bytes at level 1, in 2 us per loop-period, and 158 at level 9. It finds the repeats, but not the small differences of floats |
| Record less: one decision per slot, no votes | Not built. The checker would have to trust what it is there to check |
| Re-execute the steps in the decoder, and store no setpoints and hashes | Not built. It saves 15 bytes, and a recording could be read only with its controller |
| Parse records, and encode them again in the decoder | Not built. It is lossless only for blocks that parse and are canonical, and ties the file format to the `Record` type |
| A byte-level model with one code path for both directions (chosen) | 73 bytes |

The model walks the bytes of an entry with the layout that it expects, and predicts each field. The encoder and the decoder run the
same function with different primitives, so any block is restored, also a malformed one. An unknown record only takes more space.

For 200 loops and 10 s of the built-in faults, simulated, 764.7 MB became 73.2 MB:

| Part | MB before Zstandard | After |
|---|---|---|
| Types, ids, sizes and matches | 68.7 | 1.2 |
| Bit lengths of readings | 22.7 | 10.3 |
| Those of setpoints | 4.2 | 1.3 |
| Those of times | 1.9 | 0.4 |
| Signatures, paths and certificates | 20.6 | 7.5 |
| Noise and hashes | 52.5 | 52.5 |

Real processes have more and smaller batches of votes, and noisy times. The built-in scenario took 89 bytes at a period of 10 ms, where it
missed nothing. At 2 ms the loaded machine missed 61% of the deadlines, and the directory had 84.2 and 84.6 MB in two runs. A healthy run
at 2 ms was not possible there. Predicting the feedback channels from the last setpoints would save about 6 bytes more, and is not built.

## CPU time

These figures are from a 32-vCPU AMD EPYC machine that other builds kept at a load average of 7 to 25. The same binary varied by
a factor of 1.6. The input is 3,000 `droop` loops with a quiet liar.

| Variant | Bytes per loop-period | us per loop-period |
|---|---|---|
| Digests computed from the frames | 79 | 1.24, one run |
| Digests stored, and short comparisons inline | 103 | 0.69 and 1.11 |

In the profile of the checker threads, the digests took 9% and `memcmp` 5%, which is under 1% with the inline comparison. `run`
therefore stores the digests above 250,000 loop-periods per second. The decoder reads both.

## A mistake that shaped the format

During the work, the order of two predictions changed, and a recording of the earlier build decoded without an error into other
digests. The checker reported 8.5 million violations. A chunk now also has a checksum of its entries before compression, and a stored
recording of version 3 is a test.

## Plain Zstandard, measured again

A design review proposed to delete the model and to use plain Zstandard. The question is whether that meets the budgets: the flight
recorder's default `memory_mib` of 64, or 67.1 MB, must hold 8 s of every node with 200 inverters, and `run` has 100 bytes per loop-period.

The input is 2 s of `simulate` with 200 inverters and an equivocating replica, cut into the product's chunks of 256 KiB. A node's stream is what its flight
recorder holds, and the shards' streams are what `run` writes. Sizes are exact. Times are single runs on a loaded machine.

| Stream | Entries | The model | Level -3 | Level 1 | Level 9 |
|---|---|---|---|---|---|
| Sensor node, MB in 8 s | 190 | 46 | 86 | 77 | 78 |
| Replica, MB in 8 s | 62 | 32 | 40 | 38 | 38 |
| Actuator node, MB in 8 s | 110 | 11 | 20 | 18 | 18 |
| `run`, bytes per loop-period | 684 | 82 | 176 | 158 | 162 |
| Sensor node, ms of CPU per second | | 18 | 38 | 74 | 449 |
| `run`, ms of CPU per second | | 57 | 101 | 152 | 720 |

No level meets either budget, and each takes at least 1.8 times the CPU time on the sensor node and in `run`. A sensor node would lose the first second
of every incident. The gain would be small too: stored recordings need the model and the decoder, so only the encoder's 271 of 1,047 lines could go.
The compressor stays. A new type of record needs no change in it, and only takes more space.
