# Frames on demand, and one shard per worker

## Problem

After [lockstep](lockstep.md), a replica beside a quiet liar still took 3.5 to 3.8 times the work of the floor, a program that runs only the
unanimous path. The profile was flat, so the guess was that every pass per loop had to become a pass per range.

## The wrong guess

That guess explained less than half. Counting system calls showed 34 sends, 30 reads and 4.4 signatures per period, where the floor's code has 7 sends and 2 signatures.
The benchmark's one worker ran four shards of 50 loops, because a scenario's shards had at most 64. Each shard pays for its own datagrams, visits and
signatures. The profile had spread that cost over a hundred kernel symbols, and no earlier measurement had counted the calls.
A scenario now has one shard per worker.

## Changes

| Commit | Change |
|---|---|
| `1b0f1fc` | An observation is one hash of the loop's row, 3 blocks instead of 6. Frames are hashed only when a vote names them. The executor names the observation without a value, so a loop in lockstep has none |
| `b3eb0c8` | A group's slots are found as one range, and a vote without a row is stored for all of them at once. Observations are hashed 16 at a time |
| `1e97399` | Consecutive decisions are recorded as one run |
| `9f04ab9` | Replicas verify checkpoints with key tables, which a thread builds after the start. A certificate takes one signature beyond its quorum, instead of all |
| `138bccb` | Without AVX-512, short messages are hashed block by block in turn. A message of 40 bytes takes 39 ns instead of 70, and one of 160 bytes 125 instead of 179 |
| `95039cb` | Outputs are signed while the commits travel |
| `d73971c` | A full batch of outputs leaves before the remaining steps run |

## Results

Work is a replica's mean CPU time per period in `work/even`, in three alternating runs of 2 s on a host without AVX-512. All commits were run in one series, but on a busy
host with up to 1.7% stolen, where only the first two steps exceed the spread. The floor took 383, 338 and 260 us there.

| Commit | Work us | p50 us |
|---|---|---|
| `047bddb`, four shards | 1,548, 1,489, 1,296 | 1,027, 1,010, 877 |
| `047bddb`, one shard | 847, 1,545, 1,082 | 1,105, 1,244, 1,167 |
| `1b0f1fc` | 784, 889, 546 | 1,006, 1,119, 746 |
| `b3eb0c8` | 839, 837, 659 | 1,063, 1,062, 860 |
| `1e97399` | 898, 738, 555 | 1,066, 1,071, 713 |
| `9f04ab9` | 752, 763, 523 | 1,032, 1,066, 872 |
| `138bccb` | 843, 754, 638 | 1,009, 1,018, 803 |
| `95039cb` | 877, 684, 599 | 1,110, 992, 759 |
| `d73971c` | 759, 597, 490 | 981, 789, 638 |

On quiet hosts, `1b0f1fc` took 513 to 529 us in six runs. Beside it, `b3eb0c8` took 471, 542 and 529, which is no gain, although callgrind counts a fifth fewer instructions
outside the step and the cryptography. `d73971c` took 462, 463 and 506, with a p50 of 617, 613 and 656 us against 680, 753 and 707. The floor took 239 to 278.

The digests are lazy through `Cell` and `OnceCell`, so the rules read a value as before and are still written once. The price is that `Agreement` is not `Sync`,
so the exhaustive search puts it behind a mutex.

## What gained too little

| Option | Result | Kept |
|---|---|---|
| Two states per loop instead of three | `memmove` took 35 and 58 us against 54 and 57 on a busy host, so at most 3% of the work. The third state lets a stalled replica vouch for the slot before its last, which a new epoch can need | No |
| Candidates inline in each loop, with result buffers from a pool | About 100 of 10,000 instructions per loop and period, for 950 bytes per loop, which failed the memory test. It is in `b3eb0c8`, and `73d4993` removes it | No |
| One digest per range, with a short salted tag per loop to find the ones that differ | Not built. The recipient can check the other loops only if it also has the digests of those that differ, so the tags themselves must resist collisions. They then replace the digest, and save 13 of 21 bytes | No |
| Building certificates only when the disk or a peer asks | Not built. By the profile it would save about 25 us, but an orderly stop and a confirmed command would each need a handshake with the workers | No |

## What remains above the floor

These are microseconds per period from one profile on a host without AVX-512, where the floor took 250 in all.

| Part | us | Why the floor pays less |
|---|---|---|
| Steps and the merge of frames | 90 | It does not |
| Kernel and MACs | 110 | It sends one digest per shard, polls one socket, and gets no checkpoints |
| Hashing and signing | 100 | It hashes all frames as one message |
| Copies and the state's hash for the record | 65 | It has no log, and a step needs no private copy of its input |
| Bookkeeping | 100 | It has no slots, candidates, timers or certificates |

Checkpoints add about 75 us to the mean, across these rows. Most of it is cache misses, because a loop's
checkpoint touches 5 kB that was last used 16 periods before.

## Tests that changed

Tests that built a digest from a value build it from the readings. Three simulation tests compared observations in either form, and now compare the digests, which
every replica sends first. The mutation `local-digest-unchecked` needed a new test, because a digest of the same frames as the observation is no longer hashed again.
