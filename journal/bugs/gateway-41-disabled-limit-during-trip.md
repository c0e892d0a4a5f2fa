# A node that restarted during a trip enabled a disabled power limit

**Found by.** An independent test of the gateway's fixes.

**How it showed.** With `revert_timeout_s = 0`, a limit was disabled at the panel at 100%. The controller tripped to 30%, and the restarted actuator node
enabled the limit without a `dispatch`.

**Cause.** Since a fix of [gateway-29](gateway-29-disabled-function-after-restart.md), a reset value that was not the setpoint counted as a restart of the
equipment, even if the equipment never had that setpoint.

**Fix.** The value must also differ from the last one that this node has read while the function was enabled.

**Test.** `a_starting_node_does_not_enable_a_disabled_power_limit_for_another_setpoint`.

**Open.** A starting node has no such read. Equipment that keeps its revert value through a restart while the node is down has the same registers as after
a panel action, so the node raises the alarm and waits for a `dispatch`
(`known_issue_a_restart_that_keeps_the_revert_value_while_the_node_is_down_does_not_disable_a_power_limit`). The other choice undoes a person's action silently.

An independent test showed the same on a running node, if the limit was at its reset value before the restart: no register but the enable flag changes, as at the panel. A command
during the restart enables it ([gateway-52](gateway-52-limit-during-restart.md)); without one it needs a `dispatch` (`known_issue_a_restart_that_keeps_the_revert_value_at_the_reset_value_does_not_disable_a_power_limit`).
