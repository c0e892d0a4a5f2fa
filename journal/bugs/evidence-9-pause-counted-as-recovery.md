# A miss after an actuator node's pause was reported as a violation of promise 5

An independent test of cd37a280 found it.

**Cause.** The periods in which the actuator node was down counted towards the replicas' 250 periods of recovery.

**Fix.** They no longer do. The miss after the pause is judged like any other, so it is still a violation if nothing explains it.

**Test.** `the_pause_of_an_actuator_node_does_not_count_towards_the_replicas_recovery`.
