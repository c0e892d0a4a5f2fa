# A replica that kept a moved loop overrode the import

An independent test of the operator's tools found it. The new hosts started the loop from its initial state, and the
remaining replica saved that over its own before the operator had imported.

**Cause.** Only a replica that lost a loop asked for a decision.

**Fix.** Every replica with state refuses a change that moves or removes any loop, until the `carry_over` line exists.
New keys of the same nodes are no move. The manual now puts the imports on all four replicas, which also repairs a loop
that has started without them.

**Test.** `a_replica_that_keeps_a_moved_loop_waits_for_the_decision`.

**Cost.** Unaffected replicas wait for the line too.
