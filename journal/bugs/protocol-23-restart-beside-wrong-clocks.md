# Two wrong clocks moved a replica that had restarted without a boot

An independent test of the fix of [protocol-2](protocol-2-tentative-clock-answers.md) found it. With the fourth replica down, the timeline moved by an hour and a confirmed command ended.

**Cause.** The restarted replica knew the timeline exactly, but was as tentative as one that has only a wall clock.

**Fix.** Its answers say that it has *resumed*. While only wall clocks contradict it, it counts like an established replica: it refuses a long move, and the others go back to it.
It may have missed a move, so any established or resumed peer at another time ends that. It follows no single peer: TLC showed that a first version, which did, could lose that protection.

**Test.** `timeline::two_replicas_that_boot_with_one_wrong_clock_follow_the_only_established_one`, and a seeded bug of `model/Timeline.tla`.

**Cost.** That recovery waits 32 periods. The field `tentative` has a third value, which only replicas receive.
