# A liar that claimed a later time kept a restarted replica from voting

An independent test of cd37a280 found it. After one restart beside such a liar, control stopped without a new epoch or the stall alarm.

**Cause.** A replica voted in an epoch that it had not signed only with a verified timeline. That needs all 3 peers or 2 verified ones, and the liar could deny both.

**Fix.** It also suffices that 2 steady peers have voted in the replica's open slot. They confirm its time and have not moved back to it, so the correct one has reached every slot of that epoch.
Clock answers have a flag for a backward move.

**Test.** `a_restarted_replica_joins_the_epoch_of_two_steady_peers`.

**Cost.** One test of a bit per group of votes.
