# What the fuzz targets reach

The two earlier targets reached neither the recording decompressor, entries, checkpoint files, clock messages, commands nor imported traces. They now do.

Arbitrary bytes are seldom Zstandard frames or have a valid checksum, so the target `files` also compresses them as columns and appends a checksum.

| Target | Inputs in 380 s on one core | Edges |
|---|---|---|
| `decoders` | 26.5 million | 1,379 |
| `replica` | 1.7 million | 5,989 |
| `files` | 1.3 million | 4,016 |
| `traces` | 2,684 | 2,352 |

These runs had assertions and overflow checks, but no address sanitizer, and found nothing. `traces` is too slow to show much: 3 inputs per second, and 10 since
matching a phase's name no longer allocates.

**The property test on the same harness found a panic in the decompressor** that the guided runs had missed. A run of decisions with too many frames has an empty prediction. A crafted chunk could
claim a match for it, and the row was then shorter than its table entry. Such a match is now ignored; the encoder never writes one.

Management requests, Modbus responses, configuration files and the file of saved periods have no target.

## The portable code

Only the x86-64 target was installed. With every `target_arch` condition of `wire` changed so that it is false, the crate passes Clippy and its 32 tests. Nothing has run on AArch64.
