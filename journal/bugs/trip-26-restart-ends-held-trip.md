# A restart of the actuator node ended a user's trip

**Found by.** An independent test of the fixes.

**How it showed.** A C controller held a confirmed power limit of 0%. After SIGTERM to all nodes, the gateway wrote 100% until the replicas ran.

**Cause.** `stopped_loops` had the trip, but only a controller with provisional setpoints got it back.

**Fix.** Every controller gets its [trips](trip-25-latched-zero-limit.md) back. The gateway writes nothing before the engine's first call. Until the first application, it also
keeps an enabled read-back that the controller would hold, which covers a crash.

**Rejected.** Restoring every kept value: a starting node would output a held power, or close a contactor, without any replica.

**Tests.** `test_a_restart_of_the_actuator_node_does_not_end_a_held_trip`, `a_restart_restores_a_kept_limit_but_no_kept_power_or_contactor`.

**Cost.** None. On other devices, the [output mirror](trip-29-unsaved-second-trip.md#the-output-mirror) covers a crash.
