# Changes while the loops run

## Problem

`apply` [signed and distributed descriptors](descriptors.md), and every node then had to restart. One added container so cost each loop
about 70 periods, and an inverter with a command 300 s more. The workers own all state in arrays that are sized at the start, and must
never allocate or block.

## Rule

A running shard never changes. A change starts shards, stops shards, or masks loops. What else a file changes needs a restart, which the node itself
finds out and names. The number of worker threads stays as it was at the node's start.

| Question | Options | Choice |
|---|---|---|
| How workers get a shard | (a) Growable tables of lanes, published by epochs. (b) A node of its own, with its own threads, for each generation. (c) New workers that share the runtimes of the retained shards | (c). Workers already share lanes under a lock, so old and new ones can run side by side, and each thread swaps its own between two visits. (a) adds a check to every visit. (b) gives each change more threads on the same cores |
| Who builds and frees | A further thread, or the main thread | The main thread. It is no worker, it owns the devices, and it serializes changes with reloads and signals |
| Removing a loop | Split its shard, or mask it | Mask. A split changes the fingerprint, so the neighbours would need a new epoch. A masked loop is still decided and executed, until `--merge-shards` |
| Removing a site from a shared shard | Rebuild the shard without its device, or keep the device | Keep it. Its node ids stay in the descriptor, and get a key that nobody has. Link indexes and the fingerprint so stay the same |
| Renaming | Convert the state, or keep the bound name | Keep it, with an alias in the descriptor |
| Coordination | An activation period in the log, or none | None. Retained shards are equal in both generations, and a new shard starts as at a first start, once 3 members have it |
| Order of `apply` | Store and then run, or check first | Check on every node, store, and then activate: actuator nodes, replicas, sensor nodes. A node that refuses so stops nobody. A node runs only what is on its disk |
| A restart | Exit for the service manager, or `exec` | `exec`. It needs no manager, and keeps the process id |
| A node with an outdated file | Have operators copy the file after each change, or ask the replicas | Ask, once after each start. It takes a file that 2 members run, because the operator's signature covers neither keys nor addresses |
| A new SunSpec loop | Commission it with the actuator node stopped, or beside that | Beside it, if the node answers that it has neither the loop nor its equipment |

## Wrong guesses

- **A masked loop seemed harmless.** An actuator node that had missed the change kept applying its outputs, while no `trip` could reach it. Replicas now sign none.
- **Workers of two generations seemed to share only shards.** They also share the reply pacers, which remember the shard of the last reply. A replica panicked on that id at change 404 of a run.
- **Stopping a shard seemed to free its port.** The thread that saves checkpoints held the sockets while a disk hung, and the next shard failed on that port.
- **A shared shard looked like a rare setting.** `init` chooses it from 8 sites on. With 48 sites, removing one restarted all replicas and 22 other nodes.
- **The hosts' own files seemed unimportant.** They stay at the installed generation, so a replica that lost its disk never rejoined.
- **The manual's first step blocked `trip`.** A file with an edit that awaited `apply` did not load. Such commands now take the applied file from 2 replicas.

## Measurements

`scripts/measure-changes` adds, removes and renames loops and a site at random, and counts the misses of the site that it edits. These are single runs of a development
build, with all nodes on 4 cores of a heavily loaded host. That host cannot hold 2 ms, so the row for 2 ms only compares.

| Changes | Loops | Period | Missed loop periods | Without changes | `apply`: median, maximum |
|---|---|---|---|---|---|
| 50 | 20 | 10 ms | 0 of 57,951 | 0 of 32,016 | 0.37 s, 1.01 s |
| 250 | 20 | 10 ms | 0 of 163,401 | | 0.41 s, 1.20 s |
| 50, beside a liar | 20 | 10 ms | 19 of 50,480, in one stall of all processes between two changes | 0 | 0.26 s, 1.01 s |
| The same again | 20 | 10 ms | 0 of 62,095 | 0 of 32,032 | 0.38 s, 1.12 s |
| 50 | 20 | 2 ms | 0.28% | 0.38% | |
| 12 | 1,000 | 50 ms | 0 of 734,349 | 0 of 203,000 | 2.94 s, 4.14 s |

`apply` waits for a new shard's first epoch, which takes about 70 periods: 16 s at a period of 200 ms. With `--interrupt`, each of 100 changes was killed at a random time, half of them together with a node.
Repeating `apply` finished each, and `check` found no violation.

Over 1,000 changes under heaptrack, the resident memory of a replica was 84 MiB at the start, 105 MiB after 100 changes and 110 MiB at the end, each time with only the first shard. Its live heap
at the end was 13.7 MB, of which the allocations of each change had only one generation's share. The resident size so keeps its peak, because locked pages are not returned. That run missed 0.3% of its periods, while test suites
shared its cores.

## The first epoch, and the memory

An added shard waited 64 periods like any stalled one, although no replica had anything to wait for. It now starts an epoch as soon as all 4 members report that they have no certificate, which takes under 32 periods in the simulator.
With a member missing it waits as before. With 100 nodes of a development build on 4 shared cores, `apply` still took 25 s at 200 ms; a release build on 32 quiet cores took 0.6 s at the median and at most 4.5 s, in one run of 3 changes.

The allocator could not give locked pages back. Two seconds after its last change, a node now unlocks its memory, trims the heaps and locks it again; a successor is built on the main thread, because only its heap can shrink. In a development build at 20 ms, a replica then went from 95.0 to 98.6 MiB in 8 changes; before, it went from 89.9 to 111.1 MiB in 7, of which 2 were replacements.
In a release build at 2 ms it had 65.8 MiB at the start, 112 and 115 MiB within a sequence of changes, and 82.7 MiB after all 300 of them, and 87 to 89 MiB after runs of 50. So it no longer grows, but is not back at its start.
The flight recorder fills its memory in the first minute, and I have not separated that share.

[Replacing a member](member-replacement.md) is the one change of a running shard. Adding a second device node still needs a restart: it changes the number of links, by which the queues, the visit log and the frame selector are indexed, and the first actuator node's devices must start to arbitrate.

## Mixed changes at 2 ms

`scripts/measure-changes --module inverter_module.wasm --loop-count 200` makes 8 `set`s, 4 `deploy`s, 5 `rollback`s, 23 `apply`s and 10 replacements. These are single runs of a release build of `fd496113` on a virtual machine with 32 cores. The liar
was a development build. `apply` refused each replacement of another member and named the liar, and then replaced the liar itself.

| Seed | Stolen share of the busy time | Missed loop periods | In 6 to 10 s without changes | Longest `set`, `apply`, replacement |
|---|---|---|---|---|
| 1 | 2% | 948 of 3,236,890 | 0 | 0.62, 0.75, 1.50 s |
| 1, beside a liar | 5% | 59,734 of 2,564,100 | 0 | 0.68, 0.71, 2.65 s |
| 2 | 15% | 122,784 of 4,459,615 | 0 | 0.73, 0.92, 2.82 s |
| 2, beside a liar | 8% | 26,227 of 2,736,862 | 930 | 0.67, 0.84, 2.23 s |

No command or trip was lost and no node restarted. **These runs do not show that a change costs no period.** With seed 2 the misses fell in all kinds of changes, and over half in the replacements. Stolen time, the added shards on the same workers
and the changes themselves have not been separated, which needs a quiet host.
