# Sensor and actuator nodes at thousands of loops

## Problem

With a replica at about 1 us per loop, 3,000 loops leave 8 of 32 cores to the two device nodes. The sensor node must send
all frames within the sensor delay of 400 us, and the actuator node has about the last 800 us of the period.

## Method

All figures are from a virtual machine whose other processes kept the load average between 18 and 90. A first profile of
`run` at a period of 20 ms with sleeping workers gave 2.2 us per loop for the sensor node and 3.7 us for the actuator node.
Those include wake-ups, idle polls and caches that go cold in 20 ms, so they are upper bounds.

The figures below are from one thread that polls the production workers of both nodes in turn, on loopback sockets, with
`droop` loops and votes of 4 keys, in the release profile. Each is the 10th percentile of 2,000 periods. The medians were
2 to 60% higher. Transfers between cores and the plants' events are not in them.

## Cost and roofline

| One shard, in us per period | 50 loops | 200 | 500 |
|---|---|---|---|
| Sensor: from the tick to the last send | 33 | 79 | 175 to 187 |
| Sensor: feedback | 3 | 5 | 9 |
| Actuator: 2 replicas' votes, to the last application | 63 | 145 | 287 to 309 |
| Actuator: the tick, and the other 2 replicas' votes | 8 | 13 | 24 |

So a loop costs the sensor node 0.33 us and the actuator node 0.55 us, plus about 16 and 40 us per shard. The profile at
500 loops divides as follows.

| Sensor node | Share | Actuator node | Share |
|---|---|---|---|
| The kernel: 4 sends of 74 datagrams | 34% | 8 verifications, at about 13 us each | 32% |
| 4 MACs of every datagram | 27% | The Merkle tree, once for both replicas | 19% |
| The plant | 17% | Tally, copies, feedback and records | 27% |
| Encoding and records | 18% | The kernel | 11% |
| | | One clock reading per application | 4% |

The wire format fixes the sends, the MACs, the verifications and the tree, and all four are library or kernel code. They
put the floor at 61% of the sensor node's time and 62% of the actuator node's. No function of the rest has over 10%.

## Changes

| Change | Before | After |
|---|---|---|
| `divergent_sensor` alters a copy of each datagram, instead of encoding each frame anew. 200 loops, 3 alternating runs | 209, 198, 198 us | 152, 149, 201 us |
| Shards of up to 512 loops, from 100. Computed from the table above, for 500 loops: sensor | 245 us | 180 us |
| The same: actuator | 475 us | 300 us |
| 5 sensor and 3 actuator workers, from 4 and 4. Computed: the last frame of 1,000 divergent loops in 5 shards | 300 us | 150 us |
| The same for 3,000 loops in 10 shards | 345 us | 230 us |

The busiest of 3 actuator workers has 2 of 5 shards, as the busiest of 4 has. With 10 shards it has 4 instead of 3, which
is about 800 us of work per period, but half of those shards finish early at the replicas. That trade is computed, and
remains to be measured with replicas that can carry the load at 2 ms. The default sensor delay stays at 400 us from 1,000
loops on, which covers the medians too.

## Not done

- **Advancing the plant before the tick.** Its step needs the applied setpoints, and their feedback may arrive until the
  tick. The same results would need a copy of every plant to roll back to, for a sixth of the time.
- **Forcing `Digest::compute` inline.** The actuator took 287 to 293 us with it and 285 to 290 us without.
- **Batches of over 128 votes.** They would halve the verifications, but existing actuator nodes refuse them. A shard of
  300 loops pays for 3 batches, so sizes just under a multiple of 128 are the cheapest per loop.
