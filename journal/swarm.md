# Checking the protocol with a swarm

**Problem.** The state machines were written from a specification whose own model omitted execution, readings, the
actuator and asynchronous jobs. None of the code had run.

**Options.** Drive the whole engine (the `simulate` command) or only one loop's state machines. One loop costs about 17 ms
per schedule in a test build, so 100,000 schedules take minutes; it also lets the adversary act between any two messages.
The adversary needs no access to private state: the messages of the correct replicas reveal every vote.

## Bugs found

| Bug | Found by | Fix |
|---|---|---|
| A reused recovery state kept an old status under ballot 0, and replies to `FETCH` carried an undecodable `STATUS(0)` | About 2,300 of the first 5,210 schedules | Clear the bytes too |
| After a restart, a liar let one slot for an old period be decided every 30 to 100 periods. Every deadline was missed and no alarm came | 1 of 300 `restart-byzantine` schedules | The alarm counts from the decided period |
| An actuator that started with its clock an hour ahead applied nothing for an hour after the correction | A scripted test | Its start period is skipped, but not treated as applied |
| Public keys of small order were accepted | A scripted test | Rejected |

## Where the harness was wrong

- **A retransmission counted as a second vote.** A replica voted while its clock was behind, which is a documented unsafe
  combination, and repeated that vote after the correction. The check now judges the first sending.
- **Congestion with a liar never recovered** in 105 of 400 schedules at Δ/5 per message. The first guess was a
  retransmission storm that sustains itself. But 104 of 400 failed with the congestion phase removed: at that service
  time, a recovery ballot with its `FETCH` replies does not fit in Δ, so the network was never within its bound. At Δ/10,
  4 of 400 failed; at Δ/20, none. The scenario with a liar uses Δ/20, the one without keeps Δ/5. For sizing: a node
  needs room for about 20 messages per loop within one Δ if recovery ballots run in every period.
- **The same scenario then failed 4 of 3,000** because clock offsets of almost Δ were added to the queueing delay.
  Congestion now runs without offsets; the limit of 30 misses did not change.

## What random schedules do not find

With 4,000 seeds per scenario, 8 of the first 54 mutations survived, and two more were caught once and survived
20,000 seeds after a small change. A pinned seed for such a rule would break with every change, so each has a
scripted test. The rest are pinned, which costs a search after a change of behaviour but no code.

The swarm's liar never turns correct. It therefore missed a stall that has since been fixed: a false first
`DECIDED` that outlives the lie while another replica is down.

## Exhaustive search

A search over single message deliveries was not tried: with real statuses and relays one replica alone would have thousands of
local states per ballot. The search instead advances all replicas a round at a time and merges states by their votes,
which a general model checker cannot do without a hand-written model of `Slot`.

A wrong guess: the search was expected to catch a prepare quorum of 2 in ballot 0. It does not, because that is safe.
Only one value can get commits from 2 correct replicas, and conflicting commits block rule V instead of misleading it.
The swarm catches that mutation as a missed hop bound.
