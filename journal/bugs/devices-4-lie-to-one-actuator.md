# A replica that lied to one actuator node of a pair was voting

- **Found by:** an independent test of cd37a280.
- **Symptom:** the site was Healthy, and the stop of another replica was approved.
- **Cause:** only the actuator node with more matching votes was read.
- **Fix:** a false vote at any actuator node of the shard counts.
- **Test:** `a_lie_to_either_actuator_node_is_a_lie`.
- **Cost:** none.
