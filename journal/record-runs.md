# Records in runs

## Problem

A decision's record had the SHA-256 digests of its frames, so a replica had to compute them even if no vote needed them. Every record repeated its
period, times and flags, and every reader evaluated them again for each loop. Checking and compressing 200 `inverter` loops took 700 to 900 us per period.
The targets were 250 us for that, 10 us for a replica's recording, and 100 MB for `quorumloop run`.

## Design

**Frames are named by XXH3.** A decision has one 64-bit hash per source, as many bits as before. One hash for the whole input would save 16 bytes, but could not show
which source differs when a sensor node's records are missing. `export` and `replay` translate the hashes into digests, so their output is unchanged.
A carried slot keeps the digests, because its readings may be gone. The checker tries the digest if no frame has the hash, which also serves the older versions.

**The writer forms the runs.** A frame, decision or application whose header equals that of the previous record adds only a row. So there is one way to record, and a loop that
differs costs one more header. A row has its loop id, epoch and slot instead of a mask and a common slot: a loop that once skips a period keeps
another slot index for ever, and would never rejoin the run. A record of an older version is read as a run of one row, so the checker has one path too.

`Health` has 9 bytes once per 16 periods. It only moves to the end of its block, where it splits no run. `Effects` has no call for a range, because
the hashes are 70% of the cost and stay per loop.

**The compressor copies rows.** It keeps each loop's last decision and statement in a table, and stores how many consecutive rows equal those. The bit lengths
of readings had 4.2 bits of entropy, so they are now stored in 5 bits without Zstandard.

## Results

The machine had a load average of 20 to 78, and one binary varied by a factor of 1.8 within a minute. Only figures in one row compare. Times are CPU time in us per period,
for 200 `inverter` loops and a quiet liar.

| Whole | `64de24e` | Now |
|---|---|---|
| Checker threads of `run`, one shard, alternating | 980, 969, 1,012 | 659, 646, 751 |
| Its recording of 5 s, MB | 39.0, 38.7, 38.8 | 41.4, 42.6, 43.8 |
| The directory of `quorumloop run`, MB | 80.2 | 80.6 to 83.8 in four runs |
| Observer thread of a deployed sensor node, actuator node and replica | 39, 111, 43 and 40, 111, 45 | 26, 68, 31 and 24, 65, 30 |
| Their recorder threads | 96, 74, 68 and 96, 78, 69 | 66, 68, 62 and 61, 62, 58 |

**The checker's target is missed.** The first two rows include the other changes to the nodes, which now use more workers. In the quietest minute, one thread checked a recording from memory in 240 us and compressed it in 75.
Of 608 us in a loaded run, the checks took 155, compression 94, Ed25519 89, the steps 76, rings and copies 70, the kernel 44 and Merkle trees 34.
The steps, the signatures and the trees are what the checker is for, and are a third of it.

A replica hashes and encodes 200 decisions in 11.3 to 11.8 us on the loaded machine, of which the rows take 3.3. The ring adds about 2. That misses the 10 us too.

| Change | Before | After | Measured with |
|---|---|---|---|
| XXH3 names | 3 SHA-256 digests per loop | About 10 ns per loop | Not timed alone in a replica |
| Runs, bytes per period of a replica and of all nodes | 21,000 and 163,200 | 16,100 and 140,600 | 4 shards, two recordings |
| Row tables | 250 to 280 | 239 to 245 | Compression from memory. It had lost the match of an unchanged frame |
| That match, and 5-bit lengths | 239 to 245 us, 16,203 bytes | 153 to 167 us, 16,845 bytes | The same, minutes apart |
| Checks per run: times, statistics, masks and offsets once | 5,300 instructions per loop-period | 2,900 | Callgrind, in the functions that dispatch and check records |
| Slots start at staggered offsets in full-size queues, and released frames leave theirs | 599 to 636 | 556 to 579 | Checks from memory, minutes apart |
| Each block is compressed and checked at once, without a batch buffer | 528 | 395 | One run each. The signatures were as much faster, so most of that is the load |
| XXH3 with AVX2 for states | 25 ns | 19 ns | 656 bytes, best of 300. For a frame that library is slower |
| The writer keeps a run's key and the frames' hashes in registers | 19.2 to 19.7 | 11.3 to 11.8 | A replica's 200 decisions |

The report of a real recording was bit for bit the same before and after the changes to the checks. For 24 simulations by `64de24e` with random and
double faults, `check`, `export` and `replay` print the same in both versions.

## What failed

- 2,048 signatures per multiplication instead of 64 saved about a third of the point additions. It took 25 ms without a yield, which delayed workers on a shared core.
- Forced inlining of the frame store changed nothing.
- The first guess was that runs alone would make compression fast. Most of the time was in the readings, which runs do not shorten.

## Not built

Columns in the checker's history, with one comparison for a whole run. Decisions are about 60 of the 608 us, and every check would need a second form.

## Tests

None was removed or weakened. The random blocks of the compressor's test now include the new types, and lost the switch for digest prediction, which is gone.
Stored recordings of versions 1 to 3 must give the export that `64de24e` gives, byte for byte. One of version 4 pins the new format.
