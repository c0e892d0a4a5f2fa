# The step that a new epoch carries was scheduled as speculation

An independent test of the protocol's fixes found it. Beside a crashed replica, another restarted between its prepare and its commit. Three correct replicas then stalled until the fourth returned.

**Cause.** Rule N waits for the step of the committed value, and the engine treated that step as a candidate. A sole worker never starts a slow candidate, and a
loop whose step has recently crashed starts none at all. Rule L's recomputation was blocked in the same ways.

**Fix.** Carried steps, and slow recomputed ones, start like decided steps. Quick recomputed steps still run in idle time, but also in a loop that does not speculate.

**Test.** `a_carried_step_runs_where_no_candidate_may`. The recomputation has no test of its own.

**Cost.** One more set of loops to update per candidate.
