# A removed loop got a superseded command back

An independent test of the operator's tools found it. A replica that was down during the removal offered its old
certificate when the loop was added again.

**Cause.** The others kept no record of the discarded state.

**Fix.** They keep its time by loop name, also for `"nothing"`, and accept no certificate up to it.

**Test.** `a_replica_that_missed_a_change_does_not_bring_back_the_discarded_state`.

**Cost.** The loop then starts only with the three other replicas, after their wait for the reported certificate.
