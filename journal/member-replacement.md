# Member replacement in a running shard

## Problem

A shard changed a member only with a restart. This mechanism was proposed for a running shard, and modelled before any code:
3 of the 4 former members durably disconnect the outgoing one, and the incoming one rejoins under the same replica index, as after a lost disk.
`crates/verification/model/Replacement.tla` is the model. The first sections are from before the code, and [the last ones](#the-implementation) say where it differs.

## What the proposal lacked

The proposal keeps agreement beside a liar while no disk loses a descriptor. TLC refutes it in three ways.
In these traces, 0 lies, 1 and 2 remain, and 4 replaces 3.

1. **One liar loses a confirmed command, without any crash.** 0, 2 and 3 confirm it while 1 lags. 4 starts with an empty disk, and 0, 1 and 4 sign a `RESET` without it.
   A lost disk beside a liar is past the fault limit, so a planned change must not be one. More acknowledgements do not help. R2 to R5 do.
2. **One liar and one old or empty disk decide two values.** 0, 1 and 2 acknowledge, and 3 misses the change. 1 restarts with its earlier descriptor.
   {0, 1, 3} and {0, 2, 4} are then both quorums. So far only two liars could cause a wrong setpoint. R3 therefore waits for all 4 members.
3. **An actuator node with an old key adds up the liars of two generations.** Here 3 lies instead of 0, and so does 5, which later replaces 2. The actuator node applies the early votes of 0, 2 and 3,
   while 1, 4 and 5 vote for another value. My first R6 had this fault too. It now ties an early vote to its generation.

## Rules for the implementation

| Rule | |
|---|---|
| **R1** Disconnect | A member that stores the descriptor sends nothing more to the outgoing one, and counts none of its messages, including stored and queued ones. The outgoing one stops the shard, also after a restart. Remaining members of different generations may still exchange votes |
| **R2** Acknowledge | A member signs the shard, the generation and its newest certificate of each loop. It does so after it has synced the descriptor and applied R1, and reads the certificates after its last report of the former generation. They include everything that it has reported as saved |
| **R3** Join | The incoming member waits for the acknowledgements of **all 4** former members. It then verifies their certificates, syncs the newest of each loop, and only then sets its fence and starts. Until then it sends no vote, `REPORT`, signature or clock answer. Without a stored record of its join, it does all of that again |
| **R4** Sign | The statement of a `RESET` names the generation, and its 3 signatures have the same one |
| **R5** Confirm | A report that a command is saved names the generation in which it is sent, and a client counts 3 members of one generation. The incoming member sends none until it votes |
| **R6** Apply | An actuator node counts the keys of one generation, so one voter per index. When it changes a key, it discards that key's stored votes. An early vote names the generation in which its signer committed, and counts only in that one. A final vote counts in any, so the node may learn the key at any time |
| **R7** End | The next descriptor is signed only once the acknowledgements exist, the incoming member has the artifacts, and 3 members have saved a certificate of the new generation. A correct incoming member must have joined; the other 3 alone do not suffice |

The operator may declare one former member lost, which stands for its acknowledgement. The other 3 are always required. The declaration is an assumption that
this member never runs the former generation again. If it is false, the results for 3 acknowledgements apply. A liar can delay a replacement by withholding its acknowledgement, so the command must name whom it waits for.

These limits remain:

- A replica that runs an earlier descriptor than it has acknowledged uses up the margin of R3. Two of them beside a liar decide two values, and so does one after a false declaration.
  A backup must therefore never restore a node's descriptor, and the node's configuration file should get the new generation too.
- A lying outgoing member counts as the liar of each replica and actuator node that still has its key.
- The incoming member claims a restart, so beside a liar a new epoch during the change can lose uncertified steps, as `Protocol.tla` shows.

## Options

| Option | Result |
|---|---|
| An activation period alone | Two values in one slot |
| 2 acknowledgements | Two values |
| 3 acknowledgements | Safe beside a liar, or beside one earlier descriptor, but not both |
| 4 acknowledgements | Chosen. A replacement while a remaining member is down would stall the loops anyway |
| Every starting replica asks all 3 peers for their generation | Not modelled. A restart beside a dead peer would never resume |
| The incoming member signs no `RESET` until it votes, instead of R2's certificates | Not modelled. A crash during the change would stall the loops until that replica returns |

## Results of the first model

TLC visited every state of these instances, and found no violation. Node 0 remains, 3 leaves and 4 enters. Then 5 replaces 2, unless the row says otherwise.
"Values" checks `Agreement`, `NoSecondVote` and `OneAppliedValue`, and "Command" checks `NoLostCommand`. Each takes 5 to 96 s on 4 shared cores.

| Check | Replacements | Liars | Acknowledgements | Restarts, and what they can lose | Slots | Distinct states |
|---|---|---|---|---|---|---|
| Values | 1 | 0 | 4 | 1, the descriptor | 2 | 47,012 |
| Values | 1 | 3 or 4 | 4 | 1, the descriptor | 2 | 1,213,034 |
| Values | 1 | 0 | 3 | 2, the checkpoints | 2 | 126,681 |
| Values | 1 | 0 | 3 | None | 3 | 77,702 |
| Values | 1 | 3, 4 or both | 3 | None | 2 | 158,937 |
| Values, without `NoSecondVote`: index 3 acts as the liar | 1 | None | 3 | 1, the descriptor | 2 | 843,717 |
| Values | 2, 5 replaces 4 | 0, or all of 3, 4 and 5 | 3 | None | 2 | 420,092 |
| Values | 2 | 0 | 4 | None | 3 | 229,948 |
| Values | 2 | 3 and 5 | 4 | None | 2 | 155,289 |
| Command | 1 | 0 | 3 | 1, nothing | 2 | 522,800 |
| Command | 1 | 3, 4 or both | 3 | None | 1 | 31,739 |
| Command | 1 | None | 4 | 1, the descriptor and the command | 1 | 300,250 |
| Command | 2 | 0 | 3 | None | 1 | 54,491 |

Two replacements beside a restart were not checked. A command with 2 slots beside a lying 3 or 4 did not finish in 60 s.

TLC finds a counterexample for each of these, within 200,000 states:

| Variant | Violates |
|---|---|
| An activation period alone; 2 acknowledgements | `Agreement` |
| The disconnection is not durable; the outgoing member still receives | `Agreement` |
| The fence is set before the acknowledgements | `Agreement` |
| The next replacement starts early | `Agreement`, `NoLostCommand` |
| The incoming member starts with an empty disk; it confirms while fenced | `NoLostCommand` |
| A client, or a `RESET`, combines two generations | `NoLostCommand` |
| An actuator node counts both keys of one index, and both lie; it counts early votes of any generation | `OneAppliedValue` |
| A liar beside 1 earlier descriptor with 3 acknowledgements, or beside 2 with 4 | `Agreement` |

My first runs of two replacements had 2 slots, in which the second incoming member can never pass its fence. The script now requires that it votes, and that it confirms a command.
A variable for each node's last decided slot made 34,812 states of what are now 9,218.

## What the model abstracts

- **A slot has one round of votes.** `NoSecondVote` shows that an index without a liar never votes twice in a slot, which is what `Protocol.tla` needs of a restart. That the two models compose is an argument, not a checked result.
- **There is no clock.** A slot stands for its period, and a fence covers the slot after the last one with a vote. The incoming member needs a verified timeline for that, like any replica with an empty disk.
- **A `RESET` is one action, and its epoch does not run.** As in `Protocol.tla`, a signer remembers it across a restart. The code does not. The trace behind R5's last sentence
  may therefore also apply to an ordinary restart beside a liar, if a fenced replica reports a fetched certificate as saved. I have not tested that.
- **A certificate is a decided slot.** It has no signatures, so the model does not say when former keys can be dropped. R7's condition is weaker in the model: the acknowledgements and the join.
- **The actuator node has no variables.** The invariant takes every generation that it can have, with final and early votes.
- **An old or empty disk loses the command, the descriptor or both.** The incoming member keeps the record of its join. `NoLostCommand` is checked beside a liar or a lost disk, not both, as promised.
- Artifacts, several loops, two descriptors of one generation, the declaration of a lost member and liveness are left out.

## The implementation

[The engine's README](../crates/engine/README.md#replacing-a-member) has the rules as they are now.

| Question | Options | Choice |
|---|---|---|
| Who checks the acknowledgements | (a) The incoming member, within one generation. (b) `apply`, which then signs a second one | (b). With (a) a node needs a record of its join, a shard that waits inside a running generation, and the outgoing member's answer again after a lost disk. With (b) every start follows from the descriptor alone, and the signed file is the whole progress of a killed `apply` |
| The key and address of a deleted replica | In the descriptor, or in the file | In the file: `apply` puts the table back with a `state`. No other code needed a change, and the declaration of a loss is kept there too |
| How a running shard gets another peer | A new runtime, which rejoins, or a new `Lane` over the same state | A new `Lane`. A rejoin of each remaining member would be a second fault |
| The fingerprint | Covers the members, or the first ones | The first ones, so that the remaining members stay connected while they differ in their generation |
| A new host | Waits inside its start, or runs as a spare | A spare. A shard is then without its fourth member only while `apply` runs, and not while a host is installed |
| A liar among the 3 remaining members | Go on, or wait | Wait, and name it. The loops would stall from the start of the replacement |
| `replace` | Delete it, or keep it | Kept for device nodes, and for a shard that has lost 2 hosts, where no replacement can start. For a replica it is a lost disk, as before |

### Rules that changed

Each change is in the model.

| Rule | Change | Why |
|---|---|---|
| R1 | A replica keeps the stored messages of the outgoing member, for its index | No purge of every tally and queue is needed, because the incoming member's fence covers their slots. R7 must then wait until each member that stays has saved a certificate; TLC finds two values without that |
| R2 | An acknowledgement is a signed management response. The outgoing member shows no certificate | It has dropped the shard. A confirmed command is on 2 of the 3 others |
| R3 | A certificate must come from 2 members, and be as new as the first answer of each | Not from the model, which has no signatures. The incoming member vouches for what is on its disk, so one liar could otherwise pass on a certificate that two successive liars have signed |
| R4 | A `RESET` names no generation. A replica takes none from a peer that needs the outgoing key | The statement, the checkpoint file and the recordings stay as they are |
| R5 | The incoming member also needs a certificate from after its join on its disk | Voting alone was my first version. It could vote in a new epoch without a command, and still report the handed certificate that has it |
| R6 | The generation is in the authenticated header of an early vote, and is that of its sending | An actuator node counts a vote only from its signer's link |
| R7 | The outgoing member of the next replacement need not have joined | An incoming host that dies must be replaceable |

TLC found one violation in my changed model: a member that was admitted, never started and was replaced could still be handed a later `RESET`. That was the model's fault, since `apply` hands the certificates over before it admits.

TLC visited every state of the instances in `scripts/check-model` again, and found each seeded bug. That has two more instances: a command while 5 replaces 4 (102,152 states), and
a next replacement while a member holds the votes of a lying former one, which violates `Agreement`. The retained votes double the largest instance, to 2,902,093 states.
The three generations are one in the model, whose `Join` is the admission.

### Measurements

`scripts/measure-changes`, a release build on a quiet host with 32 cores, 20 loops at 2 ms, 2 busy workers per node. Single runs. About half of the replacements without a liar are of a killed replica, with `--lost`.
The loops that the changes add are counted from their first setpoints.

| Changes | Of those, replacements | Missed loop periods | `apply` of a replacement: median, maximum |
|---|---|---|---|
| 50 | 10 | 0 of 154,339 | 0.70 s, 0.79 s |
| 50, another seed | 10 | 0 of 166,360 | 0.71 s, 0.80 s |
| 300 | 6 | 0 of 229,853 | 0.68 s, 0.78 s |
| 50, beside a liar | 9 refused with the liar's name, and 1 of the liar | 0 of 122,391 | 0.71 s |

With `--interrupt`, each of 24 changes, 12 of them replacements, was killed at a random time, in half of the cases together with a node. Repeating `apply` finished each, and the command and the trip stayed.
A replacement ends within 0.8 s there and is killed within 2 s, so many of those kills came too late; a development build, which is slower, finished 5 such replacements before 4 shared cores overloaded it.

That run showed that the incoming member copied the audit log once per shard, in 60 requests to each peer. It now copies once per set of peers, and a short log in one window.

### Limits

- The history is copied with the present columns and rate, and the audit log for 90 days. A restart of the incoming member repeats the copy.
- A node does not rewrite its host's configuration file. Once 2 of the members in that file are gone, a node that loses its disk needs `apply` to learn the others.
- A replica that starts to lie between the check and the incoming member's first vote stalls the loops.
