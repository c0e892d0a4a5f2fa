# The replica that lost power last stayed out for 1,300 periods

An independent test of cd37a280 found it. It had run alone while the others were down.

**Cause.** It had gone on saving its time, and counted that period as part of its log. So it could not go back to the time of its peers.

**Fix.** The saved period stops counting once all 3 peers have established an earlier time. Of any decision, a correct one among them has saved the period too.

**Test.** `a_replica_that_has_saved_a_later_time_alone_joins_only_all_three_peers`.

**Cost.** None.
