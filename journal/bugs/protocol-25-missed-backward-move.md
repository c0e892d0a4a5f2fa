# A replica that missed a backward move of the timeline stalled three correct ones

Found by an independent test of the timeline, also on 0.3.0. One replica's process is stopped while the other hosts boot with
clocks an hour behind. Later one of those fails, a second restarts, and the stopped one starts. No vote came in 500 periods.

**Cause.** A replica that restarted without a boot took every time up to its resumed one as used, and went below that only
for two established peers. The other restarted replica stayed tentative, since only one peer supported it.

**Fix.** If one of the two peers is established or has resumed, the used time comes from the saved period, as after a boot. Two wall clocks
still do not take it back. An old disk makes that bound too low, which the [verified timeline](protocol-30-second-vote-after-lost-disks.md) makes harmless to agreement.

**Test.** `timeline::a_replica_that_missed_a_backward_move_joins_its_two_peers`, for every way in which the two peers can have started. It replaces an
expected failure whose stopped replica had saved the present period, which a replica that stopped before the move cannot have.

**Cost.** A liar and one host that boots with its clock behind can take a replica that resumes after a long stop back to its saved period, as they could
after a boot. If no peer and no actuator node has kept running, and a peer has booted, the three meet at the stopped replica's time instead.
