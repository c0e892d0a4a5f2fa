# Reports that claimed more than was measured

Four reports said that all was well because their evidence was too sparse. Each now has direct evidence.

## A gap in a continuous recording

`last_gap.json` kept a gap across a restart, but a node that cannot write its records cannot write that file either.
Reading the segments for their coverage was the plan. It is not needed: a restart is itself a gap, and follows all earlier ones.
So a node that finds its recording directory starts with a gap, and the file and its 33 lines are gone. A node without that
directory cannot be told from a new one. Counting a first start as a gap would fail `save-recording` for the first minute of every deployment,
so that case stays a known issue.

## Slight loss on a link

One clock request in 16 periods gives 94 samples in 30 s at 20 ms, too few for 0.5% loss. The nonces counted per worker, across all links.
They now count per link and shard, so the format is unchanged and a device node can still choose any nonces; only a replica's are read as numbers.
Workers send and receive concurrently, so a number is lost only once 31 later ones have passed it. That window is one atomic word. A longer
outage looks like a restart, and is left to the clock requests, which also cover the links from device nodes. The threshold is still 5 losses in
30 s, which at 2 ms is a far smaller share than at 20 ms. The cost on the hot path, two atomic updates per datagram at most, has not been timed.

## Outages and slow steps in `preflight`

A lost probe delayed the next by 100 ms, and the outage was estimated from that. Probes now leave at a fixed pace of the interval plus the shortest
round trip, which is the former load, and their time of sending identifies them. Four losses in a row are an outage.

Budgeting every loop at the longest step multiplies its noise by the loop count. With the shorter of 2 timings per step, 200 inverter loops on one
worker were estimated at 870 to 1,214 us in 10 runs, and refused in 7. With up to 16 timings they were at 832 to 1,054 us, and refused in 1.
The host's load average was 72 and then 47 on 32 cores, so part of that gain may be the load's. No run counted a preemption, which lasts milliseconds.

## An actuator node's downtime

Missing records of an actuator node can mean an outage or only a lost recording. Taking every silence for an outage would invent misses.
Replicas now record that they hear its clock requests, and it is down once they have not for 32 periods. A node that was never heard, as in
older recordings, stays unrecorded.
