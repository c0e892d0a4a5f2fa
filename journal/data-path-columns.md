# The data path as columns

With 200 loops on one worker beside the liar (`work/even`), a replica did twice the work of the *floor*, a program that runs only the unanimous
path. No function dominated. Each loop had its own frames, candidates and states on the heap, and every stage visited the loops one by one. The target was 1.3 times the floor.

## Design

The executor has three columns of result rows for the shard, which rotate with the slots: a step reads one and writes the next, so a decision
moves no state. Only further candidates and slow steps have objects of their own. Checkpoints are due by masks. Loops in lockstep open their slots
together. There is no separate fast path: a single loop is a mask with one bit.

| Change | Gain |
|---|---|
| Rotating result columns, and checkpoints by masks | 555, 484, 486 us against 612, 514, 502 |
| Frames are stored row by row | 615 to 377 instructions per loop |
| Longer segments in the merge of frames into the step's input | 705 to 564 instructions per loop |
| The standby copy replays visits without making records | Not measured alone |
| A state is copied once into its checkpoint. A certificate with 2 signatures is saved at the next tick, so that the third does not save it again | 70 to 52 us per period, by the profile |

| Tried and dropped | Result |
|---|---|
| Gather the frames, then merge with vector instructions | 690 instructions |
| Merge without branches | 605 instructions |
| Leave the unchanged command bytes out of the state's copy | Not built. The recorded hash of the state covers them and the step reads their header, so the cache lines are loaded anyway |

## Result

The target was missed. Each row has three runs that alternate with the floor, except the first.

| Build | Work in `work/even`, us | Floor, us |
|---|---|---|
| Before | 598, 478, 491 | |
| These changes, and the ballot's columns | 461, 425, 421 | 244, 251, 268 |
| With the rest of this version | 532, 508, 443 | 258, 323, 227 |

Five runs that alternate between the start of this work and its end, with the ballot's columns, give the gain: a median of 551 us (535 to 627) against 502 (491 to 540), or 9%.
On 4 cores the work stayed at 590 us, and the misses per million were 1,540 to 27,060 against 0 to 3,000.

`loops/2000` went from 600,385, 448,619 and 460,166 misses per million to 52,726, 102,113 and 31,319. Its replicas are 75 to 87% busy on 5 workers each, and
a period with late frames adds a recovery ballot. Shards of 200 missed 36,004, 237,498 and 988 against 80,002, 80,234 and 64,355 for 100. Shards of 400, and another
split of the device nodes' workers, were no clearer, so the plan stays.

The finished work against b0f2f96, in three alternating runs on another such host. The runs of `run` take 10 s, and the others 5 s. No run had a violation.

| Case | Misses per million: before; after | p50, us: before; after | Mean work, us: before; after |
|---|---|---|---|
| `quorumloop run` | 0, 0, 0; 0, 0, 0 | 317, 380, 338; 297, 354, 345 | |
| `latency/200` | 0, 0, 0; 0, 0, 0 | 379, 376, 372; 308, 362, 339 | 1,525, 1,385, 1,492; 1,101, 1,357, 1,197 |
| `machine/4-cores` | 8, 4,102, 444; 400, 400, 1,356 | 633, 672, 652; 571, 639, 617 | 556, 619, 595; 487, 563, 515 |

So the misses on 4 cores show no gain on this host. The largest latency of `run` rose from 657, 970 and 733 us to 1,698, 1,696 and 1,779, for a reason that is not known.

## What remains

| Part, from a profile at 440 us | us | |
|---|---|---|
| Kernel | 87 | 8 sends, which is the least |
| SHA-256 | 75 | |
| Ed25519 and GMAC | 46 | |
| Steps | 100 | With their input and the declared rules |
| Copies and hashes of states | 48 | |
| The rest | 85 | No function has over 10 us |

A period touches about 1.2 MB, and a Zen 3 core has 512 kB of L2 cache. The floor fits into it, because it has a smaller state, no
commands, no checkpoints and no records. The next gain therefore needs a smaller state, not fewer instructions.
