# The work of checkpoints in one period

## Problem

The slowest periods of a busy replica were those with more work than usual. The missed periods of one run of `machine/4-cores` were 235, 411, 442 and 459: modulo 16, these are 11, 11, 10 and 11.
A shard took the checkpoints of each 128 loops in one period, and those of the next 128 in the following one. Copying, hashing, signing, verifying and saving them takes an estimated 700 us per 128 loops.

## Options

A group of loops now has the offset that results from reversing the bits of its number, so any number of groups is spread over the 16 periods. Each group costs a signature and 3 verifications.
Three alternating runs of 3 or 4 s on 32 Zen 3 threads, in misses per million:

| Schedule | `loops/2000` | `machine/4-cores` | Mean work in `work/even`, us |
|---|---|---|---|
| 128 loops in consecutive periods | 420,615, 68,724, 199,527 | 2,337, 2,262, 2 | 505, 610, 473 |
| 64 loops, spread (chosen) | 61,489, 31,566, 14,012 | 1,000, 235, 0 | 507, 495, 503 |
| 32 loops, spread | 621,610, 40,873, 20,787 | 2,582, 180, 680 | 539, 491, 504 |

Groups of 64 missed less than the former schedule in all six pairs. With 32, nearly every period of a large shard has checkpoints.

## What it costs

A recovery from a late period now always overlaps some group. `one_worker_misses_at_most_4_further_periods_after_a_short_disturbance` failed with 7 periods when this schedule arrived, and passes again, unchanged,
since a shard joins no period that it cannot finish.

The remaining misses on 4 cores were not traced. In 7 of the 9 runs above, some were in the first 30 periods of the run.

## The slowest periods of the default run

Its largest latency had risen to 1.7 ms. Two of three runs before this change had a recovery ballot in 67 periods, and their slowest periods, of 1.2 to 1.4 ms, in the second half of the pause of `replica1` or just after it.
The cause of those ballots was not found. Three runs with this schedule and the later protocol had 0, 0 and 1 such periods, and largest latencies of 917, 671 and 1,303 us.

## A delay that the schedule did not cause

`a_loop_that_is_past_its_fault_limit_for_300_periods_costs_the_other_loops_nothing` failed with a latency of 767 us against a limit of 743, and this schedule was suspected. A trace of the actuator showed 6 verifications instead of 4.
The recovering loop was in the first batch of some replicas only, and moved loop 128 into their second. A batch now ends at a multiple of 128 loops unless that takes a further signature, and the test passes unchanged. This was measured in simulation only.

## Equal groups, and what a group costs

With 200 inverters on one worker, a period with checkpoints took 870 us and one without 470. A profile with call graphs on a Xeon virtual machine gave these microseconds for a group of 64. Sampling slowed it by about a fifth.

| Part | us | Why it remains |
|---|---|---|
| Store 4 signatures per loop, and build the certificate | 170 | Mostly stores that miss the cache; see below |
| Hash the states | 90 | Half of a state rarely changes, but it is no prefix, and another order is another checkpoint format |
| Sign, and send to 3 peers | 95 | |
| Verify 3 signatures | 75 | The third is the certificate's spare one whenever a replica does not sign |
| Merkle trees, and a proof per loop | 60 | |
| Take the snapshots | 55 | |
| Save, and publish the conditions | 45 | A confirmed command and the last save need the newest certificate |

| Change | Gain |
|---|---|
| The fewest groups share a shard equally, so 200 loops have 4 of 50 instead of 64, 64, 64 and 8 | The signatures stay the same, and the largest group has 22% fewer loops |
| Prefetch what a snapshot, a proof and a certificate write. The comparisons after such a store waited for it | The mean work exceeds the median by 76 us (68 to 91) instead of 80 (72 to 103), which is within the range of the runs |

Both are from 7 alternating runs of `work/even` on the Xeon, without link-time optimization. The mean work was 412 us (392 to 427) against 427 (419 to 484) for df59ef49, with other changes in between.
From those means and medians, a period with checkpoints now takes about 640 us instead of 730, and one without 335. On a quiet EPYC, three runs had means of 454 to 506 us and medians of 399 to 433, so a peak of 620 to 730.

| Tried or considered | Result |
|---|---|
| The snapshot and the certified state take turns in two buffers, so that certifying copies nothing | With the prefetches, the comparisons' 24 us per period left the profile. But each buffer needs room for a certificate's head, and a loop exceeded its memory limit by 281 bytes. Commit 511bb94e has it |
| An interval of 32 periods | Not built. It saves half of the mean and none of the peak, and a corrupted state or lost steps would span twice as many periods as promised |
| Two replicas sign a period later | Not built. It would lower the peak by an estimated third, and delay the certificate that a lagging replica waits for |
| SHA-256 and verification with AVX-512 | They are off on this Xeon, because its virtual machine hides `xsaves`, which the SIMD library requires. Detecting it here would need `unsafe` |

**The work is still about 1.8 times the floor's,** taking the 255 to 280 us that the floor had on such an EPYC earlier. Without any checkpoint it would be 1.5 times, so no change to them reaches 1.3.
