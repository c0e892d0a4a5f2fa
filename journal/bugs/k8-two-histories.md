# A second history undid a trip

An independent test of cd37a280 found it. A liar, an old disk and a false `--lost` gave two groups that both decided. The votes of the untripped one arrived first.

**Cause.** The actuator node applied the first quorum, and verified no further vote of that period.

**Fix.** It verifies a tripped vote for an untripped loop even after an application. Two such votes count as an applied trip, after which the other
history is refused; see [applied-trips](../applied-trips.md). The two histories themselves remain.

**Test.** `the_trip_of_a_second_history_prevails_although_its_votes_come_later`, `the_false_trip_of_one_replica_blocks_nothing`.

**Cost.** A liar can cause a verification per datagram even while it is suspected, within its link's share.
