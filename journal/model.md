# A formal model of the safety rules

## Problem

The exhaustive search runs the real `Agreement`, and so can afford only one slot and no restart. The fences, and a new epoch from a [later state](later-states.md), rested on
written arguments and sampled schedules.

## Options

| Option | Result |
|---|---|
| Quint | Its exhaustive checkers are separate downloads, which I did not try. Without them it only samples, as the swarm does |
| TLA+ with an explicit liar | Not built. Its messages would multiply the states |
| TLA+ in which the liar completes every quorum, checked with TLC | Chosen |

A signature on a `RESET` is stored as the set of all states that its signer could have signed. A new epoch is then any state in two such sets, and the choice costs no states.

## Results

| Slots | Recovery ballots | Replicas that restart | New epoch | Distinct states | Violations |
|---|---|---|---|---|---|
| 1 | 1 | 1 | Yes | 995,594 | 0 |
| 2 | 0 | 1 | Yes | 1,564,297 | 0 |
| 1 | 2 | 0 | No | 712,532 | 0 |
| 1 | 2 | 0 | Yes | Stopped after 3.8 million, with a growing queue | None so far |

Each takes a few minutes. TLC finds each of the 6 seeded bugs of `scripts/check-model` within 10,000 states. It found no fault in the rules.

My first version let a restarted replica read its old votes from the set of sent messages, so it could not have voted twice even without its fence. It now forgets them.

## Limits

The model is written from the README, and nothing checks that the code follows it. Rule L's computation is the condition "no forged frame", so the model shows that the rule loses no
decided slot, and the swarm that the code computes what it claims. It is not run in CI.
