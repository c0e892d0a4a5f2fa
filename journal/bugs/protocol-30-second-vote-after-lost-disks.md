# A replica that lost its disk and its time could vote twice

A review of the protocol's assumptions found it. It was shown with the production `Timeline`, `FenceGuard` and `Replica` in virtual time, and not on node processes.

**How it showed.** Two replicas lose their disks and boot with clocks 25 periods behind. A liar confirms those clocks while the fourth replica is cut off. Once the lag has
passed, the fourth and the liar supply a certificate, and the two vote in the slot after it, as their earlier processes did.

**Cause.** The fence relies on a timeline that has reached the earlier process's. Two peers show that only if the correct one among them remembers it.

**Fix.** A timeline is *verified* once it has reached the time of all 3 peers, or of 2 verified ones. Until then a replica votes only in an epoch whose `RESET` it has signed. In any other epoch its
fence is that of a start at the verification. A rejoin needs the 3 peers in any case, and two restarts need a new epoch.

A loop that restarted itself had the same fault after a backward move of the timeline, which [protocol-24](protocol-24-swarm-without-fence-guard.md) had not examined. Its
fence now stays above its last decided period.

**Rejected.** Waiting for the votes of 2 peers in the loop is not enough: the correct one may lag and have followed the wrong clocks. Waiting for the clocks of all 3
peers before any vote would stall three replicas beside one that is down.

**Tests.** `timeline::a_replica_that_lost_its_disk_and_its_time_casts_no_second_vote` and `a_backward_move_lifts_no_fence_of_a_loop_that_restarted_itself`, with four mutations.

**Cost.** The field `tentative` has a fourth value, which only replicas receive. If a liar has withheld its time since all correct replicas last started, one of them that restarts rejoins only with the next epoch.

**What remains.** An epoch is named by its period. If the clocks are behind the start of the old epoch, a liar can delay the new epoch until that very
period, while the fourth replica stays cut off. Both epochs then have one name, and no fence can tell their slots apart. Every first start is such a timeline, so no number is safe to choose; only a random part in
the name of every epoch, vote and certificate would be. `known_issue_a_new_epoch_on_a_lost_timeline_can_get_the_number_of_the_old_one` shows it.
