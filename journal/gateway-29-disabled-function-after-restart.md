# A restart enabled a function that was disabled at the panel

Found by an independent test of the gateway's fixes. With `revert_timeout_s = 0`, the power returned without a `dispatch`.

**Cause.** Without a revert timer, a starting node assumed that it had never enabled the function.

**Fix.** It always assumes that it may have. A disabled function that has the gateway's mode then locks out.

**Test.** `test_a_restarted_node_without_a_revert_timer_does_not_enable_a_disabled_function`.

**Cost.** New equipment that already has this mode needs one `dispatch`. `WSetPct` and `WMaxLimPct` have no mode that
differs from a reset register, so without a revert timer the gateway still enables them again.
