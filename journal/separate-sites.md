# 200 separately wired sites at 2 ms

## Problem

`devices/200` missed 0.2 to 9% of its deadlines, with a median latency of 1,150 to 1,300 us. The target is 100 per million, and 4 in a row.
[many-devices.md](many-devices.md) had concluded that the machine's processor time stands in the way. That was half right: much of the work was done at the wrong time.

*Zen 3* figures are from virtual machines with 32 threads that ran nothing else, with 3 workers per replica and 16 device threads. Their hypervisor stole 0 to 0.9% of the time, and the
misses follow that share more than any variant. *Xeon* figures are from 11 or 16 cores of a shared virtual machine. Variants alternated through temporary switches.

## Roofline

The wire format fixes 9 datagrams per site and period: 4 frames, 4 votes and the feedback. A C program that only moves those, on the same threads and sockets, took these times on Zen 3.
Each row is the median of 500 periods, and equal rows differ by up to 55 us.

| Variant | A replica's send, us | Its read | Last frame sent | Last vote sent | Last second vote read |
|---|---|---|---|---|---|
| The product's calls, two runs | 6.3, 5.9 | 1.7, 1.5 | 410, 379 | 760, 705 | 697, 636 |
| One edge-triggered `epoll` per device thread | 6.1 | 1.6 | 385 | 722 | 647 |
| That, and `recv` without coalescing | 5.8 | 1.2 | 364 | 668 | 599 |
| That `epoll`, and `sendmmsg` on one unconnected socket, two runs | 5.6, 5.5 | 1.6, 1.5 | 365, 368 | 678, 670 | 632, 627 |
| That `epoll`, and `io_uring` with registered files | 5.4 | 1.5 | 375 | 665 | 631 |
| That `epoll`, and edge-triggered ones in the replicas | 6.6 | 1.7 | 413 | 806 | 724 |
| No `epoll` at all: each thread tries the sockets that it expects | 5.2 | 1.8 | 342 | 616 | 549 |

On the Xeon a send takes 3.1 us and a read 1.0. So a send costs what loopback's delivery costs, and no way of calling it gains over a seventh.

A replica's worker has 3 shards of 22 sites, one after the other. Each takes 28 sends, 29 reads, a signature and 22 loops at 2 us: about 300 us. With the first frames at 170 us and 40 us
in the last actuator node, the limit for the last application is about 1,100 us. The sensor nodes need 13 × 4 sends, or 330 us, of the 600 until the cutoff.

## Where the time went

Zen 3, one run of 2 s each, on two machines without stolen time. *After* has the first three changes below. Times are us from the tick at 50, 90 and 99%, and shares are of the threads' time until 90% were applied.

| | Before | After |
|---|---|---|
| Observation | 582, 1,021, 1,382 | 400, 634, 870 |
| Decision | 947, 1,349, 1,694 | 595, 924, 1,141 |
| Application | 1,163, 1,595, 1,840 | 796, 1,164, 1,330 |
| A replica: steps, computing, sending, reading, waiting | 2, 43, 31, 9, 14% | 3, 44, 35, 8, 10% |
| Device threads: computing, sending, reading, waiting | 45, 26, 7, 22% | 44, 32, 7, 17% |
| Periods with a recovery ballot | 16% | 1% |

The last ones are last because they are in a worker's third shard. A trace of a replica's worker showed hardly any waste, so the gains had to come from the order of the work.

A device thread polled its 25 nodes and 25 standby workers in turn, with a system call for each. That had three costs:

- A tick began anywhere in that order, so the frames of a worker's first shard were often sent last, and its three shards did not overlap with the sampling.
- Each node took itself for idle, and read surplus votes and feedback before the next node's needed votes.
- A pass took longer than a lease, so standby workers took over from threads that were only busy.

## Changes

| Change | Measured on | Without | With | Helps deployed nodes |
|---|---|---|---|---|
| A thread of device nodes has one `epoll`, polls a node only for its input or timer, and serves the ticks of sensor nodes first, then needed votes, then the rest | Zen 3, 2 runs: p50; p99; periods with a ballot | 1,178, 1,271; 1,856, 1,932; 17, 33% | 961, 973; 1,654, 1,652; 4, 4% | No |
| A replica's votes for every fourth device wait for idle time | Simulated: p99. Zen 3, 3 runs: p90 | 1,075. 1,311, 1,320, 1,306 | 976. 1,267, 1,270, 1,248 | Yes |
| Links of small devices are read with `recv` | The C program: a read. Zen 3, 3 runs: p90 | 1.6. 1,297, 1,329, 1,191 | 1.2. 1,267, 1,270, 1,248, which is within the noise | Yes |
| A finished worker serves an undecided shard after Δ/4 | Misses per million: simulated with stalls of up to 600 us; Zen 3, interleaved | 3,900; 6,070 | 260; 710 | Yes |
| Standby workers sample for a device thread that is late | Zen 3, interleaved: periods with a ballot in 3 runs | 457, 461, 98 | 285, 260, 20 | No |
| Without a sensor delay, a shard's rules wait while frames keep arriving | Xeon, 32 sites, 3 runs: p50; a replica's work | 367, 349, 351; 443, 449, 365 | 313, 297, 296; 373, 379, 293 | Yes |

*Interleaved* means that 6 variants took turns every 100 ms within a run of 26 s, so that they met the same host. Two of its three runs had 3 and 5% stolen, and over 2,000 periods with misses, of which
the report lists only the first. There the replicas' earlier takeover did not lower the misses: 22,589 and 10,728 loop periods with it, and 16,149 and 8,316 without. Its turn followed that of the worst variant, and the misses lasted for dozens of periods.

The two earlier takeovers came from logging every pause of over 150 us in every thread. Many runs of misses had no such pause near them: one worker missed its third shard for up to 23 periods while the others were idle.
Presumably its core was slow for that long.

The first scheduler had strict priorities. An independent test showed that [a flooding node then starved the later ones](bugs/timing-2-flooding-device-starves-its-thread.md), so each node now has a share.

## Tried and dropped

| Idea | Result on Zen 3 |
|---|---|
| `sendmmsg` or `io_uring` for the votes | 0.5 us of 6 per send, or 35 us per period. The first shares a send buffer among peers, and the second needs another path where it is forbidden. Not built |
| 4 workers per replica and 12 device threads | 63,785 to 119,955 misses per million in 4 runs, against 3,135 to 4,305 with 3 workers: 17 sensor nodes per thread pass the cutoff |
| 17 device threads, and 3 cores for the checker | 125 per million against 87 and 130 |
| `PAUSE` in idle polls; other pairs of cores; huge pages for replicas | p50 of 942, 1,000; 944, 1,028; 936, 969, against 961, 973 |
| `poll` on the signaled sockets before each read | The scheduler's first form. It cost an actuator node about 17 us of 72 in a profile. A read that finds the socket empty replaced it |
| Waiting for a shard's frames until the cutoff while they keep arriving | p99 of 1,485, 1,526, 1,406, against 1,446, 1,433, 1,365. The rule now ends at Δ or the sensor delay |
| A replica's lease without the sensor delay | 3,845, 500, 0 per million against 2,645, 2,430, 325: no difference that the host's noise leaves |
| A timeout for the votes that grows with the devices, so that a slow send is not repeated | Interleaved, 307 missed loop periods against 597 at 0.4% stolen, but twice as many at 3 and 5% |
| No standby copies | A tenth less work, all of it in idle time, and 2,820, 1,685, 325 and 655 per million. The last two had no stolen time |
| Verifying a signature once for all actuator nodes of the process | Not built, as before: separate sites cannot |

The Xeon has AVX-512, but its hypervisor hides `XSAVES`, without which `fearless_simd` reports only AVX2. A verification there takes the portable path. Overriding that check would break the library's
safety contract, so it stays.

## Result

Runs of 2 s on Zen 3. *Before* is the same build with the changes switched off. The first three pairs have only the first three changes, and none has the nodes' shares.

| Stolen, % | Misses per million | Most in a row | p50, us | p99, us |
|---|---|---|---|---|
| 0.4, 0.2 | 35,165, 880 | 9, 2 | 1,264, 847 | 1,949, 1,446 |
| 0.5, 0.2 | 90,025, 70 | 30, 1 | 1,303, 868 | 1,967, 1,433 |
| 0.1, 0.2 | 19,870, 350 | 12, 2 | 1,200, 820 | 1,924, 1,365 |
| 0.7, 0.4 | 85,215, 910 | 37, 3 | 1,311, 907 | 1,964, 1,475 |
| 4.1, 1.1 | 205,730, 3,310 | 74, 6 | 1,373, 968 | 1,979, 1,644 |
| 13.7, 3.7 | 503,425, 45,665 | 327, 32 | 1,378, 1,059 | 1,981, 1,804 |

Each cell has the figure before, and then after. Five runs of 2 or 6 s without stolen time, of variants that made no difference, missed 0, 15, 87, 125 and 130 per million, and at most 2 in a row. Runs of 6 s with 0.5 to 1.4% stolen missed
4,068 to 9,403, and up to 15 in a row.

So **the target is about met on a host that steals nothing, and missed on any other.** The last applications are at 1.2 to 1.3 times the limit. What stands in the way is the slack: 600 us remain, of at most 900, and beside the liar
every period needs all 25 threads of the correct nodes. At 0.4% stolen, those had about 23 pauses per second of over 600 us, and 276 runs of misses followed in an interleaved run. Fewer datagrams per site would need another wire format.

The whole site of `examples/iec61850` was not run again. Its shard has one site, so only the cheaper read applies to it.
