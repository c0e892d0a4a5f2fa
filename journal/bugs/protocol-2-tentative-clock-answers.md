# An established replica followed tentative clock answers

Independent tests of storage and of earlier leads found it. Two replicas that booted an hour ahead, or one beside a liar, moved the
timeline for good and ended a confirmed command.

**Cause.** After 16 periods, any 2 answers moved an established replica forward, by any amount.

**Fix.** Tentative answers move it only as far as a boot with a correct clock explains, 2 s and 32 periods, unless a certified period is
ahead. That alone would stall three replicas, so a replica that stays tentative goes back to a single established peer, but never to a period
that it may have used.

**Test.** `timeline::two_replicas_that_boot_with_one_wrong_clock_follow_the_only_established_one`.

**Cost.** That recovery waits 32 periods. If the only established replica lies while the fourth is down, it can make the outage of the
other two count as 2 s. Three replicas that boot with one wrong clock still confirm each other, since they cannot tell the fourth from a liar.

Actuator nodes that have kept running now [close both](state-21-unknown-outage.md). Without them no rule can: the replicas get the same answers as in a case in which they must move. `model/Timeline.tla` shows that the timeline cannot get ahead with a liar and
one boot, or with two boots, and that it can with one boot more. The `known_issue_` tests in `timeline.rs` show that on the code.
