# Beside only two replicas, an abandoned timeline undid a confirmed command

The review of [the earlier fix](reboots-1-long-outage.md) found it, and cd37a280 has it too. One replica kept a certificate from a timeline that had been ahead. If it started beside only two others after a power loss,
all three ran its state, without a command that had been confirmed since. The same happened beside all three if their saved periods had come within 2 s of it.

**Cause.** Epochs were compared by their numbers and by saved times, which all come from clocks.

**Fix.** One peer's certificate of a later epoch replaces a replica's own only if its commands provably continue those. Otherwise three replicas start without it, and two wait with the alarm `state_conflict`.
[The design note](../abandoned-timelines.md) has the options and the limits.

**Test.** The tests in `crates/protocol/tests/protocol/reboots.rs`, `Lineage.tla`, and on real nodes `a_state_of_an_abandoned_timeline_replaces_no_command_and_each_remedy_of_its_alarm_works`.

**Cost.** No format changes. If one of only three replicas has the current state, and the others lack an epoch and over 8 commands, the loop waits for the fourth. An abandoned certificate moves the timeline ahead again.
Each loop stores about 320 more bytes, and no period does more work.
