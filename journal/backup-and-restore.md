# Backup and restore

## Problem

The manual said to stop all nodes and copy their data directories. That is an outage, and putting the copies back undid every later
trip: a loop resumed with the backup's run command. A restore must leave each loop in an operator's trip, whatever the disks
hold and whatever one liar presents.

## Options

None was measured; they differ in safety.

| Option | Why not |
|---|---|
| Copy the certificates to the replicas, and send `trip` after the start | The loops run under the old command until the trip arrives, or for good if the client is killed |
| Copy them, with a marker that makes a replica trip the state as it loads it | The same certificate is still valid without the marker, so a liar can offer it, or a newer one, at the cold start |
| Accept only certificates of an epoch above the restore's time | Epoch numbers follow clocks, which can be wrong after the loss of all disks |
| Have running replicas sign the converted states | It adds a second way to start an epoch, beside the modelled one |
| Remove all loops, and add them under new ids | A program may select its equipment by loop id |
| **New bindings, and start states in the signed descriptors** | Chosen |

## Decision

A restore is one more generation. A random restore id goes into every loop's binding, which signatures on checkpoints and commands
already cover, so nothing from before is valid. No protocol rule changes: the loops start as at a first start, and only their
initial state differs. Each has a random command version, so restoring one backup twice does not make a recorded `reset` valid again.

The id is part of the table of loop names, because that table already reaches the checkpoint file, the descriptors and the
recordings. The states travel in the configuration file, so that a replica cannot have the descriptor without them. As an
artifact, they could be missing on two replicas, and the first epoch would never get three equal votes.

The states need no signature of a replica once they are in a backup, so a restore works after every replica's key has been replaced.
`backup` verifies the signatures, so a liar cannot forge a state, and takes the newest, so it cannot offer an old one.

A backup is not laid out as a data directory, so that it cannot be copied into place. Nothing can tell four rolled-back disks from four
that were switched off, and the promises list that as past the fault limit.

## Generations and ids that the backup lacks

A restore first took the generation after its base. With the configuration file lost too, that is the backup's generation plus 1, and a
host that had survived with a later one ignored the restored file. The remedy that `apply` then named, `--supersede`, planned from that
host's generation, which has no restore id and no start states: 5 of 5 loops ran without their trips.

| Option | Why not |
|---|---|
| Refuse a restore unless every node answers | A restore is for lost hosts |
| Take the generation from the clock | Clocks can be wrong after the loss of all disks |
| Only refuse that `--supersede` | Three replicas with old disks of a later generation would still run their old commands |
| **Take the next multiple of 100,000, and refuse that `--supersede`** | Chosen. The refusal covers a second restore from the same backup's file |

A file of generation 0 was also its own base, so raising the first site's `loop_count` before a restore moved the other sites' ids, and their
states were dropped. The backup now has its descriptors. States were matched by bound name, which a rename changes once the shard is formed
anew; they are now matched by id.

`--supersede` had the same flaw without a restore: it planned from the highest generation, even one that a single replica had, and so
added a running, tripped loop again under a new id. It now plans from the generation that 3 members of each shard have, if there is one.
