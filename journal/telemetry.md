# Telemetry and the operator's view

No measured value left a running site. `status` showed an operator's trip as `mode=3`, and 20 Hz data needed a continuous recording of
2.7 GB per loop and day. All figures here are from the development profile on a heavily loaded host, so they are upper bounds.

## Where the samples come from

| Option | Result |
|---|---|
| The sensor node's frames | One node could lie or hide |
| The certified states, which the mailbox already gets | One per 16 periods is 31 Hz at 2 ms, and has no setpoints |
| A new record in the workers' blocks | It would enter every recording: by estimate 7% more for 8 channels, 47% for all |
| **A queue beside the records** | Chosen. It knows no shards, so a live `apply` needs to tell it nothing |

The sampled periods follow from their numbers alone. Correct replicas so have equal bits, and "2 agree" is a comparison of rows.
Averages would differ after any restart. The price is aliasing: a row is a sample, not a mean.

## What 30 days cost

One inverter at 2 ms wrote 671 kB in its fast tier and 94 kB in its slow one in 760 s. 200 inverters at 16 ms wrote 326 MB in 1,583 s.

| Per replica | 1 loop | 20 | 200 |
|---|---|---|---|
| All 53 columns at 60 Hz, uncompressed (computed) | 33 GB | 660 GB | 6.6 TB |
| The same at the slow tier's 124 bytes per row (computed) | 19 GB | 390 GB | 3.9 TB |
| **8 columns at 60 Hz, 14.7 bytes per row, and all at 1 Hz** | 2.6 GB | 52 GB | 530 GB |
| Only 1 Hz | 0.3 GB | 6 GB | 64 GB |

The plant's noise is white, so real equipment with fewer significant bits should take less. Rounding the values would save about half, but an export would then differ
from what the controller saw. No fixed budget suits both 1 and 200 loops, so the default is half the file system, and the fast tier gives way first.

Retention counts hours. Deleting by date would let one boot with a clock in 2100 erase the history.

## The export

| Export | Rows | Time | Client's CPU | Client's peak memory |
|---|---|---|---|---|
| 1 loop, a day at 20 Hz, 2 channels | 1.7 million | 1.5 s | 0.7 s | 58 MB |
| 1 loop, a day at 60 Hz | 5.2 million | 6.6 s | 5.9 s | 78 MB |
| The same for 10 days | 52 million | 75 s | 59 s | 84 MB |
| 200 loops, 13 minutes at 60 Hz | 9.1 million | 10 s | 11 s | 166 MB |
| 200 loops, an hour at 1 Hz, 53 columns | 0.7 million | 9 s | 6.3 s | 64 MB |

The last took 37 s and 102 s of CPU at first: the responses were hexadecimal, and their generic decoder was compiled in the unoptimized
root crate. Both changed together. The client fetches all 4 copies. Fetching one and 3 hashes would save three quarters of the traffic, and is not built.

## A replica's memory

A soak had shown growth in steps, without a bound. The likely cause is no leak. Each TCP connection has a new thread, which takes any of
glibc's arenas, and locked pages are never returned. So every arena in time keeps the peak of the largest request. With 200 loops, 2 scrapes, 2 `status` and a
`dispatch` every 4 s, exports and restarts of a peer:

| Requests run on | Exports from | RSS after 1.5, 11.5 and 26 minutes | Growth in 9 minutes of exports |
|---|---|---|---|
| Each connection's thread | Minute 10 | 189, 209 and 249 MB | 58 MB |
| **One lasting thread each for the metrics and the history** | The start | 182 and 192 MB; it ran for only 11.5 minutes | 10 MB, after the first 1.5 |

These are single runs with different schedules, and prove no bound over days. The explanation rests on the steps of 9 to 14 MB, which match the sizes of
the process's anonymous mappings. Reports and commands still run on their connections' threads. A test bounds the history's own memory in virtual time.

`malloc_trim` cannot release locked pages, and fewer arenas would slow the parallel start ([startup](startup.md)); neither was tried.

## Incidents of one site

A replica passed each trigger to all its peers. Triggers now name their loops. Telling peers only when the replica itself saves a
new second was wrong for two sites in one second, so device nodes are told in either case. Retries are per peer and no longer per notice, and at most 32 per round:
64 connections a second from a replica with 1,800 dead peers. Pacing them by the newest notice's age failed the existing test of growing intervals.

## Fleets

A site gets a probe of at most 2.8 s, and then the ordinary client. An unreachable site is `unknown`, not `refused`, because an earlier run
of the same command may have reached it. `reset` takes no `--retry-until`, since it could end a trip that is made meanwhile.

With 40 sites at 500 ms, 4 of them paused, `status` took 3.0 s, `trip` 2.5 s and `dispatch` 3.1 s, in one period on all 36. `status` took 3.7 s for 500 directories
that linked to those sites. The client's threads woke every 4 ms; sleeping until the next poll cut a dispatch's CPU time from 4.2 and 4.6 s to 1.8 and 1.6 s.
