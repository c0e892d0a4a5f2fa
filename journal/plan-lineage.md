# What a change is planned from

## Problem

`apply` ordered plans by their generation alone. Independent tests of cd37a280 showed four losses from that: a higher generation of another
workstation replaced a revocation, a deferred generation that never ran removed commands, a second restore got a number that the nodes had passed, and
a removed actuator node came back without a trip.

## Ancestors

| Option | Result |
|---|---|
| The parent's digest only | Not built: a node that has missed 2 generations could not be told from a rival |
| A list inside `Plan` | Not built: nodes of 0.5.0 drop unknown fields, compute another digest, and refuse the activation |
| Nodes refuse a file that does not list their plan | Not built: one that was down with an abandoned plan could never catch up |
| A list beside the plan in the signed header, which `apply` reads | Chosen. It has 128 generations, and an older plan counts as an ancestor, as before |

An unlisted plan on one replica is no rival if 2 others have passed it. Otherwise a faulty replica could demand `--supersede` for every change.
A restore empties the list, because it replaces generations that it cannot know.

## A deferred generation

The first idea was to plan from the running generation only if all replicas answer. One stopped or lying replica would then decide whether commands
are lost. 3 members of each shard suffice: at least 2 of them are correct and no node returns to an earlier generation, so the deferred one has never had a quorum.
If one site has restarted and another has not, the plan still starts from the stored generation, and lists what that will do.

Planning from the running generation forgot a deferred `--rename`, so that a later `--allow-removal` would have removed the renamed loop with its trip. The renames are
therefore carried over by loop id.

## A wrong guess

Preferring running replicas for a new shard first reordered its members. Two rival plans then had one shard id with different members, which `--supersede` took
for a replacement, and it planned from the minority's plan and lost a trip. An existing test showed it. Only a shard that has had a replacement now counts, and the order stays.
