# Where the unreplicated baseline lives

## Problem

The baseline was a mode of the production replica, with a branch in its agreement, rejoin, timers and checkpoints. A safety
review of the protocol had to show that none of them is reachable in a deployment.

## Options

| Option | Drawback |
|---|---|
| A worker on `Host` alone | It would repeat the links, leases and clock messages, or lack them and differ from a replica in more than agreement |
| A role in the testbed, on the engine's lanes and scheduler | The engine must export those, as `service` |

I chose the second. The actuator takes its quorum from `Settings::replica_count`. Unlike the old mode, the baseline executes
a shard's steps on one worker, under the lock, so slow steps run in parallel only if they are in different shards.

## Speed

Medians in us from the start of the step to the application, in 3 alternating runs of 3 s with 2 workers per node, on a
machine with a load average of about 70. The new figures include hashing the frames, and the old ones do not.

| Loops | `8c329d3` | New |
|---|---|---|
| 200 | 193, 197, 185 | 182, 172, 197 |
| 1 | 127, 136, 138 | 135, 150, 139 |

The whole latency was 594, 626 and 444 us against 637, 492 and 589 us for 200 loops. Both missed 11 to 26% of the deadlines
on that machine, so the comparison shows only that there is no large difference.
