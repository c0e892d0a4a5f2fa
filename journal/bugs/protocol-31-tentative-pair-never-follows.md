# Two replicas with one wrong clock adjusted to each other for good

The swarm found it in `timeline-async` 701743, also before the other changes to the timeline. Two replicas booted an hour ahead while the fourth was down, and three correct replicas never resumed.

**Cause.** A tentative replica followed the only established one only if no other move was due. Each of the two found the other a little behind, and moved back by under Δ every 16 periods.

**Fix.** A move of up to one period takes precedence only if 2 peers support its target.

**Test.** `swarm::two_replicas_that_adjust_to_each_other_follow_the_established_one`. **Cost.** None.
