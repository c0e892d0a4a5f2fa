# The swarm violates agreement in `clock-async` 5370

A long run of the swarm found it. It is open, and was not shown on a node.

**How it shows.** A replica restarts with its clock 4 periods behind, so its fence does not cover the stalled slot in which it has observed. It observes another value there,
takes its peers' votes for its first observation as votes for the second, and executes that without an output.

**Cause.** The `clock*` scenarios give the state machine a raw wall clock. A node gives it the timeline, which is exact after a restart within one boot. After a boot, `FenceGuard`
renews the fence until 2 peers have confirmed the time. The `timeline*` scenarios and the campaign include both, and showed no such failure.

**What remains.** These scenarios should restart a replica through `FenceGuard`, without losing the mutations that they catch.

**Test.** `known_issue_a_replica_without_a_timeline_observes_twice_after_a_restart_with_its_clock_behind`.
