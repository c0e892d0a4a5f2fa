# A node that restarts while it prepares a function takes it as disabled at the panel

**Found by.** A run of an independent test's random faults.

**How it showed.** The equipment restarted while the actuator node was stopping. After the node's restart the site stayed at 0 kW, and the alarm asked for a `dispatch`.

**Cause.** The gateway sets the revert timer some cycles before it enables the function. A node that stops in between leaves the registers of a function that was disabled at the panel.
The simulation shows the same alarm from that sequence; the real run's registers were not recorded.

**Failed attempt.** The revert time of a disabled function was written directly after the enable flag. That removed the lockout, but an independent test on real nodes found two worse bugs, so it was undone:

- Equipment that starts its timer on a write of the enable flag started it with its default revert time of 300 s. It still delivered 500 kW 15 s after the actuator node was killed, without an alarm.
- Equipment that refuses a revert time while the function is enabled, or the enable flag while the revert time is 0, got no power.

`a_function_is_never_enabled_before_its_revert_time_is_set` checks the order of the two writes.

**Open.** The node raises the alarm and waits for a `dispatch` (`known_issue_a_node_that_restarts_while_it_prepares_a_function_enables_it`).
With `revert_timeout_s = 0`, the mode of `WSet`, `VarSet` or `VarSetPct` is the evidence of a panel action. It too must precede the enable flag, which would otherwise activate another point's old value
(`known_issue_a_node_that_restarts_while_it_prepares_a_function_without_a_revert_timer_enables_it`).
