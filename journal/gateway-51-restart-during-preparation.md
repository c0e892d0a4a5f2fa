# A node that restarts while it prepares a function takes it as disabled at the panel

**Found by.** A run of an independent test's random faults.

**How it showed.** The equipment restarted while the actuator node was stopping. After the node's restart the site stayed at 0 kW, and the alarm asked for a `dispatch`.

**Cause.** The gateway set the revert timer some cycles before it enabled the function. A node that stopped in between left the registers of a function that was disabled at the panel.
The simulation shows the same alarm from that sequence; the real run's registers were not recorded.

**Fix.** The revert time of a disabled function is written directly after the enable flag. The safe value, the revert value and the revert flag still precede both, and no other setpoint is written until the timer runs.

**Tests.** `a_node_that_restarts_while_it_prepares_a_function_enables_it` restarts the nodes at each millisecond of the preparation. `a_function_gets_no_power_before_its_revert_timer_is_set`.
On real nodes, an actuator node that was killed at the write of the revert time locked out before the fix, and now returns to its power.

**Cost.** Equipment that starts its timer only on a write of the enable flag takes one more cycle to prepare. The equipment must accept a revert time while the function is enabled.

**Open.** With `revert_timeout_s = 0`, the mode of `WSet`, `VarSet` or `VarSetPct` is the evidence of a panel action. It must precede the enable flag, which would otherwise activate another point's old value.
A node that stops in that one cycle leaves the registers of a panel action (`known_issue_a_node_that_restarts_while_it_prepares_a_function_without_a_revert_timer_enables_it`).
