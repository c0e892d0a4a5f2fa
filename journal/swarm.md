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

At first the swarm's liar never turned correct. It therefore missed a stall: a false first `DECIDED` that outlives the
lie while another replica is down. The `repair*` scenarios now cover it, and showed that the first fix was incomplete.

## Exhaustive search

A search over single message deliveries was not tried: with real statuses and relays one replica alone would have thousands of
local states per ballot. The search instead advances all replicas a round at a time and merges states by their votes,
which a general model checker cannot do without a hand-written model of `Slot`.

A wrong guess: the search was expected to catch a prepare quorum of 2 in ballot 0. It does not, because that is safe.
Only one value can get commits from 2 correct replicas, and conflicting commits block rule V instead of misleading it.
The swarm catches that mutation as a missed hop bound.

## Second check, after the changes for speed

The changes: recovery stops in a settled slot, votes defer `FETCH`, rule V is retried, a proven liar is ignored, and the
first round sends digests. The swarm still ran with readings only, and its schedules are shorter than the 256 periods
after which digests begin, so old processes are now aged by 256 ticks first. No limit changed. Two checks were added: one
observation per replica and slot in whichever form, and no correct suspect.

| Bug | Found by | Fix |
|---|---|---|
| Frames were looked up by digest alone. A liar paired period `k` with the digest of an equal frame of `k - 1`. A correct replica adopted that, and its digests and its readings were then two different observations, which the quorum argument forbids | Reading; with that forgery added, 32 of 10,820 schedules failed | Match the period too |
| A replica that lagged by a slot never observed in time, so it never dissented and got no push. Lacking a frame, it fetched each slot, decided too late for the next period, and never signed again | 4 of 3,000 `restart-rolling` and `clock` schedules | In a contested slot, push to a peer without an observation once ballot 0 is over |
| A repaired liar's false `DECIDED` hid its true one. Conflicting `DECIDED`s contest the slot, but the peers had it settled and sent no status. With one replica down the loop stalled | 6 of 1,500 `repair-async` schedules | A later `DECIDED` counts if it equals another replica's |
| A push overwrote the recorded time of the observation | Reading | Keep the first |

Pushing to every silent peer as soon as a slot is contested would be simpler, but would also hit peers whose equal
observation is still on its way. It was not measured.

Reading and the swarm found no hole in the other changes. A dropped message of a suspect equals one that it never sent.
The retry prepares at most once per ballot, on statuses that came from their origins. A replica casts too few votes per
period to defer `FETCH` for ever.

**The earliest period is still needed.** `no-earliest-period` survived because the retry of rule V repairs most ballots
that the attack breaks. A scripted test now catches it. Violations of the miss limit in `async-short`:

| Earliest period | Retry of V | Violations |
|---|---|---|
| No | No | 19 of 2,000 |
| No | Yes | 2 of 52,500 |
| Yes | Yes | 0 of 52,500; at most 4 misses |

**The campaign** reached digests only late in a scenario, mostly after its faults. A third of its scenarios now start with
264 quiet periods. With temporary counters, 5 of 5 such `single-fault` scenarios sent digests and 4 pushed. Removing the
push still passed 300 of them, presumably because a `FETCH` is in time on their faster hops. Only the swarm catches that.

## Independent check of fault tests that were changed after a failure

By a reviewer model that wrote none of the changes, on the present code.

| Change | Evidence | Verdict |
|---|---|---|
| A retransmission is not a second vote | The repeated message is the vote that was already judged. `vote-before-catch-up` and `fence-ignores-clock-step` are still caught | Accepted. But the exemption did not compare the repeated value with the first. It now does, and that check caught the first bug above |
| Service time Δ/20 instead of Δ/5 with a liar | 400 schedules without the congestion phase: the longest queueing delay is 8.8Δ at Δ/5 (34 fail), 2.8Δ at Δ/10 and 1.2Δ at Δ/20 (none fail). With the phase, 40 fail at Δ/5 and none at Δ/10 | Accepted. It is a lighter workload, but the old one broke the premise of hops within Δ, and Δ/20 still just exceeds it. The congestion phase and the limit are unchanged |
| No clock offsets in congestion | Δ includes the offset, and queueing alone takes all of it. With offsets of up to Δ restored, 400 schedules pass; that is too few to repeat a failure of 4 in 3,000 | Accepted on the argument. Congestion together with offsets is not covered |
| The replayer sends each old payload unchanged and relabelled | 998 `out_of_range` and 25 `invalid_signature` drops with the commit reverted; 1,492 and 48 with it | Accepted. The fault sends both forms that it chose between before, and the test still requires no miss and unchanged setpoints. The 1,000 shows only that the fault was active, and is now easier to reach |
