# Early votes: the actuator as a learner

## Problem

From the tick, a setpoint takes 4 hops: frame, `PREPARE`, `COMMIT`, vote. The third only tells a replica what the
actuator could count for itself. With eager execution the result often exists when the `COMMIT` is sent.

## Design

With `early_votes = true`, a replica signs `(loop, epoch, period, slot, setpoints)` after its ballot 0 `COMMIT`. The
actuator applies on 2 final votes as before, or on votes of 3 replicas whose early ones name one slot. It is then in the
position of a replica that decided on 3 `COMMIT`s and crashed, which the protocol already tolerates.

| Choice | Reason |
|---|---|
| Ballot 0 only | The statement needs no ballot, and a recovery ballot is too rare to move a median |
| The slot is signed | Setpoints at a limit are equal for many states and inputs. Commits in two slots bind neither |
| Final and early votes combine | A replica that decides before it flushes sends no early vote. Without this, one such replica and one fault would leave no early quorum |
| The final vote is always sent | An early vote can be lost or skipped at no cost, and no deadline bound has to change |
| Own datagram kind and statement type | An actuator that knows only final votes drops the kind, and cannot mistake the statement |
| Own root budget at both ends: 4 per period, bursts of 2 | A shared budget would let early roots delay or displace a final one. A liar can now cost the actuator 18 verifications per shard and period instead of 12 |
| The batch waits for quick steps, for at most Δ/2 | One root per shard. The `COMMIT`s and the final votes of the same visit go first |
| The actuator skips early votes that final ones follow in the same read | A late actuator then verifies no more than without the switch |
| A late early vote is not recorded as a late hop | No deadline depends on it, so it must not excuse a miss |
| The switch is not in the fingerprint | Nodes that differ in it are safe together, so it can be changed one node at a time |

Signing is not preempted: input that arrives meanwhile waits for up to one signature.

An applied value can now stay undecided, if a new epoch replaces its slot. No record shows that value's input, so the
checker counts it as unverified. Recording every early vote's input would allow re-execution, at the cost of a second
record per replica and period.

## Verification

- The swarm turns the switch on in half of its schedules. Early votes draw from their own generator, so the replicas
  run as they did under each pinned seed. The liar seconds undecided values, as early and as final votes.
- The exhaustive search gives a real actuator the early votes of every state. They stay in the state, so each later
  decision is compared with them.

364,700 schedules (`swarm`, seeds 0 to 6,999 of each scenario, over three versions of the other rules) gave no violation.
Nor did `explore --ballot-count 2`, in which the actuator can apply in 7,562 of 76,235 states.

| Mutation | Caught by |
|---|---|
| 2 early votes suffice | The swarm (a value is applied and another decided) and the search |
| Early vote for the observation, before the `COMMIT` | The same |
| Early vote while not voting | The swarm, as a signature before the rejoin. A fenced slot has no ballot 0 `COMMIT`, so no wrong value was shown |
| Slot not compared; result taken while execution lags | Scripted tests only. The swarm's setpoints hash the whole history, so those of two slots never match; the search has one slot |

## What limits the gain

In the simulator with 50 loops per shard and default links, only a quarter of the applications needed early votes. A
trace showed why: the shard's steps end after its `COMMIT`s, at about the time of the decision. Some replicas then vote
early and others do not, and the actuator verifies 4 roots where 2 would have done. With 100 us more per link every
application was early. So the gain needs a hop that is longer than the rest of the steps plus one verification.

Tried and dropped: reading the least recently read link first instead of the next in turn, so that a replica's first
vote precedes another's second. It raised the early share in that case from 24% to 30% and left the median where it was.

## Measurement and choice

200 loops with a liar on real processes, p50 in us:

| Commit | Off | On |
|---|---|---|
| `c34b1e5`, busy host | 575, 561, 524 | 570, 566, 560 |
| `c34b1e5`, busy host, one loop | 230, 215, 215 | 258, 237, 221 |
| `74adc4b` | 529, 430, 473 | 465, 481, 442 |

The expected gain of 60 us does not appear. On loopback the round that it removes costs no more than the second
signature and the third verification that it adds. It stays off by default, and is worth turning on where a hop takes
100 us or more: the simulator then gives 545 instead of 661 us.
