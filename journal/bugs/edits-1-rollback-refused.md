# A rollback to a configured controller with a slow initial state was refused

An independent test of the fix of programs-9 found this regression.

**Cause.** Every switch computed the initial state within the limits of a conversion, also for the configured controller, which had never had to meet them.

**Fix.** Only a deployed controller has those limits. The configured one's call has already returned for each loop at the node's start.

**Test.** The second half of `a_slow_initial_state_is_refused_for_a_switch`.

**Cost.** A worker waits for that call during such a rollback, as it did in 0.5.0.
