# 200 sites with their own device nodes on one machine

## Problem

`devices/200` has 200 loops, each with its own sensor node, actuator node and keys, beside the quiet liar. The target is 100 misses per million at 2 ms. With the
plan of that time (2 workers per replica, 8 sensor and 12 actuator threads) it missed 632,830, 645,310 and 697,095.

All runs are from virtual machines with 32 Zen 3 threads and under 1% stolen time, last 2 s unless stated, and alternate through temporary switches. Such a host
changes its speed by a quarter between rounds, so compare the figures of one position in a list.

## Where the time went

| Part | us per period | Per device |
|---|---|---|
| Sensor nodes | 7,000 to 8,000 | 4 sends of about 6 us, the plant and the feedback |
| Actuator nodes | 13,500 | 2 verifications, 4 reads, a send, and a visit for the tick and for each vote |
| One replica | 4,000 on 2 workers, which is all of their time; 6,500 on 4 | A read and a send, and its part of the rounds |
| The checker | 3,000 to 5,500 | |

That is over 50 of the machine's 64 ms, and the stages follow each other. The sensor nodes must be done by S + Δ, and had 8 threads for that while the 12 of the actuator nodes waited.
Late frames then caused a recovery ballot in 98 to 99% of the periods.

## Changes

| Change | Misses per million without it | With it |
|---|---|---|
| Sensor and actuator nodes share their threads. 4 workers per replica; 6 and 7 threads against 13 | 572,430, 608,625, 499,690 | 343,535, 346,835, 252,080 |
| 3 workers per replica and 17 device threads, instead of 4 and 13 | 343,535, 346,835, 252,080 | 88,140, 33,585, 12,630 |
| A shard's rules wait for the frames of all its devices, until the sensor delay at most | 143,790, 60,950, 5,505 | 64,665, 42,570, 1,505 |
| Huge pages for the heap of the devices' process | 127,020, 78,610, 1,575 | 64,665, 42,570, 1,505 |
| The same in the first series | 343,535, 346,835, 252,080 | 109,860, 136,550, 81,450 |
| A sensor delay of 400 us instead of 300, with one more device thread | 64,665, 42,570, 1,505 | 11,925, 8,670, 850 |
| The nodes of a process share the verification table of a key | 87,055, 49,665, 590 | 64,665, 42,570, 1,505 |
| A visit and a send no longer search all links of the lane | Not measured alone | |

The shared tables show no gain in time. They stay because 200 actuator nodes otherwise hold 800 tables of over 500 kB.

## Tried and dropped

| Idea | Result |
|---|---|
| One `sendmmsg` for the votes of 32 devices, in a test program on a loaded host | 4.09 and 5.25 us per datagram, against 4.41 and 5.75 for `send` on connected sockets. The time is the loopback's delivery, not the system call. For 8%, the links would share one send buffer, which an unreachable peer could fill |
| Up to 62 devices per shard, which the links allow, instead of 32 | 6 shards missed 64,665, 42,570 and 1,505, and 9 shards 89,160, 19,905 and 410. With 4 workers, 4 shards missed 343,535, 346,835 and 252,080, and 8 shards 79,680, 45,070 and 115,305. Small shards overlap their stages. The limit stays |
| Serving no lane for the first 400 us of a period | 13% less work on 4 workers, and more misses on 2. Waiting only for the missing frames replaced it |
| `poll` instead of `epoll` in the device nodes | 169,805, 76,220, 6,865: worse |
| No standby copies | 153,480, 50,715, 1,440: no better |
| Verifying a signature once for all actuator nodes of the process | Not built. It would remove a third of the devices' work from this benchmark, and none from separate devices |

## Result

The target was missed. These runs last 3 s, with the default plan: 3 workers per replica, 16 device threads and a sensor delay of 400 us.

| Case | Misses per million | Most in a row | p50, us | p99, us |
|---|---|---|---|---|
| `devices/200` | 9,010, 11,473, 6,986 | 14 | 1,170, 1,164, 1,137 | 1,837, 1,864, 1,801 |
| `devices/64` | 0, 0, 0 | 0 | 509, 481, 477 | 721, 669, 689 |

The checker counts most of those misses as violations, because the overload is the product's own. The violations that were read are all of promise 4.

**What stands in the way** is the machine's processor time. The device nodes work for 22 of their threads' 32 ms, a replica for 4.9 of its 6 ms, and the checker for 3.7. The median
observation is at about 575 us, just before the cutoff at 600 us, and 13 to 25% of the periods have a recovery ballot. The wire format fixes 9 sends and 2 verifications per device, an estimated 90 us
with both threads of a core busy: 18 ms per period. In a deployment the device nodes have their own hosts, and only the replicas' part remains.
A deployed replica now counts 12 us for each further device of a shard in its default workers. That figure is an estimate from the table above, and 200 deployed sites were not run.
