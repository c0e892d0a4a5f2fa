# UTC is part of a loop's state, and the timeline only orders periods

## Problem

Timed commands counted periods of the [timeline](replica-timeline.md), so the timeline had to be real time. After a boot no replica knows how long the outage was, and each rule
that guessed it was followed by a new bug:

| Guess | What it broke |
|---|---|
| An outage counts as at least 2 s | Quick boots ended commands 2 s early. With clocks behind, a command of 15 s [lasted 20.7 s](bugs/state-21-unknown-outage.md) |
| The actuator nodes know the time | A false one moved the timeline, and ended the commands |
| Part of the shift compensates for a wrong clock | A second boot [added it to a right one](bugs/state-10-clock-correction.md), and the fix needed three more cases |
| Shards can share the latest timeline | [A merge moved expiries](bugs/state-42-merged-timelines.md) |

## Options

1. **Expire when in doubt.** Unsafe: a timed curtailment would end in full power.
2. **Name periods by a random incarnation and a counter.** It also ends repeated numbers past the fault limit, but changes every signed statement, and period numbers would no longer give
   the time of day. It was the fallback if numbers could repeat within the limit. The model shows that they cannot.
3. **Keep the timeline for order only, and put an offset to UTC in the replicated state.** Chosen. `crates/protocol/README.md` has the rules, under "Loop time".

With an offset, the interval of possible times is a point. An interval as wide as the clocks' error would leave the loop without a command around every start and expiry.

## The model came first

`Timeline.tla` now has real time, boots with any clock, lost disks, moves, fences, epochs, offers and the operator's time. One unit stands for a period and for any duration over 1 s.

| Faults | Invariants | Distinct states | Result |
|---|---|---|---|
| A liar, and any boots with any clocks | `RealTime`, `NoRepeatedNumber` | 868,883 | Hold |
| Any boots of 4 correct replicas, and one lost disk | Both | 81,218 | Hold |
| Three lost disks beside a replica that keeps running | `NoRepeatedNumber` | 217,300 | Holds with the start rule, and fails without it |
| A liar and any lost disks, with offers only | `RealTime` | 856,328 | Holds |
| A liar and one lost disk | `NoRepeatedNumber` | | Fails; see [stated-limits](stated-limits.md) |

The instances are small: 2 to 4 instants, and clock errors of -2 to 1 units. A decision is one step, so the model has no votes in flight.

Writing it added three rules that the first design lacked. TLC finds a violation without the first or the third; the second is an assumption of the model that the code did not meet.

- **Rule O.2 takes no period that is over 1 s old.** A liar could otherwise keep two correct replicas on timelines an hour apart, and let the later one confirm the earlier one's periods for ever.
- **A commit counts as a used period,** so a replica does not go back behind one. Its peers may have decided it.
- **A client pairs UTC with a timeline on which 3 replicas agree.** With 2, a liar can support a replica on a former timeline.

Two counterexamples were errors of the model, which lacked the rule that a timeline must be verified, and verified again after a backward move.

## What was rejected or changed

- **Clearing the offset in the step after any gap of over 1 s** needs no change of the protocol. But a partition of 2 s would then need an operator at a site without a time service. A replica now raises its
  fence after a large move instead. It forgets no vote, so a single one rejoins within a few periods and two start an epoch without losing a step.
- **The swarm did not notice when that fence was removed,** in 4,000 schedules: its liar never confirmed a booted replica's time for long enough. The scenario `timeline-confirmed-boot` does. Without the fence, 5 of 400
  schedules fail; with it, none of 1,500.
- **Moving the commands with every corrected offset** would be wrong. If an operator sets a false time under a command that was stored in true UTC, the correction must not move it. Only commands that were computed from the
  operator's offset move with it.
- **Subtracting each replica's shift in the conversion** of an earlier release's commands would give the replicas different states. The converted times stay on the timeline instead, and the first offset moves them.
  On real nodes, a command of 22 s from version 0.4.0 ended after 22.4 s, including its delay of 0.25 s, across an upgrade and a boot with a shift of an hour.
  That was a guess too; see [the independent test](#the-independent-test).
- **Every replica offers in the same period at the start of an epoch, but the loops take turns after that.** An offer that only one replica makes costs a recovery ballot, and a site with one synchronized clock would otherwise have 512 at once, each second.

## The campaign

`testbed/tests/simulation/command_campaign.rs` draws commands, trips, resets, outages, boots, wrong clocks, lost disks and a liar, and judges each application by real time. Seeds 0 to 299 pass, with
338,247 applications of a timed command, 116,199 of them on a moved timeline, and 213,241 after a confirmed trip.

At first the promise checker reported an unknown command in 4 seeds. It expects the timeline to move only in a scenario with a clock fault, and a scenario has no boots. Each restart there now has such a fault,
of 1 ms and without an offset if the clock is right.

## The independent test

A model that wrote none of this ran real processes, each with its own faked clock and boot id. Eight random runs of 150 s, with commands, boots, pauses, clock steps and empty disks, found nothing.
Chosen sequences found four cases with one cause: a new offset was accepted although the state showed that the entries might be on another time scale.

| Sequence | Result |
|---|---|
| A boot with clocks 1 h behind, `dispatch` on such a host, and a boot with synchronized clocks | A curtailment of 20 s ended after 3 s, in full power |
| The same with clocks 1 h ahead | It got 1 h more |
| An upgrade with a boot, and clocks 1 h ahead or behind | A curtailment of 25 s ended 12 s early, or 4 s late |
| An upgrade with a shift of 1 h, and a second epoch before `set-time` | It ended 17 s early, or `set-time` was refused |

One check now applies to offers and to `set-time`: with timed entries, a time that contradicts their scale is refused, and the lower bound ends them. `dispatch` sets no time below the lower bound.

Keeping converted entries on the timeline through later epochs would have fixed only the last row. A state does not show whether the timeline left UTC before the upgrade or during it, and the two need
different expiries. So a site with a shift of over 2 s now gets no command in place of a converted timed one, although the old rule was right if its hosts did not boot. An interval between both expiries
would keep more, but every new timed command would have to share it.

The model got this refusal later, as `IsConsistent`. It never applies with right clocks (`NoRefusedTime`), so a further instance lets offers and operators be wrong, and requires that
only the correction of a present offset takes the time back (`NoRevivedCommand`). TLC finds a violation without the refusal. The entries of an earlier release are not modelled.

What remains is the assumption on clocks. If the workstation and 2 replicas share an error, and nothing in the state contradicts it, a later epoch with right clocks moves the expiry by that error.

### Review of two tests

- **`procedures.rs`** was right to check the real expiry in place of the timeline's lead, which no longer matters. But it allowed 3 s, so a return of the outage of 2 s would have passed. It now allows 1 s, the errors of two offers.
- **The campaign can fail.** Its own assertions use real time and no exemption. They failed with a command in force at an unknown time, with the timeline as the lower bound, and with an ignored trip.
  Seeds 0 to 7 passed with an offset that outlasts its epoch; 10 of the seeds 8 to 39 failed, so the default now includes seed 9.
  The clock fault of each restart does exempt that replica from three checks of the promise checker: the fence, the record of each vote, and the loop's feedback. It also counts as a possible liar. So the campaign is no evidence for those.

## Lines

Counts are for files under `src/`, with their unit tests.

| Rule | Deleted | Added |
|---|---|---|
| The time in a loop's state | 0 | 285 |
| Offers, `set-time` and the alarm | 11 | 159 |
| The fence after a move and the start rule, for the actuator nodes' time | 199 | 212 |
| `periods` by loop id and its migration, for clock corrections | 313 | 335 |

Merged timelines went with the imports. The code has not become shorter; what went are the guesses.

## Tests changed or removed

| Test | Change |
|---|---|
| 6 of the actuator nodes' time in `protocol/timeline.rs`, 2 in `disk_faults.rs`, the swarm's `timeline-actuator*`, 7 mutations | Removed with the mechanism. `loop_time::an_actuator_node_with_a_false_time_ends_no_timed_command` covers the trigger |
| 5 expected failures in `protocol/timeline.rs`, in which a liar, wrong clocks or an actuator node moved the timeline | Removed, because a move no longer changes a command. The swarm checks that it ends the epoch |
| The expected failure in which an outage counted as 2 s | Replaced by three tests in `deployment/loop_time.rs`, which check an expiry in real time |
| 1 of corrections in `disk_faults.rs`, 2 in `saved_periods.rs` | Removed. A boot after a clock repair can now move the timeline ahead, which has no effect |
| The 2 tests of a single witness near the end of the time range | They keep the case of a single peer |
