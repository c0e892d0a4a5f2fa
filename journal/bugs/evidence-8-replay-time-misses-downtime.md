# `replay --time` explained an applied period beside misses

- **Found by:** an independent test of cd37a280.
- **Symptom:** the actuator node had been killed in that second.
- **Cause:** the search took only `Missed` records, which a dead node does not write.
- **Fix:** a miss is a period between two outcomes that no actuator node has applied.
- **Test:** `a_miss_is_a_period_that_no_node_has_applied_whether_or_not_one_has_recorded_that`.
- **Cost:** the whole second is read. A downtime that lasts to the end of the recording is not found.
