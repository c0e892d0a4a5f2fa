# Stable ids and signed descriptors

## Problem

Node, loop and shard ids were positions in the configuration file, and each node computed the placement. An edit so moved them,
and each replica inferred from its checkpoint file what had changed. That took `carry_over` lines with change ids and discard counts, `import/` with witnesses,
changes that peers reported over TCP, and a guard for device programs that use loop numbers. Two cases still gave power wrongly:

- After the first of two loops was removed, the second had its name and number, and delivered its 1,000 kW.
- The documented undo copied back a checkpoint file, which replaced a later trip with the former run command.

## Rule

The operator declares each change. `apply` keeps every id, and signs a descriptor per shard that names the layouts it replaces. A replica
verifies a certificate under such a *predecessor*, and converts it, until it has saved a new one.

| Question | Options | Choice |
|---|---|---|
| How state crosses a change | (a) `apply` collects the certificates, converts them and signs the result. (b) The descriptor names its predecessors, and the replicas convert | (b). With (a) the loops must be frozen from `apply` to the restart, or a trip in between is lost. An earlier release cannot be frozen, so an upgrade would need (b) anyway |
| How many predecessors | Only the last, or all that may still be needed | All, until `apply` finds 3 members with a new certificate. A generation that never ran, such as a change and its undo, otherwise loses the state |
| Where descriptors are | A second file, or a table in the configuration file | The table. Hosts, recordings and `status` already have that one file. It holds JSON strings, because the signature needs exact bytes and TOML has no unsigned 64-bit integer |
| The first start | `init` signs generation 1, or a file without descriptors is generation 0 | Generation 0. People edit the file between `init` and the first start, and the files and recordings of earlier releases need that placement in any case. So nodes do compute this one placement, and refuse an edit that moves an id |
| Keys | In the descriptor, or in the file | In the file, so `replace` and a reload still revoke a key at once. A replica keeps the former keys in its own checkpoint file |
| Moving a loop | Copy certificates to the new replicas, or change one member at a time | One member. A confirmed command is then on 2 of the 3 remaining disks, and nothing is copied. Moving a whole shard takes 4 restarts instead of 1 |
| Removing a loop from the middle | Mask it, or split its shard | At first split, which needs no rule in the protocol but a restart. It is now [masked](live-changes.md), and `--merge-shards` splits. That joins only consecutive ids |

## Wrong guesses

- **A restart of all nodes looked like a barrier.** With members `a b c d` before and `a b c e` after, a faulty `a` is in the quorums `a c d` and `a b e`
  while `c` has not restarted. So `e` accepts no message until all of `a`, `b` and `c` have answered with the new fingerprint. Withholding only its
  own messages is not enough: `a` can pass on its signature of a new epoch.
- **A binding looked like an identity.** A loop that is removed and added again has the same name and binding, so a predecessor accepted the removed loop's certificate. It now needs the id too.
- **Refusing older descriptors did not stop the undo by copy,** because the old checkpoint file is valid under a predecessor. `saved_generation` tells it apart.
- **An earlier file has earlier keys.** `replace` makes no generation, so applying such a file would have made a revoked key valid. `apply` compares the keys with the replicas'.
- **The applied file cannot command the running loops.** It has other shard ids and bindings until the restart, so `trip` failed. The commands now take the running file from 2 members.
- **An upgrade seemed to need no decision.** A C controller with trips must be rebuilt, or the actuator node refuses it, and the replicas refused the rebuilt one. `--keep` named
  only the present layout, so the loops then stalled. It now also covers an earlier release's state of the same controller and period.
- **A higher generation looked like a successor.** With no node answering, two changes to an outdated file overtook the nodes' generation, and a tripped loop came back as a new one.
  A chain of digests would make a node that got only an aborted change refuse every later one. So `apply` needs a node's report, or its file with `--from`.
- **Stable ids did not bind equipment.** When two sites swapped names, the plan was empty, and each actuator node output the other's command. A device node now moves only to new loops.
- **The plan showed only the descriptors,** but the file replaces every setting. It silently undid a rated power that had been edited on the hosts. It now lists the differences from the replicas' files.
  That was not enough, because scripts do not read a plan. The plan now has a hash of the parameters, and `apply` refuses if the replicas have others that no generation has signed.
- **A new id looked like new equipment.** A tripped loop that was removed and added again came back without its trip. The plan now keeps the names of removed loops, and a loop with such a name, or
  on a removed site's actuator node, starts in an operator's trip. Carrying the trip itself would need the state of a loop that no replica holds any more.

## Size and time

Without tests and documents, the commit deletes 2,251 lines and adds 2,981. Taking over stored state went
from 920 lines to 296, and the guard for loop numbers from 293 to about 20. `apply`, with its planner, messages and the signed table, is 1,499 of the added lines.

With no node running, a development build planned and signed a new period for 10,000 loops in 0.11 s and for 100,000 in 1.1 s. It added a loop to each of 200 sites in 0.13 s, and of
2,000 in 1.6 s. Those are single runs on a loaded host.
