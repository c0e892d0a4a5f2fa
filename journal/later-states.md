# A new epoch from a peer's later state

## Problem

Two schedules of the swarm stalled for good: `restart-byzantine-consistent` 20726 and `repair-async` 10172 ([campaign](campaign.md)). In both, one replica
has restarted, one is down or lies, and of the other two, A has decided more than B. Rule N let B accept one slot, and only from a message that named its value.
In the first, A was 2 slots ahead. In the second, A had replaced its commit by a certificate. The cause is the same: B could check a *vote* of A, but not its *state*.

It takes no liar. Cut the replicas' links to one replica for 5 periods, then restart a second on an empty disk and stop a third: 0.2.0 misses 568 of 600
deadlines in `simulate`, and never resumes.

## Options

| Option | Result |
|---|---|
| A follows the other two | Rejected. If the restart is a lie and the fourth replica only slow, one faulty replica costs decided slots |
| B believes a certificate that only A offers | Rejected. The signature of an earlier liar's key and a present liar would forge a state beside one restart |
| B decides A's slots on its word | Rejected. That is degraded mode, with two values for one slot |
| A replica that has committed does not install that slot's certificate | Not built. It fixes only the second schedule, and a replica whose commit was not the decision would never catch up |
| B executes its own frames of every period, and compares | Not built. It fails once a slot has skipped a period or left out a frame |
| A names its last values by tags, and B executes those frames from its own store and compares the state (rule L) | Chosen |

The tags are hints, so they can be 16 bits per frame, 16 slots fit in a `REPORT`, and A may name a commit that it never saw decided. Safety rests on the comparison
of the state and on the observation behind rule N: beside another replica's claim of a restart, A is correct or two replicas have failed.

The steps run beside the executor, not in it. A candidate is found by its value, so a result from another base state could be taken for the open slot's.

## Results

Both schedules recover, after 67 and 63 missed periods. The scenario above loses no slot with lags of 2 to 10 periods. The same 7,000 schedules of 14 scenarios with restarts, from seed 30,000:

| | Violations | Excused stalls | Of those, in `restart-down-long` |
|---|---|---|---|
| Before | 0 | 36 | 17 |
| With rule L | 0 | 28 | 11 |

Those figures are of a first version, which retained the 16 periods around the slot's opening, as rule N had retained 8. I assumed that B had never received the frames in the other stalls.
An experiment withdrew the swarm's excuse wherever B had stored every frame, on 4,500 schedules of `restart-down`, `restart-down-long` and `repair-async`:

| Retained periods | Stalls in which B never had a frame | Stalls in which it had dropped one |
|---|---|---|
| The 16 around the opening | 54 | 35 |
| The 16 closest to the last decision or to the opening | 54 | 4 |

A replica that learns a decision late opens the next slot long after its peers, and had overwritten the frames of their period. In the last 4, that period was 7 to 10 after the
decision and over 10 before the opening. An audit then found that installing a certificate counted as a late opening, and evicted frames of a lag of 12 periods; it no longer does. No finite store covers every lag, and no rule can tell a frame that B never had from a forgery. So the swarm's excuse and the manual's caveat remain for these.

A loop of `droop` needs 4.5 kB more, nearly all for 16 rows of readings in place of 8 rows of digests. A healthy loop never touches them.

The swarm's new `leader-*` scenarios have a liar that proposes the true result of a slot that nobody has decided. 6,000 schedules pass. If rule L trusts the peer that itself claims the
restart, one of the first 540 loses a decided slot.

## The actuator's longest interval

In `timeline` 10304 the actuator applied just after its tick, moved its timeline back by 108 us, and signalled the next miss 2 periods and 8 us after that call. Promise 4
held, since the signal came before the true deadline. But a device can size a watchdog only from a bound in elapsed time, and a move back of up to half a period has no
other compensation. So the swarm's limit stays, and the actuator signals the miss 2 periods after its last call at the latest. That shortens a period only if the
last application was closer to its tick than the size of the move.

## Tests that changed

| Test | Change |
|---|---|
| `a_move_back_across_a_tick_signals_no_miss_for_an_applied_period` | It ends exactly 2 periods after the application, and expected no miss. It now expects exactly the miss of the next period, so a miss for the applied one still fails it |
| `a_late_status_repeats_the_choice`, `a_status_supports_every_earlier_prepare`, `a_full_table_of_values_…` | A whole status now also counts as an observation, so they passed without the rules that they test, and three mutations survived. Their peers now observe other values. No assertion changed |
| `a_loop_of_the_droop_controller_stays_within_its_memory_limit` | 4,500 bytes more for shards of 64 and 512 loops |
