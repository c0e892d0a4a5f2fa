# How the checker follows a change

## Problem

The checker, `merge`, `replay` and the simulator assumed one cluster. Loops are now added, removed and renamed while nodes run, and a
change reaches each node at another time, or is lost again with a disk. A recording across a change was split into parts, none of which
showed whether the other loops had been disturbed.

## Options

| Option | Why not |
|---|---|
| One part per generation, as for a restart | The periods in which nodes run different generations belong to no part, and those are the ones to check |
| A checker that swaps its cluster at a generation | There is no single moment: each node has its own, and can go back |
| A record in each shard's blocks | A worker that fails to follow a change would record nothing, so the check could not fail |
| One cluster with the shards of all generations, and an entry from each node's driver (chosen) | Ids are never reused and a live change moves no loop, so that union is a valid cluster |

A node that lacks a shard counts as stopped in it, and as a new process when it gets it. A new shard is then an outage that ends, and the
checks of fences, certificates, rejoins and recovery apply to it unchanged. Only the periods that count, and four checks, are new.

A real node's entry follows its change by up to one drain of its records. The first version searched backwards for the removed loop's last
signal. Now nodes write an entry with each drain and none during a change, and a loop counts up to the last entry of the former generation.

An added loop misses about 70 periods before its first setpoint. Counting those would make every change look like an outage, and never counting them would hide
a loop that does not start. They count from 250 periods on, the limit of a recovery.

## What it found

- Replicas first kept signing a masked loop. An actuator node that had missed the change would have moved equipment that no operator could trip. They now sign nothing for it, and
  `removed_loop` fails once 3 replicas have the removal.
- A wrong guess: an added device seemed to make 68% of the periods late. The simulator gave device nodes one worker as soon as the scenario had two devices at any time.
- Each addition is a shard, and shards cost more than loops. With 24 loops on 4 simulated workers, 5, 8, 12 and 16 shards make 0.1, 0.9, 60 and 76% of the periods exceed the delay bound, without a miss.

With 50 changes beside a liar, the setpoints of the two loops that stay equal those of a run without changes, bit for bit.

## Replacing a member

The incoming member keeps the replica index, so the checker treats it as a new process there, and all checks of a restart apply.

The first plan gave both nodes the same role. That fails once the outgoing one returns with an old disk: two processes then write to one role, and its
restart fences the incoming one. So one node holds an index at a time, from its admission, and a former member's records are ignored. What such a node can do wrong
shows at the actuator nodes, whose votes are verified under the key of their own generation or a later one.

Nodes get a generation at different times, and a link exists only while both ends name each other. The checker derives that from the `Generation` entries, and counts a replica
without a link as stopped. A replacement is then one fault, and excuses no miss by itself.

A scenario's generations had fixed times. The steps of a replacement wait for the nodes, so the simulator now issues changes one after another. It uses the engine's `JoinEvidence`,
but not the code of `apply`, which is tied to TCP and to files. `scripts/measure-changes` and the deployment tests cover that.

## Switching a program

A switch is a command, so it is in the recorded frames. Re-execution also needs the artifact that a state names, which can be older than any incident.

| Where the reader gets it | Why not |
|---|---|
| `artifacts/` in the copied data directory | A replica deletes one after 24 h, and an incident stays for 30 days |
| An entry in the recording | The flight recorder keeps single seconds, so each would have to repeat every program |
| A file beside each segment (chosen) | It has the programs that the node had during the records in memory, a few hundred bytes each |

The file has a deployed controller's fingerprint and not its code, since a recording must not select code to run. The reader passes each library, as for the configured one.
A scenario names a deployed controller by the hash of its name and path, because a recorded scenario may not read the file.

## A stop during an injected stall

`simulate` reported `miss_signal` for an actuator node that was killed or paused in a `stall`, as in `all-changes` 3120. A stalled worker signals its misses when it
resumes, and this one never did. On real machines the checker counts such a node as stopped from its last block. The same rule in simulation would excuse any silence
before a kill, so the checker is unchanged. The simulator knows when the stall began, and now records that as the time of the stop.

The test for it found two more false reports, with one cause: a stall could outlast its fault, or the scenario. Its misses were then "not injected" from 24 periods after the
fault, or not signalled when the run ended. A stall now ends with both. No stall starts at another time.
