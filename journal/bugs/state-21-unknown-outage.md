# A timed command ran too long after a reboot with clocks behind

An independent test of the core under load found it. A command of 15 s lasted 20.7 s after an outage of 8 s with clocks
60 s behind.

**Cause.** The replicas cannot tell that from an outage of 2 s with clocks 54 s behind: their disks and clocks show the
same.

**Fix.** A replica that has booted asks the shard's actuator nodes for their time. If all have a confirmed one and agree, it starts from that, though never below its saved period.
It needs a second witness, its wall clock or a running peer, unless its clock is known to be behind. It then treats that time as resumed, so neither two wrong clocks nor a liar move it, which
also closes the rest of [protocol-2](protocol-2-tentative-clock-answers.md) while one replica runs. Another site's node can only withhold its answer. The actuator nodes in Rust already answered clock requests.

**Failed attempt.** At first the actuator nodes' time replaced any wall clock. A false one could then move replicas that booted with correct clocks.

An independent test then found two faults of the fix. Clocks that had continued from their shutdown looked plausible, so the difference to the actuator nodes' time was saved as a shift, and added
to correct clocks at the next boot. Whatever a replica gains over its clock between a boot and its confirmation is now saved as a correction. And at a period of 500 ms a clock stayed if it was within 8 s; that is now at most 100 ms.

**Tests.** `disk_faults::the_time_from_an_actuator_node_is_not_added_to_correct_clocks_at_the_next_boot`,
`disk_faults::a_running_actuator_node_tells_replicas_that_boot_with_clocks_behind_the_length_of_the_outage`, six tests in `timeline.rs` with six mutations, the swarm's
`timeline-actuator*`, and `NeverMoved` in `model/Timeline.tla`.

**Cost.** Replicas that boot together wait 16 to 32 periods for an actuator node that is down or does not answer, within the 64 before a new epoch.
If all actuator nodes of a shard have one false time, replicas that boot together take it if their clocks are behind, or beside a liar that confirms it. That breaks the promise that no device node moves the
timeline, but only for sites whose own actuator node is faulty, or was cut off since a backward move. In the second case two such replicas do not join a third while the fourth is down.
`known_issue_replicas_that_boot_with_clocks_behind_follow_a_false_actuator` shows the move, which [cannot reach the end of the time range](protocol-33-single-witness-ends-timeline.md).

**Why no rule avoids that cost.** In each row, the replicas that boot see the same disks, clocks and messages in both runs, and the runs need opposite results.

| One run | The other | Present choice |
|---|---|---|
| An outage of an hour, clocks 2 hours behind and a correct actuator node: a timed command must have ended | An outage of 8 s, clocks an hour behind and an actuator node an hour ahead: it must go on | Believe the actuator nodes. The promises assume that they are correct, and a false one can set its equipment anyway |
| Three hosts boot with one wrong clock, beside a correct running replica and a correct actuator node | Three boot with correct clocks, and a liar confirms a false actuator node | The same |
| Two boot with clocks behind and one is down. The actuator node is correct, and the running replica lies: following it prolongs timed commands | The actuator node is false or outdated, and the running replica is correct: not following it stalls the loop | Stall, because that gives safe values |
| An outage of 0.5 s, correct clocks and disks that were just written | The same outage, with disks 1.5 s old and clocks 1.5 s behind: following the clocks repeats periods, in which the replicas may have voted | Count it as 2 s |

So three or four hosts that boot within 2 s move the timeline up to 2 s ahead each time. A running replica cannot settle the last row, because it may lie. Nor can an actuator node
beside correct clocks: one that was cut off during an earlier such move shows the clocks' time too, and that is behind the used periods.

**What remains.** If an actuator node of the shard has restarted too, or is down, no node knows the length of the outage, and it counts as 2 s. Ending all timed commands then would lose confirmed ones after a short outage.
Following a later correction of the clocks would let a wrong setting end them, and the manual promises that no setting changes a command.
`known_issue_an_outage_before_a_boot_with_clocks_behind_counts_as_2_s` shows it. Clocks that are wrong but plausible are believed unless a replica has kept running, as
`known_issue_a_liar_confirms_two_clocks_that_are_ahead_of_a_running_actuator` shows. An outage of under 2 s still counts as 2 s, whatever the actuator nodes say.
