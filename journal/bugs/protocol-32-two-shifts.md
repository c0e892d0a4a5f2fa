# Nodes kept two shifts that were almost Δ apart

The swarm found it in `timeline-restart-all` 701081, also before the other changes to the timeline. All four hosts booted under long delays. Afterwards the
ticks of correct nodes were 1.5Δ apart, and a loop with an inconsistent source and a period of 8Δ missed every deadline.

**Cause.** Two pairs of replicas had settled on different estimates. One replica then joined the other pair, but its partner and the actuator node kept their
shift, because a node keeps an offset from its wall clock for as long as the answers allow it.

**Fix.** A node chooses its shift again when a replica moves from that shift to one that 3 replicas share. A step of a wall clock is no such move, and one liar cannot give two shifts a quorum in turn.

**Test.** `swarm::all_nodes_follow_a_replica_to_the_shift_of_a_quorum`.

**Cost.** One more move of under Δ. Two pairs of which neither moves can still stay up to Δ apart, which counts towards the delay bound like any offset between ticks.
