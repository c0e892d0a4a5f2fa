# Several devices in one shard

## Problem

A shard had one set of sensor nodes and one actuator node. A site with 64 inverters that have their own keys so cost each replica
64 state machines, 64 signatures per period and 64 rounds of datagrams to its peers. The device protocol must not change.

## Design

A shard has a list of devices, each a range of its loops. A sensor or actuator node gets the shard with only its own device, so its
code did not change, and it cannot name another device's loop. A replica has one socket per device node on the shard's port, and one
`epoll` call finds those with input. Budgets follow from a device's own loops.

A batch ends at a device boundary. Otherwise a device could get two roots per flush, and exceed the 8 per period that it must allow.

| Alternative | Why not |
|---|---|
| Keep a shard per device on the wire, and group shards inside the replicas | Not built. Every block of a replica would belong to several shards, in the recording and in each of its readers |
| A link set of any size | A `u128` needed no change in its users. It allows 32 devices, which already take a replica about 100 us to send to |
| Lanes of several identities in one engine | Not built. The caches of verified roots and digests are per worker, so devices would share results unless each use were audited. A process now runs whole nodes on shared threads, at 4 MiB per node |
| A table `[[site.device]]` | A site already is a device with a name, a status and stored state. `sites_per_shard` adds one key, and changing it keeps every loop's identity |

64 `inverter` loops on 64 devices, with a quiet liar and 4 workers per replica:

| | 64 shards | 4 shards |
|---|---|---|
| Simulated at 2 ms: busy cores of all nodes | 11.4 | 4.8 |
| Simulated at 2 ms: p50 and p99 | 670 and 1,293 us | 329 and 380 us |
| Real processes at 40 ms with sleeping workers: cores, 3 alternating runs | 2.11, 2.12, 2.24 | 1.31, 1.25, 1.43 |

None missed a deadline. The real runs shared 20 cores with a load average above 100, so they show only the ratio. One run at 2 ms
under that load missed nearly every deadline, without a violation. There is no figure from a quiet host yet.

## The timeline

Each actuator node owns a timeline, and the replicas' state machine has one clock. The table is for 16 devices
in one shard and 500 simulated periods, with the fault in period 50.

| The replicas follow | One actuator restarts an hour ahead | One announces random later times |
|---|---|---|
| The highest actuator | It misses 4 periods and the others none, but an hour passes for every loop's timed commands, for good | All 16 loops stop |
| A majority, or what they asked for (chosen) | It misses every period until its clock is right. Nothing changes for the others | No miss |

So the choice has a price: a device whose clock is ahead holds the safe setpoints, where in a shard of its own it would move the time and
go on. `status` names it. But a jump of the time would start or end other devices' commands. Translating periods per device would put a second
period number into every signed statement and recording.

A plain majority is not enough, for two reasons. Each has a test and a mutation.

- Actuator nodes that were cut off during a jump answer with the earlier timeline until 2 replicas have reached them. So a replica
  follows any actuator node up to what it recently asked for. That also covers a restart of all nodes, after which the first to return is ahead of the others.
- With most devices down, a restarted replica would never find a shifted timeline. So an actuator node that ignores 4 requests stops
  counting. Requests are counted rather than time, and only while another node is heard. Otherwise the first to answer after a pause or a
  partition would be a majority of one.

**The fence.** A new process is safe if its clock is not behind the timeline of the old one. One answer no longer shows that: an
actuator node that was cut off during a jump still answers with the earlier timeline. A majority of all actuator nodes intersects
the majority that the old process followed. Where it followed fewer, the silent ones are moved by the running replicas as soon as they hear
2 of them. Requiring all answers would let one dead device keep a replica out, and requiring a majority would let a site-wide outage do so. So one
answer also suffices beside 2 peers that are not ahead. That fails only if that actuator node missed the jump, and both peers have restarted too or are
delayed by the jump, which is the existing limit in `docs/promises.md`.

Requests to the actuator nodes are spread over the 16 periods, and an announcement causes a request only to its sender. Otherwise
one device could make a replica send 32 datagrams for each of its own.

## What went wrong

- **An actuator node that was ahead alone stayed there for good.** The first design asked for a restart, to keep period numbers increasing,
  and followed only a jump of one tick, which the alignment after 16 misses causes. The campaign failed on 2 of 2,400 `several-devices` cases, in which
  the actuator nodes started around a brief clock error. Such a node now goes back by itself, which also replaced the rule for one tick. Only the numbers
  of missed periods can repeat. It goes back to its wall clock plus the replicas' shift, and never to a reported time, because over a slow link that would
  make it apply late setpoints.
- **A replica that had once asked for a later time stayed with a wrong actuator node,** because each request renewed the limit. Only its wall clock,
  its log and the majority now renew it.
- **Two tests passed with their rules broken.** A restarted replica's saved log already lets it follow a minority, so that test needs an empty disk. A replica
  that is behind does not vote in `simulate` whatever its fence is, so the fence guard has a test of its own.
