# `check` accused a correct replica

An independent test of the evidence tools corrupted several replicas, and copied the records of only the correct one. `check`
named that one as faulty, and said that the promises held.

**Cause.** Leaving out the only replica's records leaves nothing that could show a violation.

**Fix.** A replica is named only if two others recorded a decision of the disputed loop in that period or next to it.

**Test.** `a_replica_is_accused_only_if_two_others_have_recorded_the_disputed_period`.

**Cost.** One more pass over a recording that has a violation.
