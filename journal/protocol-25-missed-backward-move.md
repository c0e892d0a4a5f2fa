# A replica that missed a backward move of the timeline stalls three correct ones (open)

Found by an independent test of the timeline, also on 0.3.0. One replica's process is stopped while the other hosts boot with
clocks an hour behind. Later one of those fails, a second restarts, and the stopped one starts. No vote came in 500 periods.

**Cause.** A replica that restarts without a boot takes every time up to its resumed one as used, and goes below that only
for two established peers. The other restarted replica stays tentative, since only one peer supports it.

**No fix yet.** The used time could come from the saved period, as after a boot. But a replica with an old disk would then follow
tentative peers back into periods in which it has voted. That trades a stall for a risk to agreement, and has not been tried.

**Test.** `known_issue_a_replica_that_missed_a_backward_move_stays_apart_from_a_restarted_peer`.
