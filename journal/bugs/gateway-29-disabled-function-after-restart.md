# A restart enabled a function that was disabled at the panel

Found by an independent test of the gateway's fixes. With `revert_timeout_s = 0`, the power returned without a `dispatch`.

**Cause.** Without a revert timer, a starting node assumed that it had never enabled the function.

**Fix.** It always assumes that it may have. A disabled function that has the gateway's mode then locks out.

**Test.** `test_a_restarted_node_without_a_revert_timer_does_not_enable_a_disabled_function`.

**Cost.** New equipment that already has this mode needs one `dispatch`.

**In percent.** `WSetPct` and `WMaxLimPct` have no mode that differs from a reset register, so the gateway still enabled them again. Their value
is now the evidence: one that a restart does not give locks out (`test_only_a_command_enables_a_power_limit_without_a_revert_timer`).

**At the reset value.** At 0, or a limit of 100%, all the function's registers equalled those after a restart. The gateway now writes a revert
value one count from its default ([gateway-43](gateway-43-marker-replaced-revert-value.md)), which has no effect without a timer, and takes only its loss as a restart
(`a_power_limit_that_is_disabled_at_its_reset_value_waits_for_a_command`). An independent test then lost a limit of 30% on equipment that keeps its revert
value through a restart, so a reset value that is not the setpoint still counts as a restart
(`a_restart_that_keeps_the_revert_value_does_not_disable_a_power_limit`). Such equipment needs a `dispatch` if it restarts while the setpoint is its reset value.

**Open.** Equipment without a revert value has no register for that evidence
(`known_issue_a_power_limit_without_a_revert_value_that_is_disabled_at_its_reset_value_waits_for_a_command`). Locking out all the same would
leave each restart of such equipment without its limit.
