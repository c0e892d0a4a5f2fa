# Checking 2,000 loops while they run

## Problem

2,000 loops record 760 MB/s, on the 4 cores that the workers leave. One collector thread copied each block out of its
ring, decoded it for the charts, copied it into a chunk, wrote that, and copied it again into a checker's queue. In a run
of 400 loops, that thread alone took 1.7 us per loop-period while it recorded, so it could not serve 2,000.

## Design

- The unit of work is one shard's next 20 periods. The thread that takes it drains the rings, checks the blocks and fills
  the charts in one decoding. The rings are the only queue before the checker.
- Batches of all shards end together. That keeps the shards within the 50 ms margin of a truncated recording, and gives
  process entries the same order in the file as in the live check.
- The file has its own thread. In a virtual machine a write took 0.35 to 1.3 us per loop-period, much of it in allocating
  pages, and writes to one file do not run in parallel. If its queue fills, the recording ends: a complete check is worth
  more than a recording with gaps.

## Gains

CPU time in us per loop-period, for `droop` with an equivocating replica. The 32-vCPU AMD EPYC machine had a load average
of 10 to 50, and equal runs differ by up to 40%, so only figures in one row compare.

| Change | Before | After | Measured with |
|---|---|---|---|
| `check` works on 512 KiB of one shard at a time | 2.3 to 3.5 | 2.1 to 3.0 | A, 5 pairs; a gain in 4 |
| Equal batches of votes are hashed once; records are borrowed, not moved; one slot lookup per decision | 2.1, 2.3 | 1.9, 1.9 | A; not measured apart |
| Batches of 20 ms instead of 4 | 4.2 | 2.7 | B, one pair |
| Batches of 40 ms instead of 20 | 2.7 | 2.1 | B, one run each, a minute apart |
| Frames are hashed 64 at a time, and a reproduced slot releases its frames | 1.8 to 2.6, median 2.2 | 1.7 to 2.4, median 1.9 | B, 8 pairs; a gain in 7 |
| Reading a ring with one loop per segment | 1.7 to 2.3 | 1.7 to 2.4 | B, 5 pairs. Not adopted |

A is `check` on one core, on 4,500 periods of 500 loops, file reading included. B passes a simulated recording of 2,000
loops through real rings to 3 threads, without a file, and sums their CPU time over its second half. The threads' times were
usually within 5% of each other.

The first guess was that hashing and dispatch would dominate. At 2,000 loops it was cache misses: each loop's state left
the cache between two visits, and each frame went into a buffer last used 48 periods before. What remains is flat: the
checks and decoding about 35%, SHA-256 12%, reading the rings 8%, and less for Ed25519 and the steps.

Frames were kept so that re-execution can resume from an older checkpoint. Before a reproduced slot that only repeats
work, unless a later slot's records came out of order, so they are still kept whenever a recording may have gaps.

Real runs of 2,000 loops were possible only beside other programs, which left the checker 1.3 of its 4 cores. It lost
blocks, said so, and reported no violation.

## A false violation

3 of about 100 benchmarks of 20 sites on a loaded machine had an unexplained miss, each time from period 0 on. Evidence
from before time 0 was dropped, although it covers the next 24 periods. It now counts in `run`. The failing runs had no
recording, so this cause is inferred.

## Long runs

Only `miss_histogram_ms` grew with the duration, by up to 10 entries a second. Its intervals now widen in scenarios of over
2,000 s. The recording already had a budget.

A real run of 40 loops for 16 minutes had 853 random faults. At low priority on the loaded machine it missed 17% of its
deadlines, with stalls of up to 12 s, and had no violation and no lost block. The launcher had 50.7 MiB after 17 s, 51.9
from 190 to 480 s, and 53.9 from 670 s to the end. No node grew by 1 MiB, and the directory stayed at its budget.
