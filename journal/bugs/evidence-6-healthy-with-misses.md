# `status` said Healthy while most deadlines were missed

The scale-out measurements first showed it, and an independent test of `status` repeated it by pausing all replicas for 200 of
every 300 ms.

**Cause.** The verdict asked only whether each loop had a recent application.

**Fix.** A site is Degraded while over 1,000 ppm of the last 10 s were missed by loops that had resumed within 10 s before. One
interruption is Degraded while it lasts, as before, and its count stays in the summary. Counting it too would have made `status
--wait-s` take 10 s longer after every start and upgrade, about a fault that is over.

**Test.** `recurring_misses_degrade_a_fleet_whose_replicas_all_vote`.

**Cost.** One comparison per application on the observer's thread.
