# What a send and a receive cost

## Problem

A replica makes 7 sends and 7 receives per shard and period. In a run a send takes 6 to 11 us and a receive 2.3 to
3.9 us, so the system calls cost about 90 us per shard, whatever the number of loops.

## Where a send's time goes

The test program has 4 pinned processes with a second thread each, and the node's sockets and options. Every 150 us each
sends to the other 3 and polls until it has their 3 datagrams, which is one *round*. Figures are in us: the median call,
and the median of 3 runs on a quiet 32-core virtual machine.

| Bytes per send | Send | Receive | Round |
|---|---|---|---|
| 100 | 4.6 | 1.4 | 24.6 |
| 5,000 | 5.5 | 2.0 | 29.9 |
| 22,000 | 8.5 | 3.5 | 43.1 |

So most of it is fixed. On loopback the sender also runs the receiver's half of the network stack. A profile of that is
flat: the largest entry, the release of a spin lock, has 11%, and page zeroing and `__fget_files` have about 1% each.
The rest is spread over functions that touch a socket or a buffer that another core wrote last.

| 5,000 bytes | Send | Poll | Round |
|---|---|---|---|
| `epoll`, then read until `EAGAIN` (the first design) | 5.5 | 0.26 | 29.9 |
| `epoll`, one read per link | 5.5 | 0.26 | 28.0 |
| `poll` with no timeout, which spares the sender `epoll`'s callback | 5.0 | 0.71 | 26.2 |
| Reading all 4 sockets without polling | 5.0 | 2.3 | 27.0 |
| `io_uring` multishot poll, then read until `EAGAIN` | 5.6 | 0.03 | 29.7 |
| `poll`, and `sendmmsg` to the 3 peers | 4.9 | 0.70 | 25.8 |
| `poll`, and 3 sends in one `io_uring` call | 4.7 | 0.70 | 24.8 |
| `poll`, in a process with one thread | 4.8 | 0.57 | 24.7 |

I expected a factor of 2 from one of these. Runs of one row differ by up to 3.6 us, which is as much as the rows do.

## In the node

Three variants ran in the node with a timer around each call, 3 runs of 2 s each. The median latency of 200 loops with
a liar varied between 384 and 486 us and did not separate them, so the comparison is of one replica worker's time per
period, with 4 shards of 64 `droop` loops, in polls that found work.

| Variant | Polling, us | Empty reads, us | Idle pass, us | Choice |
|---|---|---|---|---|
| `epoll` per shard | 50, 48, 38 | 29, 28, 24 | 2.2 to 2.4 | |
| No empty read | 56, 48, 43 | 0 | 1.6 to 2.1 | Kept, in the form below |
| `poll` per shard | 62, 93, 82 | 26, 26, 22 | 4.4 to 5.6 | Loses with several shards what it gains in sends |
| One `epoll` per worker | 49, 45, 42 | 24, 25, 22 | 1.0 to 1.2 | No gain: each call checks again the sockets of the shards that wait |

An idle pass polls only the worker's own shards and reads the leases of the others. It takes 0.7 us with one shard and
2.3 us with 4 of the node's 16, so it needs no work.

The empty read cannot simply go: a timer must not expire while earlier input waits in a socket. So a visit reads each
ready link once, polls the shard again, and empties the links that are still ready. That keeps only a third of the
gain. With one shard per worker, polls and empty reads took 15, 15, 15, 13 and 12 us per period before, and 12, 12, 14,
13 and 10 after, in alternating runs.

`sendmmsg` would need one unconnected socket for all peers, whose send buffer an unreachable peer could fill. Container
runtimes commonly refuse `io_uring`. Neither gains enough to justify a second path. Ordering the recipients was not
tried: the benchmark's faulty replica is the last one already. What does lower the cost per loop is fewer calls, which
is why a shard can now have 128 loops.

## Shards of 128 loops

With 2,000 `droop` loops on 4 workers per node, a replica worker made 15 to 43 sends per period with shards of 125 loops,
and 31 to 60 with shards of 62 or 63. Both saturated the workers at that commit, so the runs do not show which
holds more loops: 29 to 61% of the deadlines were missed with large shards and 24 to 47% with small ones, in 10 runs of
2 s each. Larger shards pipeline less. The comparison must be repeated below saturation.
