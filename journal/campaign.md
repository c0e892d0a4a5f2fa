# The long runs after fair queueing, digests and the new timeline

## Problem

Only the first seeds of the campaign and the swarm had run on these designs. Longer runs found the failures below. No limit, workload or seed was changed.

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| Swarm `clock-byzantine-long` 1818 | **A decided slot was lost** | A replica signed a `RESET`, its clock stepped back, and the fence moved with it. It then committed in the old epoch | The fence of a `RESET` is a period, and never moves. A replica that signed far in the future restarts when its clock returns, as before |
| `device-clocks` 2160 | A period was neither applied nor signalled | A new actuator's timeline moved back by 3.38 periods, and rounding skipped the next period. Only a forward move had been handled | One rule for both directions, tested at every start phase |
| `outage` 2178, 3243 | Two steps of 1,083 us missed 4 periods on 3 workers | Quick steps that turn slow together were suspended on one worker. Their batch was overdue, so that worker also repeated them | Further suspended steps are offered to all workers, a suspended step is not repeated, and a second suspended copy is dropped |
| `outage` 3280, 3382 | Misses for up to 164 periods after a load were called an overload that was not injected | All 64 steps of over 5 ms had started under the load, because each is suspended after a slice. The checker allowed for one | **The checker changed:** a load counts until the workers can have finished one step per loop. The limit of 250 periods is unchanged |
| `selective-liar` 2250 | 5 deadlines missed | See below | Partly fixed |

## A flood beside another liar

In `selective-liar` 2250, replica 3 sends 64 variants in its 17 loops, and replica 0 lies in 17 others. All 64 loops run ballots, and datagrams arrive one by one.
In the loops of replica 0, the relays of replica 3 are needed. They waited behind its flood until after the timeout of rule V, so the vectors differed.

A link that had once exceeded its share stayed over it for the whole period, because its service in idle time was charged too. That time now counts only towards
discarding. The campaign's seed passes with that, but by chance. Its first 90 ms, with other seeds of the simulator:

| Replica 3 sends | Runs without a miss |
|---|---|
| 64 variants, before the change | 21 of 100 |
| 64 variants, after it | 39 of 100 |
| 3 variants, after it | 20 of 20 |

A link is first in, first out, so a large enough flood delays its sender's true votes in any design that shares a link among loops. `docs/promises.md` now says that a replica
that floods is faulty in all loops of the shard. The generator already gives `budget_flood` only to a single liar, but it still draws 64 variants for one of several. It was left so, and
such a seed can fail.

## Tests

Each fix has a new test: `a_step_back_of_the_clock_lifts_no_fence_of_a_reset`, `the_next_period_gets_a_call_after_any_move_at_any_start`,
`quick_steps_of_one_batch_that_turn_slow_together_move_to_free_workers`, `steps_that_started_under_a_load_explain_misses_until_they_have_finished`, and one in
`fair_queue.rs`. None was changed or removed. A built-in controller runs on its worker and cannot be suspended, so the third fix helps only steps in step processes.

## The last run

It used 4161ee5, in the dev profile, so with overflow checks. Its seeds had not run before.

| Check | Size | Failures |
|---|---|---|
| Campaign, from seed 10,000 | 2,820 scenarios: 150 of each of 18 families, and 60 each of `large-shard` and `largest-shard` | 0 |
| Swarm, from seed 10,000 | 36,090 schedules of all scenarios, 5.4 million periods | 5, from 2 seeds |
| Swarm, from seed 20,000 | 16,800 schedules of `clock-byz*`, `repair*`, `pretender*` and `restart-byz*` | 1 |
| `explore --ballot-count 1 --input-count 4` | 7,334 states | 0 |
| `explore --ballot-count 2`, on 3b5d93a | 76,235 states, in about an hour of processor time | 0 |

The runs before it, on earlier commits, had about 11,000 scenarios and 126,000 schedules, and the failures of the first table. The longest recovery that passed took 248 of the 250
periods, in `clock-byzantine`.

## Failures that remain

None is one of safety. The last two also fail without the fixes of the workers, the queue and the fence.

| Scenario and seed | Violation | Cause |
|---|---|---|
| `selective-liar` 2250, with other seeds of the simulator | Missed deadlines | The flood beside another liar, described above |
| `timeline`, `timeline-empty`, `timeline-restart-all` and `timeline-restart-all-empty` 10304 | Two calls of the device are 2 periods and 8 us apart | The actuator applies at its tick, corrects its timeline by 108 us backwards, and misses the next period. The swarm's limit of 2 periods leaves no room for a correction |
| `repair-async` 10172 | No recovery in 150 periods | A replica installs the certificate of a slot that it has committed, and so drops its commit and the readings. Of the two signers, one restarts and the other crashes. No second replica vouches for the state, and rule N has no value to carry |
| `restart-byzantine-consistent` 20726 | No recovery in 150 periods | The liar withholds a commit from replica 0. Replica 2 decides that slot while fenced, votes in the next, and restarts again before it answers replica 0. Replica 1 is then 2 slots ahead, and rule N carries only one |

In the last two, the proposals differ for as long as the trace runs, so they probably need an operator. The last has consistent sources and no lost datagram, so `docs/promises.md` does not excuse it.
Both need a change of rule N: it would have to accept a peer's later state if the replica can compute that state from frames that it has received. That was not tried.
