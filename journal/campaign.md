# The full-stack fault campaign

**Problem.** The swarm covers one loop with ideal signatures and unlimited workers. Nothing tested batching, budgets,
scheduling, the fault injection and the checker together, and the checker excuses any miss that has a recorded cause.

**Choice.** Generate scenario files from seeds, so that a failure is an ordinary input of `simulate`. Give each family
an oracle that does not use the checker's causes: no miss at all within the fault limit, and none from 250 periods after
the last fault otherwise. That mattered. Both bugs that the campaign found had `violation_count` 0, because the checker
filed their misses under `actuator_clock` and `late_hop`.

## What was found

| Found by | Bug | Fix |
|---|---|---|
| 1 of 2,200 `devices` seeds | An actuator started with its clock 1,769 us ahead. After the correction it kept the old offset, which left 231 us of each period. The few quorums that were that fast reset the count of consecutive misses, so it missed 75% of its periods for ever | Count the misses since the step, consecutive or not |
| 4 of 4,000 `single-fault` seeds, only after full shards and slow hops were added | A liar's forged certificates or checkpoint batches used its whole burst of 16 verifications in one visit: 400 us, or two delay bounds, in a recovery ballot. Up to 128 misses with one fault | An invalid signature empties the link's bucket, and a visit verifies at most 2 batches per link. Over 10 seeds with 64 loops, the longest latency fell from 1,654 to 1,377 us; a replica that only withholds causes 1,409 us |
| The counting allocator | `aws-lc-rs` allocates for each signature | Call `ED25519_sign` of the same C library |
| Reading the code for the slow-disk test | The alarm was raised when a slow write ended, so a hung disk raised none | Write on a second thread, and wait with a timeout |
| Reading the code for the scheduler test | A worker that inherited `SCHED_FIFO` reported normal priority, and a busy one would have been throttled | Read the policy back; a busy worker leaves it |
| Asserting that a fault took effect | A flipped bit often faded before the next checkpoint, and otherwise recurred when the self-repair replayed its slot | Choose a bit that lasts 16 steps; leave replayed slots intact |

A liar can still send up to 16 *valid* certificates with distinct roots at once, if it has a newer checkpoint than its
peer. No fault kind does that. Limiting it would slow a rejoin, which needs exactly that burst.

## Wrong guesses and costs

- I expected the first 12,000 scenarios, of 1 to 4 loops, to find scheduling bugs. They found none: with so few loops a
  liar has too few requests to answer. 4% of the scenarios now have 16 or 64 loops.
- I expected the cold start to dominate a short simulation. A profile showed Ed25519 in about 40% of the time, page
  allocation in 6% and the event queue in 4%. Ideal signatures would almost halve the cost, but the checker could then
  not verify the recording, so I left the simulator as it was. A scenario takes about 0.2 s.
- Two attempts to recognise a replayed slot by its period failed, because a self-repair can replay the newest slot within
  its own period. The injector now reads the `Restarted` record.
- 180 generated scenarios also ran on real processes, at a load average near 50 on 32 cores. None had a violation.
- As a check of the tests, I disabled signature verification, the free worker for decided steps and the actuator fix, all
  at once. Eleven simulation tests and the campaign's first seeds failed, among them tests specific to each.
- The process tests require some applied setpoint after each fault, so they fail on a machine that stays too slow
  throughout. With all 13 at once on 2 cores and a load average of 60, 1 of 24 repetitions failed that way: agreement
  took up to 100 ms for the whole 2 s run, and every miss was signalled and explained. I left the test as it is.

## A backlog that was kept

`a_replica_catches_up_after_a_pause_a_partition_and_a_clock_step` failed once on a loaded machine. I misread which
assertion had failed, blamed a disk read that could delay the launcher's first fault, and moved that read. The design
review found the real cause, in 14 of 160 pauses under load: a process stopped in the middle of a poll marked its lane as
visited after it resumed, so the next poll saw no gap and read the stale backlog instead of discarding it. The lane now
keeps the time at which the poll began. The test is unchanged.

## Large shards

No case had a shard of over 64 loops, so the family `large-shard` was added. Its first version kept the period of 2 ms, and
7 of its 40 first seeds missed deadlines, up to 12 in a row: one with 129 loops and six with 255. The checker found no
violation, and put the misses under `slow_step` and `late_hop`. In the simulator 255 steps take 380 us, and a recovery ballot
leaves 400 us for steps and signing. So a shard of that size does not mask every fault at 2 ms. The family now has 4 times
the period and the delay bound, and still requires that nothing is missed.

The long campaign still failed 1 of 2,500 such scenarios, with 255 loops in one ballot, and the audit saw a liar cause misses
on one shard of 200 loops at 2 ms. Large shards had [gained nothing](overload.md) either, so the limit is 128 again.

### The longer period hid failures

With the limit at 128 loops, the family is back at 2 ms. It fails on 4 of 2,500 seeds, all with 128 loops: 1758, 1842 and
2145 miss 2,658, 15 and 1,200 deadlines with a recorded cause, and 403 misses 257 periods in a row, most without one.
`3674f1b` gives the same result for 403.

In seed 403, two commands reach one replica each, so the observations differ until the commands expire 256 periods later.
The one worker runs 128 ballots per period and falls behind. Admission then gives each loop one ballot in 8 periods. That
ballot decides the period observed 7 periods earlier, and the next period needs a ballot again, so no deadline is met although
the workers are mostly idle. The checker knows nothing of admission, and reports `unexplained`. The same file misses nothing
with 100 loops, 2 workers, a sensor delay of 300 us or no early votes, presumably because the first miss then does not occur.

I expected longer turns to be the fix. Admission was only one of [three causes](wasted-work.md).

## The long runs after fair queueing, digests and the new timeline

### Problem

Only the first seeds of the campaign and the swarm had run on these designs. Longer runs found the failures below. No limit, workload or seed was changed.

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| Swarm `clock-byzantine-long` 1818 | **A decided slot was lost** | A replica signed a `RESET`, its clock stepped back, and the fence moved with it. It then committed in the old epoch | The fence of a `RESET` is a period, and never moves. A replica that signed far in the future restarts when its clock returns, as before |
| `device-clocks` 2160 | A period was neither applied nor signalled | A new actuator's timeline moved back by 3.38 periods, and rounding skipped the next period. Only a forward move had been handled | One rule for both directions, tested at every start phase |
| `outage` 2178, 3243 | Two steps of 1,083 us missed 4 periods on 3 workers | Quick steps that turn slow together were suspended on one worker. Their batch was overdue, so that worker also repeated them | Further suspended steps are offered to all workers, a suspended step is not repeated, and a second suspended copy is dropped |
| `outage` 3280, 3382 | Misses for up to 164 periods after a load were called an overload that was not injected | All 64 steps of over 5 ms had started under the load, because each is suspended after a slice. The checker allowed for one | **The checker changed:** a load counts until the workers can have finished one step per loop. The limit of 250 periods is unchanged |
| `selective-liar` 2250 | 5 deadlines missed | See below | Partly fixed |

### A flood beside another liar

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
that floods is faulty in all loops of the shard. The generator already gives `budget_flood` only to a single liar, but it still draws 64 variants for one of several. It was left so at
first, and such a seed could fail.

#### Whether the flood can be isolated

Each of these was built as an experiment on b3eb0c8, and run on the same 90 ms:

| Change | Variants | Runs without a miss | Why it was not kept |
|---|---|---|---|
| None | 64 | 46 of 100 | |
| Excess is served before background work | 64 | 57 of 100 | A flood would starve checkpoints and rejoins |
| A link may lead by Δ instead of Δ/4 | 64 | 89 of 100 | A single flooder would take Δ from the correct peers, and a contested period has 2Δ to spare |
| No shares at all | 64 | 98 of 100 | A single flooder could take everything |
| A group of repeated observations or readings costs as much as one row. That is the best that a queue per loop could do | 64 | 88 of 100 | It only moves the limit |
| The same | 256 | 0 of 30 | |
| The same, and no shares | 256 | 2 of 30 | |
| The same, and no shares | 1,024 | 0 of 30 | |

The last rows show the limit itself. A receiver learns which loops a datagram concerns only by reading it, and the sender chooses how many precede its true votes. A socket per loop
would not help, because the flooder's one worker and one interface send both. So a replica is correct in a loop only while its votes there can be read in time. Within that, isolation between loops holds.

The assumption is therefore the one that `fair_queue.rs` enforces: a replica floods when a peer spends over Δ/4 longer on it in a period than on any other. In the simulator, a variant with its readings
costs about 0.4 us, so Δ/4 is 125 of them per peer, or 21 variants in this scenario's 17 loops. The measurements agree:

| Variants | 21 | 27 | 36 | 64 |
|---|---|---|---|---|
| Runs without a miss, of 100 | 100 | 99 | 97 | 46 |

**The generator changed.** One of several liars now sends the most variants that stay within that limit, where it would have drawn more. A single liar is not limited, and no other draw has changed.
`a_liar_just_below_a_flood_delays_no_loop_of_another_liar` runs seed 2250 at the limit.

### Tests

Each fix has a new test: `a_step_back_of_the_clock_lifts_no_fence_of_a_reset`, `the_next_period_gets_a_call_after_any_move_at_any_start`,
`quick_steps_of_one_batch_that_turn_slow_together_move_to_free_workers`, `steps_that_started_under_a_load_explain_misses_until_they_have_finished`, and one in
`fair_queue.rs`. None was changed or removed. A built-in controller runs on its worker and cannot be suspended, so the third fix helps only steps in step processes.

### The last run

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

### Failures that remained after that run

None is one of safety. The last two also fail without the fixes of the workers, the queue and the fence.

| Scenario and seed | Violation | Cause |
|---|---|---|
| `selective-liar` 2250, with other seeds of the simulator | Missed deadlines | The flood beside another liar, described above |
| `timeline`, `timeline-empty`, `timeline-restart-all` and `timeline-restart-all-empty` 10304 | Two calls of the device are 2 periods and 8 us apart | The actuator applies at its tick, corrects its timeline by 108 us backwards, and misses the next period. The swarm's limit of 2 periods leaves no room for a correction |
| `repair-async` 10172 | No recovery in 150 periods | A replica installs the certificate of a slot that it has committed, and so drops its commit and the readings. Of the two signers, one restarts and the other crashes. No second replica vouches for the state, and rule N has no value to carry |
| `restart-byzantine-consistent` 20726 | No recovery in 150 periods | The liar withholds a commit from replica 0. Replica 2 decides that slot while fenced, votes in the next, and restarts again before it answers replica 0. Replica 1 is then 2 slots ahead, and rule N carries only one |

In the last two, the proposals differ for as long as the trace runs, so they need an operator. With the swarm's repair forced, both raised the alarm, and recovered 13 and 24 periods after
the faulty replica's restart. `docs/promises.md` now describes them, but the swarm still counts them as failures. The replica that is ahead cannot follow the other two: if the restart
were a lie and the silent replica only slow, one faulty replica would cost a decided slot.
Both need a change of rule N: it would have to accept a peer's later state if the replica can compute that state from frames that it has received. [later-states](later-states.md) does that, and also fixes the actuator.

## The runs after the new data path

| Commit | Check | Size | Failures |
|---|---|---|---|
| Before cb07356 | Campaign, from seeds 40,000 and 41,000 | 1,752 scenarios | 1: [a decision that circulated](failing-steps.md), now fixed |
| cb07356 | Campaign of all families, from seed 50,000 | 840 scenarios | 0 |
| cb07356 | Swarm, from seed 50,000 | 28,270 schedules | 0 |
| fab9cc6 | Campaign of 13 families, from seed 60,000 | 1,950 scenarios | 0 |
| fab9cc6 | Swarm, from seed 60,000 | 28,270 schedules | 1 |

The last is `clock-async` 60033, which also fails on 64de24e: "no correct replica accused". A replica restarts, its clock steps back by 14 periods while it is fenced, and it observes a second value
in a slot that is still open. That scenario has no timeline, and the swarm already allowed the second vote. The evidence against the replica is therefore true. **The check changed:** it also allows evidence
against a replica that has really observed twice in one slot of that loop.

A run of all 253 mutations found 5 that survived, 1 that no longer compiled and 1 that made its test loop for ever. All 7 are caught again, as are those with pinned schedules.

## The measured costs

The campaign and most tests ran on the optimistic costs, at which a recovery ballot takes a quarter of its real time. With the measured ones and nothing else changed:

| Checks | Result |
|---|---|
| The checker's 175 tests | 2 fail. One overloads 256 loops so far that the verdict is "inconclusive" instead of a violation, and one gets an unverified check |
| The 7 files of simulation tests that named the optimistic costs | 7 tests fail |
| `large-shard` and `largest-shard`, 3 seeds each | 1 fails in each. 128 loops miss 172 of 46,848 deadlines, at most 2 in a row, in ballots beside a restarting replica |

Spreading a large shard's checkpoints over their interval then fixed that seed of `large-shard`. Of 14 others, among them the 6 pinned ones, 3 still miss 2.8 to 6.7% of their deadlines, all with 128 loops.
That is a known issue, because a node accepts a shard of that size.

Those 9 tests, the 2 families and the pinned seeds keep the optimistic costs, since a smaller load or a longer period would be another test. Everything else now has the measured costs.

## Replacements and switches

Each mutation was compiled behind an environment variable, and run on the first 20 seeds of one family:

| Mutation | Family | Failing seeds | How |
|---|---|---|---|
| `replaced-link-kept` | `replacements` | 20 | A panic |
| `incoming-runs-before-admission` | `replacements` | 19 | `vote_before_rejoin` |
| `set-restarts-controller` | `switches` | 17 | A miss |
| `switch-ignored-without-artifact` | `switches` | 4 | `agreement` |

The first version of the checker had no check for the second: it took an incoming member's first block for its admission, since a node's entry follows its blocks. The next entry must now confirm that.

The longer runs, all with the measured costs:

| Families | Scenarios | Failures |
|---|---|---|
| `replacements`, `switches` | 440 each | 0 |
| `all-changes` | 810 | 3 |
| 9 earlier ones, from seed 100 | 540 | 2 |

None is a wrong setpoint, or a lost command or trip.

| Seed | Finding | Result |
|---|---|---|
| `all-changes` 2163 | The checker gave a removed loop a deadline after its removal. The actuator node's timeline was 1.3 ms ahead, and the loop's end was computed on true ticks | Fixed |
| `all-changes` 3120 | An actuator node is killed in an injected stall, and so never signals those periods. The checker allows for that on real machines only | [Fixed](changes-in-the-checker.md#a-stop-during-an-injected-stall) in the simulator |
| `all-changes` 1115, `selective-liar` 106, `moving-fault` 151 | One worker with 2 to 4 shards and no receive offload misses 1, 2 and 660 deadlines in recovery ballots. The first passes with 2 workers | Open |
