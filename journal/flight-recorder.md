# The flight recorder

## Problem

With 200 loops a node wrote 1 to 2 TB a day and kept 40 s, and a replica wrote another 60 GB or more of checkpoints. The target is 5 GB a
day for a healthy node, with a double fault still explainable an hour later. Compression alone leaves 440 GB.

## Who saves

An explanation needs the records of all nodes for the same seconds, and a sensor node never sees a miss. A node without records counts
as stopped, so a missing one makes the explanation wrong, not only poorer.

| Option | Why not |
|---|---|
| Each node triggers by itself | The sensor node has no trigger, and replicas do not see a late application |
| A flag in the datagrams | It changes the 2 ms path and the format that users' device nodes implement |
| Nodes poll each other | A connection and a signature per peer and second, for ever |
| Every node tells every node | 80,000 connections if 200 sites miss together |
| A node tells its peers, and replicas pass it on (chosen) | It needs the management port to be open between the hosts |

The history is cut at whole seconds of the wall clock, so that all nodes begin an incident together. It is limited by count and not by
age, so a replica that was paused still has the time before the pause when the notice reaches it.

## The daily limit

A healthy system on a real host misses a deadline now and then. At one miss in 3 minutes, saving each would write 20 GB a day, and
displace a real incident within about an hour. The first idea was a limit in bytes. Nodes differ in their rate by a factor of 4, or of
hundreds if a site has one loop, so they would run out at different times and leave partial incidents. The limit therefore counts
incidents, and minor ones get only half of the bucket.

A real deployment of 200 loops at 2 ms, on a machine with a load average of 70, missed deadlines in nearly every second. It saved its
first 62 s and then reached the limit for minor incidents, as designed. A second took 5.1 MB on the sensor node, 3.7 on a replica and 1.2
on the actuator node. The recorder thread took 4 to 6% of a core on each, in the dev profile.

## Checkpoints

The file has 292 kB for 200 inverters, most of it signatures, Merkle paths and floating-point state, and all of it changes between writes.

| Option | Why not |
|---|---|
| Compress it, or store a batch's signature once | Not built. A factor of 2 or 3 does not reach the target at 250 ms, which needs 20 |
| Write every 250 ms, and synchronize rarely | Not built. What reaches the disk would depend on the kernel's writeback settings |
| Pace the periodic writes by size, and write commands and trips at once (chosen) | A crash of three replicas now loses up to 11 s of controller state instead of 0.25 s |

Measured with `write_bytes` of the processes over 180 s of a healthy deployment of 200 loops: 5.18 MB on a replica, which is 2.5 GB a
day, and 0 on the device nodes. The period was 50 ms, because the machine was too loaded to be healthy at 2 ms. The size of the file and
the interval do not depend on the period. The file system's journal is not in that figure.

A command still writes the whole file. A file with one part per shard, or a log of changed loops, would lower that.
