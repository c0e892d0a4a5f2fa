# State buffers

## Problem

In `work/even`, a correct replica takes about twice the work of the floor, and the target is 1.5 times. These are microseconds per period from one profile of
`8188885`, on a loaded Zen 5 machine where the work was 443. Kernel time, polling and clock readings are left out, because the profile cannot separate them from idle time.

| Part | us |
|---|---|
| Steps and the merge of frames | 75 |
| `memmove` | 47 |
| SHA-256 | 40 |
| Ed25519 signing | 25 |
| GMAC | 20 |
| `Visit::advance_state`, which stores frames and results | 16 |
| `execute_decisions` | 16 |
| `log_decisions` | 11 |
| The state's hash for the record | 10 |
| `take_steps` | 8 |

In a second profile, over half of `memmove` was one call, the last copy when a step is claimed, which is that of the state. Buffers are exchanged between the
jobs, the pool of candidates and the loops, so their order in memory becomes random. The guess was that this defeats the processor's prefetcher, and that a fixed order would save 30 us.

## What was tried

Each loop kept its own three state buffers, and stored its first candidate inline. A job's result was copied back instead of exchanged.

Six alternating rounds of 2 s, with at most 0.1% stolen. The floor ran 700 periods per round. Figures are medians and ranges in us.

| | Floor | `8188885` | Fixed buffers |
|---|---|---|---|
| `work/even`: work | 258; 226 to 308 | 520; 390 to 570 | 515; 463 to 582 |
| `work/even`: p50 | 441; 373 to 468 | 584; 473 to 623 | 583; 511 to 630 |
| `work/uneven`: work | | 526; 449 to 568 | 536; 460 to 599 |

With fixed buffers, one round missed 1,000 ppm in `work/even` and 5,000 in `work/uneven`. No other run missed a deadline.

## Decision

The change was not kept, because it shows no gain. The spread would hide one of 30 us, however. In two short profiles on an overloaded machine, the two copies
took 26 and 27 us together, against 21 and 58 for the single one.

**The targets remain missed:** the work is 2.0 times the floor's in both cases, against 1.5 and 1.75, and the p50 is 1.3 times, against 1.2.

## The wait for a shared signature

Most late hops are votes that spend about 150 us in the replica. I suspected the Δ/2 for which outputs wait for the remaining steps. In three alternating runs of `latency/200`, with nothing stolen,
the delay bound was exceeded in 13, 15 and 12% of the loop periods. With a wait of 20 us it was 19, 15 and 12%, and without one 15, 11 and 7%. So the wait is not the cause, and it stays.

## Not built

- Steps in place, without any copy of the state. Repeated steps, aborted steps and discarded candidates all need the old state, so it would have to be recomputed from a snapshot and the log.
- Hashing states and frames for the record after the vote is sent. That would shorten the p50 by at least the 10 us above, but not the work.
- Cheaper checkpoints. A profile with call graphs put all of their work at 9% of a replica's. One Merkle tree for equal statements, skipping the fourth signature and encoding
  certificates on demand would each save about 1%, which no series here can resolve, and each needs a cache with its own lifetime.
- Verifying a checkpoint signature only once a second replica states the same. That would halve what the benchmark's worst liar adds, but its flood is sized by cost, and
  another kind of input would then be the worst. A flood is served in idle time, and that time counts as work.

Saving a certificate decoded the loop's whole command history to read one period, which the profile put at 5 us per period. It now decodes one command. That gain was not measured.
