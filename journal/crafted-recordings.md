# Memory for a crafted recording

## Problem

A recording of 41 kB made `check` allocate 4 GiB. One way to that: a frame's size field resizes a buffer of the decompressor's model to
64 KiB, per loop and source, although the entry ends right after the field. Reading the code showed more ways: a `Start` entry after a
much later time (the checker's facts for every period between), 100,000 loops in small shards in the manifest, any number of frames for
one period, and the rows of `replay`.

## Options

| Option | Verdict |
|---|---|
| Limit the compression ratio | Constant readings legitimately compress by a factor of thousands |
| A bound in each table | There are dozens, and the next one would lack it |
| `RLIMIT_DATA` | A failed allocation aborts without naming the cause |
| A thread that compares the resident size with the files' size every 2 ms (chosen) | One clear error for all tables. It cannot stop a single huge allocation, so those are bounded where they are read: chunks (16 MiB), columns (64 MiB together) and the start |

Peak resident size of `check` on simulated recordings, on 32 cores:

| Scenario | File | Peak |
|---|---|---|
| 1 inverter, 12 s | 1.6 MiB | 30 MiB |
| 200 inverters, 1 s | 8.0 MiB | 38 MiB |
| 1,000 loops, 20 ms | 5.8 MiB | 61 MiB |
| 16 shards of 1 loop, 4 s | 9.4 MiB | 122 MiB |
| 32 shards of 1 loop, replicas and sensors dead after 0.1 s of 9 | 0.9 MiB | 388 MiB |

The first guess, 64 MiB plus 256 times the size, refused the last row, so the factor is 512. `--memory-limit-mib` remains for a real
recording beyond that. 1,200 records with extreme numbers caused no panic in `check`, `export` or `replay`; the committed test has 40.

Time is not bounded: a manifest can claim 7 days, and the checker visits each period.
