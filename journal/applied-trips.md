# An actuator node runs no state that lacks a trip which it has applied

## The problem

Independent tests of cd37a280 ended a confirmed trip on real nodes in four ways: [three old disks](bugs/k72-three-old-disks.md), [four empty ones](bugs/k12-all-disks-lost.md),
[a second history](bugs/k8-two-histories.md), and a certificate from a timeline that had been ahead. The replicas cannot prevent the first three: the fourth replica looks like a liar with an old certificate.
But each time, the actuator node had applied the trip, and had kept its process or its disk.

## Options

| Option | Result |
|---|---|
| The node holds the trip until it sees a reset | It cannot tell a reset from a state that never had the trip |
| Votes have the count of trips, and a lower one is refused | The first plan. Two histories with one trip each have equal counts, so the abandoned one, which has had its reset, passes. So does one with more trips |
| Votes have the period of the last trip | A history from a timeline that was ahead has the later one |
| Votes have an id of the last trip, which must be equal | A node that was down during a trip and its reset would block a healthy site |
| The count, and 16-bit tags of the last two trips | Chosen |

A tripped quorum always applies, and replaces what the node has kept unless it is the preceding trip. So `trip` and `reset`, or `restore`, recover from any case without a new command.

If two or more trips follow the kept one, the tags prove nothing. The node then accepts the state if the kept trip had its reset, and refuses it otherwise.
That blocks a healthy site only if its actuator node stopped during a trip and missed two more.

The tags are in the unused high bits of two periods in the state, so no stored state changes. They are a hash of the trip's period. A liar cannot choose them, because
a vote needs a correct signer. Two histories with equal counts collide once in 65,535 times.

Unlike [the former file](trip-rule.md) `stopped_loops`, an old copy of `periods` permits nothing that an empty one would not.

## What no rule can do

If the actuator node restarts with an old or unwritten file too, the reachable disks equal those of a power loss before the trip.

## Costs

A vote of the inverter grows from 37 to 45 bytes, which is still one block of SHA-256. A batch of 128 then took 6 datagrams instead of 5, and
`a_loop_that_keeps_repairing_its_state_costs_the_other_loops_nothing` failed by up to 14 us. Datagrams are now filled by the real size of their Merkle path, which saves the sixth,
but the test still failed by 18 us: the postponed second batch of the first voter waited for the verifications of two other replicas. It now goes first once its sender has been in a quorum.

The file is written when a worker requests it, and no longer only every 20 ms,
because `trip` can be confirmed sooner than that.

## Found by a later test

- `restore` dropped the tags, so a node that missed its trip and the reset refused the restored state. It now keeps the backup's last tag.
- Of two actuator nodes, the one that was down during a trip ran the old state. A starting node now asks its partner.
  The first version took any higher count, so the history of a node that had missed a `restore` stopped a healthy pair. The tags must now prove that it continues the node's own. A node that was only cut off, or whose partner
  is down at its start, still runs it. An exchange while both run would end that only after some periods of power, and would let one node's outdated history stop a healthy pair.
- The restore's tag is random. With a constant one, a node that has applied a second restore of one backup would accept the first one's state after its reset.
- A state from within an earlier trip [replaced the later trip](bugs/reboots-4-earlier-trip.md) that the node had kept. The node now keeps its history if the tags prove that it continues the quorum's.

## Any earlier trip

The tags prove a return only to the directly preceding trip. A still earlier one looks like a new trip on empty disks, or like the `restore` of an old backup.

| Option | Result |
|---|---|
| Keep every higher count | Blocks both recoveries |
| More tags in the node's file | The first plan. The list has no bound, and a trip that the node has never seen still looks new |
| The time at which the node first saw each history | An old disk is seen late, so it looks newest |
| After a trip that does not continue the kept one, accept only a `reset` that the node sees | Chosen. It takes one bit |

Old disks always start a new epoch, and a command names its epoch. So a trip that ends within an epoch has had a `reset` after all that the node knows.
The epoch is saved. At first it was not, and [a node that was down for just that `reset` refused the loop](bugs/missed-required-reset.md).

A `restore` is ordered by the signed generation. `periods` 6 has the last one and its restore id, and a start under a later restore replaces the kept trips by [a bound](#bounds).
Clearing the kept trips would not do, because votes do not name the restore.

## A controller's own trip

The inverter does not trip on the unknown state if it has never had a command, so four empty disks and a new actuator process forgot its trip.

| Option | Result |
|---|---|
| Save the held trip values, and report them | An outdated weak trip would rule out a later strong one |
| Save one bit, and hold the operator's trip setpoints | Every ordinary power loss in a grid trip would give mode 3, after which SunSpec needs `arm` |
| A tag for the first command | It changes the state, so earlier recordings no longer replay |
| Votes say whether the loop has had a command, and whether before this epoch | Chosen. It is derived from the state, and takes the tag that a count of 0 leaves unused |

A new process whose file shows a command refuses a state without any. If the command comes before that node, the state's commands are all of this epoch. Eight commands after an ordinary
power loss look the same, so the node then refuses only if the controller has answered the unknown state without a trip. No write depends on the trip itself, so one in the last millisecond counts too.
The first version also took the evidence from the unknown-state votes and from the partner, and so refused a real first start whose command came before the feedback.

A refusing new process holds the trip setpoints, because the unknown-state ones are weaker. A controller that reads them trips, and the node applies that: the equipment's cooling stays under control.

## Pairs

The nodes now exchange their histories after each change, and while one refuses a state. The seeded test refuted the first rule, which took every partner that awaited a `reset`:
an outdated node then stopped its healthy partner. A partner counts only if the tags prove that it continues the own history, or if it is tripped and either
is less than two trips behind or has seen the trips go back. Each report counts once, and only under the same restore.
The first version sent the histories in the request too. Only responses are signed, so anyone could have ended a kept trip. A request now only prompts its recipient to ask.

A node that cannot reach its partner still applies the old state. Waiting for the partner would end the promise that either node can fail.

## Bounds

A later test found four false refusals. In three, a node took a trip that it had never applied for one that it had: the restore's, or its partner's. An applied trip rules out every state beyond the tags, and is passed on to the partner.
Such a history is now *provisional*. It rules out the states that provably lack the trip, the first quorum replaces it, and a partner with trips of its own ignores it.

The restore's trip came from the start state, which the next `apply` drops.

| Option | Result |
|---|---|
| Keep the start states, or the trip of each, in the configuration | A new version of the descriptors, with 8 bytes or more per loop for good |
| Clear the history if there is no start state | Admits empty disks, and forgets a trip that the node has applied under its former configuration |
| Derive the tag from the restore id, and assume a count of 1 | Chosen. One rule for every later generation |
| Let a refusing node take the history of a partner that is two trips further | That partner may have kept an abandoned history, and would end an open trip |

The bound of a restore stays tripped if the node has stopped during a trip. Otherwise it admits any state with 3 trips or more, so the node can follow replicas that still run the former configuration until they restart.
Likewise, a node with an empty disk follows old disks from an abandoned history that has two trips more than its partner's open one, unless the partner awaits a `reset` that it must see.
The reports do not tell these from a healthy loop. Neither node has applied the trip in question.
