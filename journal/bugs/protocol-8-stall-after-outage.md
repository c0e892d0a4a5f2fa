# Three correct replicas stalled for as long as the outage had lasted

An independent test of durability found it. Two hosts booted with clocks behind, beside a restarted replica that knew the time.

**Cause.** The third replica must not return to periods that it may have used, and the pair did not move for one peer.

**Fix.** After 32 periods a tentative replica goes forward to a single peer, once, if its own wall clock was behind a used period or now shows
that peer's time. Lowering the third replica's minimum instead could reuse period numbers.

**Test.** `timeline::two_replicas_that_boot_with_clocks_behind_follow_one_that_restarted_without_a_boot`.

**Cost.** If that peer lies while the fourth replica is down and both other clocks are behind, it chooses how long the outage counts.
