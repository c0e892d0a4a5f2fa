# Old and excess input

## Problem

An audit of 8c329d3 found three faults with one cause: a receiver trusted that an authentic datagram was also recent and
worth its cost.

| Finding | Cause |
|---|---|
| One feedback datagram, delayed by 8 s, made the replicas sign a jump from -1,062 to +499 kW | The sensor node ignored the sample's period |
| A faulty replica cost the actuator 1 ms per shard and period | Votes were hashed before the signature budget was charged, and the link's datagram budget was sized for replicas |
| A crash 15 or 25 periods after another replica's flood cost deadlines | The flood's backlog stayed in the socket |

Reading every other kind of datagram for the same gave two more. Checkpoint batches were hashed before their budget was
charged, and frames had no budget but that of datagrams. Neither had been reproduced as a miss.

## Feedback

A sample counts if its period is within 4 behind and 1 ahead of the sensor's, and newer than the stored one. A rule of
"newer" alone would let one sample from a clock that was ahead block all later ones, and would still accept a link that
is steadily 8 s late.

The checker compares each frame's feedback with the actuator's records. It matches by period, so it skips scenarios that
step a device node's clock. The simulated plant has no other path from the actuator, so a cut feedback link now also
stops the plant. A second, fault-free channel would have needed another socket in `run` for the simulation alone.

## Hashing

A budget of signatures cannot bound the hashing: parts of one verified batch need no further signature. Each link
therefore has a budget of statements too, 3 per loop and period, and an unknown signature is refused before hashing if
no verification is left.

The first version of the fault `vote_flood` voted for the next period. With valid signatures it then cost nearly
nothing, because the actuator suspected it after one period. It now votes 3 periods ahead, which is never stored.
Its bursts also repeated 8 batches, which the actuator's cache of 8 digests absorbed, so they now have 10.

Simulated, with 200 loops in 4 shards, one worker per node and 60,000 datagrams per second and shard:

| Signatures | p50, with the budgets | Maximum | p50, without them | Maximum |
|---|---|---|---|---|
| No fault, one seed | 676 us | 913 us | | |
| Invalid, 8 seeds | 651 to 691 us | 935 to 973 us | 858 to 899 us | 1,356 to 1,474 us |
| Valid, 8 seeds | 687 to 703 us | 1,115 to 1,306 us | 714 to 749 us | 1,392 to 1,572 us |

No run missed a deadline. What remains with valid signatures is the burst of 6 verifications per shard, which is 1.5 times
what a correct replica may send. A first test allowed the maximum 300 us above that without a fault. That lay within
the spread of the seeds, so the test now bounds the median, and the maximum by that burst.

## The backlog

A link over its budget was simply not read. With one loop the budget is 26 datagrams per period and the socket holds
750, so the repaired replica's votes came late for 30 periods.

| Option | Result |
|---|---|
| A smaller socket buffer | Not tried: the kernel charges small datagrams unevenly, and a paused node needs the room |
| Discarding at once | Not tried: the flood would set the cost of the urgent path |
| Discarding when idle, in pieces of 8 reads and at most 250,000 reads per second | Chosen |

Simulated misses of one loop, by the periods between the end of a flood of 200 ms and another replica's crash:

| Periods | 3 | 15 | 25 |
|---|---|---|---|
| Before | 26 | 15 | 5 |
| After | 0 | 0 | 0 |
