# A replica's work, stage by stage

With 200 inverter loops on one worker beside the liar (`work/even`), a replica did 2.1 times the work of the *floor*, the program with only the
unanimous path. The target is 1.3. Earlier profiles were flat, and the guess that cache misses explain it had not been tested.

## The account

Nanoseconds per loop and period at 87ffbafe, from samples of the CPU clock with call graphs and inlined frames, on a quiet Zen 3 host. The floor
was rebuilt with the present inverter. Sampling slowed both, to 596 and 318 us, where they took about 540 and 280 without it.

| Stage | Product | Floor | Why they differ, by inference |
|---|---|---|---|
| Receive, with the MACs | 237 | 330 with the next row and its bookkeeping, by subtraction | |
| Store frames and votes | 155 | | A digest per loop and peer, against one per shard |
| Hash the observation | 176 | 147 | |
| Other rules of agreement | 77 | 0 | |
| Send observations and commits | 258 | 159 | 4 kB of digests to each peer, against 20 bytes |
| Log the decision, open the next slot | 84 | 0 | The floor keeps no input for peers that lag |
| Copy the state and the input to the step, and the result back | 320 | 60 | The floor steps in place, so no other worker can repeat a step |
| Steps | 565 | 377 | The batch's buffers exceed the L1 cache; 60 are the batch itself |
| Apply the result, hash it and the frames, record | 157 | 124 | |
| Merkle trees and signatures of the outputs | 273 | 219 | A signature before the decision is sometimes wasted or repeated |
| Send the outputs | 121 | 87 | Two sends, so that the actuator verifies the first meanwhile |
| Checkpoints | 400 | 89 | The floor verifies one signature, sends none, and builds and saves no certificate |
| Timers, scans, the status and the rest | 157 | 0 | |
| **Total** | **2,980** | **1,590** | |

Telemetry is off in this case, and costs one load per loop. The liar's 8 forged loops cost 12 ns per loop in `send_readings`; the rest of their cost was not separated.
A period without checkpoints took about 400 us, and each of the three with a group of 64 about 800.

The published floor has an older inverter with a smaller state, which accounts for its 235 to 247 us against 280.

## Cache misses

They are real, but explain a sixth of the excess and not all of it. A state has 1,179 bytes, of which a step changes about half. In each period a loop uses about 48 cache lines
of buffers that rotate: 19 to read its state, 19 to write the result, 4 for its frames, 5 in the log and 1 in the record ring. For 200 loops the first four hold 2.8 MB.

A separate program copied 200 states every 2 ms, from a number of columns in turn. Nanoseconds per state:

| Columns | 1 | 2 | 3 | 6 | 24 |
|---|---|---|---|---|---|
| The quiet Zen 3 host, reading; writing | 40; 36 | 105; 60 | 77; 92 | 97; 137 | 163; 121 |
| A Zen 4 host full of compilers | 104; 93 | 186; 144 | 201; 172 | 229; 196 | 246; 205 |

The product's two copies took 124 and 116 ns on the first host, and 277 and 145 on the second. At 5 to 11 ns per line, the 48 lines cost 240 to 530 ns. The limit is a core's
bandwidth, not the latency, so a prefetch helps only if it overlaps with computing. Huge pages again made no consistent difference.

A neighbor on the same physical core matters more than any of this. Within one run, correct replicas took 446 and 757 us for the same work.

## Changes

The profiles are from the Zen 4 host, whose speed varied between them. The last column shows by how much.

| Change | Before | After | Method |
|---|---|---|---|
| The inverter's trip timers no longer compare an array that was just written byte by byte, which stalled the processor. The solver sets up no search if its start is optimal | 297 ns per step | 243 | 200 loops in a program of its own, 4 alternating runs. The states of 2 million steps with faults and commands kept their hash |
| Each step prefetches its result row and a state of the next batch | 84 us for both copies | 52, with the prefetches | Profiles; signing took 61 and 64 us |
| A received frame stays in registers instead of being returned as a whole sample | 15.6 us for storing frames | 9.5 | Profiles on Zen 3; signing took 47 and 51 us |
| Snapshots are hashed 16 at once when peers sign first, and a loop's checkpoint fields are prefetched two loops ahead | 43 us for storing signatures | 28 | Profiles, the second scaled by signing from 17 us. On Zen 3, which lacks AVX-512: 29 and 26 |

All changes together, in microseconds of work. **The target of 1.3 is missed: the work is about twice the floor's.**

| Host and method | Before | After | Floor with the present inverter |
|---|---|---|---|
| Zen 4 with quiet cores, 30 runs with both builds | 428 | 395, a ratio of 0.93 ± 0.01 | 218 to 243, with the former step |
| The same, 5 alternating runs: a period without checkpoints; one with 64 | 364; 696 | 303; 606 | |
| Quiet Zen 3, 30 runs with both builds | 534 | 508, a ratio of 0.96 ± 0.03 | |
| The same, 3 alternating runs | 706, 712, 714 | 541, 649, 509 | 354, 279, 255 |
| A busy host, 18892d79 against c4089b76, 14 alternating runs: median and range | 644; 493 to 944 | 581; 438 to 945 | |

In the last series, two runs of the new build missed 7 and 20,873 deadlines per million, and none of the old one. `machine/4-cores` missed a median of 11,113 before
(0 to 52,233) and 5,207 after (0 to 318,367). `loops/2000` missed over 91% in every run of both. One of the old build's reported 135 violations, of which the first was of promise 2:
a new epoch during the start began from a state that the loop never had. Its records were not kept, and the cause is unknown.

| Tried and dropped | Result |
|---|---|
| Prefetch 3 loops ahead within the passes that copy states | 0.98 ± 0.02 of the work. Those passes have nothing to overlap with |
| `target-cpu=x86-64-v3` | 0.99 ± 0.02 on Zen 4, and 1.04 ± 0.07 on Zen 3. Fat LTO had [shown no gain](build-time.md) either |
| SHA-256 of two messages with interleaved instructions | 23 ns per block instead of 31 in a loop, but about 5 us in a replica on Zen 3. That does not justify more cryptographic code and a dependency |
| Store a peer's digest field by field | No change: the time is the miss on its column |
| Test each trip limit against the extreme phases | 8 ns per step |

The ratios are from runs in which the two builds were different replicas of one cluster, and changed roles from run to run.

## The first periods on 4 cores

A trace of the context switches showed two causes, both ours.

- The first save of the checkpoints falls near time 0. Its thread has the idle policy, but got the core when a worker yielded, and kept it for 2 ms. It now yields after each certificate, as the checker does after each block.
- The launcher's device nodes did not touch their record rings, as deployed ones do. They took 9 page faults per period for 512 periods.

With both changes, and those above, 0 of 10 runs missed in their first 30 periods, against 6 of 10 alternating ones. The two were not measured apart.

Later misses remain. About 30 times per second, the checker keeps a runnable worker from its core for over 200 us, and the disk thread does in each save.
Yielding after every 48 rows within a block changed that from 211 to 177 times in 6 s, and the misses not at all, so it was dropped.

## What stands in the way

To reach 1.3, about 0.9 of the 2.8 us per loop on Zen 3 would have to go.

- **Checkpoints are the largest avoidable part,** at 0.4 us. A group of 64 costs 300 to 400 us, in ten parts of which none exceeds a fifth. Not verifying the third peer would save an estimated 2% of the work,
  but a replica that does not sign would lose its certificate's spare signature. One Merkle tree for equal batches would save 1%.
- **The rules take 0.5 us,** for about 3,400 instructions per loop in a dozen passes, by Callgrind in the simulator. No source line outside the hashes and the record has over 170.
  Only passes over runs of loops in lockstep, in place of single loops, would remove much of that.
- **Half of a state rarely changes,** and is copied twice and hashed in each period, and four more times for a checkpoint. Keeping the commands apart would save an estimated 7%, and needs another checkpoint format.
- **A clock answer scans all loops** in `get_log_period`, and hashes the frames of each that has committed, only to learn a period. `get_value_period` would avoid those hashes. That change is not made.
