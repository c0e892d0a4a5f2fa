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

## Further kinds of change

- **Switching a program** is a command, so it is in the recorded frames and needs no generation. Re-execution needs the named artifact, and must count a step as unverified without it.
- **Replacing a member** keeps the replica index. `Revision` gets the pairs of nodes, `find_role` gives both the same role, and `Generations` makes the outgoing one lack the shard
  and the incoming one get it, which is a restart with an empty disk. The signatures of both verify like those of a replaced host.
