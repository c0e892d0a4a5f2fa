# A restart enabled a function that was disabled at the panel

Found by an independent test of the gateway's fixes. With `revert_timeout_s = 0`, the power returned without a `dispatch`.

**Cause.** Without a revert timer, a starting node assumed that it had never enabled the function.

**Fix.** It always assumes that it may have. A disabled function that has the gateway's mode then locks out.

**Test.** `test_a_restarted_node_without_a_revert_timer_does_not_enable_a_disabled_function`.

**Cost.** New equipment that already has this mode needs one `dispatch`.

**In percent.** `WSetPct` and `WMaxLimPct` have no mode that differs from a reset register, so the gateway still enabled them again. Their value
is now the evidence: one that a restart does not give locks out (`test_only_a_command_enables_a_power_limit_without_a_revert_timer`).

**Open.** At 0, or a limit of 100%, all the function's registers equal those after a restart, whose settings the gateway must restore
(`function_disabled_at_reset_value.py`).
