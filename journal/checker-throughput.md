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

## 3,000 loops, in shards of 500

3,000 loops at 2 ms are 1.5 million loop-periods a second, so 4 cores allow 2.7 us for each. The records have 830 bytes per loop-period, and
1,670 with `divergent_sensor` on all loops. The roofline is about 1.2 us: 9 SHA-256 blocks at 35 ns, 0.25 us of batched Ed25519, 0.3 us for the
step and its hash, 0.1 us to read the bytes from memory, and about 0.25 us to compress them.

The method is B above, with a simulated quiet liar, 2 threads, and the CPU time of the whole run. The machine had a load average of 50 to 90,
and the variants ran at the same time, three times each. The same binary took up to 1.6 times as long as at a load average under 10. **These
figures do not show that 4 cores suffice**, and no quiet machine was available.

| Input | Drain and check, us | With compression, us |
|---|---|---|
| 3,000 loops in shards of 100 | 3.1, 3.2, 3.5 | 4.6, 4.8, 5.1 |
| 3,000 loops in shards of 500 | 4.1, 4.3, 5.1 | 5.3, 5.5, 6.2 |
| 1,000 divergent loops in shards of 334 | 4.4, 4.8, 4.8 | 7.9, 8.2, 8.8 |

Writing to the ring costs a node 0.12 to 0.2 us per loop-period over all six nodes, and 0.3 us with divergent sensors. The thread that writes the
file took 6% of the checker threads' time in a real run.

| Change | Before | After | Input |
|---|---|---|---|
| A frame is hashed only when a decision needs it | 5.7, 5.8, 6.0 | 3.4, 3.6, 3.6 | Divergent, without compression |
| The same | 3.2, 3.4, 3.5 | 3.1, 3.2, 3.4 | Shards of 100. No gain, as expected |
| Read one word per cache line of a block before copying it | 3.3, 3.3, 3.3 | 3.1, 3.2, 3.4 | Shards of 100. Not adopted |
| Read the oldest 16 slots of a log together | 3.9 to 4.1 | 3.8 to 4.4 | Shards of 500, 6 pairs. Not adopted |
| 7 cache lines less state per loop | 3.1, 3.3, 3.5 | 3.2, 3.3, 3.4 | Shards of 500. No gain, but less code |
| Huge pages for the heap | 3.7, 4.1, 4.3 | 3.7, 3.8, 4.9 | Shards of 500. Not adopted |

Four changes concern throughput and not CPU time, and were not measured apart:

- Six shards on four threads left a quarter of the time idle at the end of each batch. Threads now take up to four batches of a backlog from one
  queue, and compression is a task of its own.
- The sensor node's ring held only 110 periods of divergent frames. It is now sized for them.
- The cache of Merkle roots was smaller than one replica's datagrams for a shard of 500 loops.
- If the lag passes half of a ring and keeps growing, the recording ends, so that the checks get its CPU time.

What remains is flat, and larger shards cost a third more. A loop has about 45 cache lines of state, so a period of 500 loops does not fit a
1 MiB cache. Checking a shard in parts of 128 loops would remove that, and let one shard use several threads. It is not built: a slow step or a
stalled actuator in one loop is evidence for the misses of all loops of its shard, and the parts would have to exchange it without making the
report depend on the batches.
