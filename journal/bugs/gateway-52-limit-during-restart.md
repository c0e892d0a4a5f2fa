# A power limit that was dispatched during a restart of the equipment stayed disabled

**Found by.** An independent test of the gateway's fixes.

**How it showed.** With `revert_timeout_s = 0` and a limit of 100%, the equipment restarted and kept its revert value. A limit of 0% was dispatched meanwhile. The equipment ran without it, with an alarm, until another `dispatch`.

**Cause.** Since [gateway-41](gateway-41-disabled-limit-during-trip.md), these registers count as a panel action. The wait for a command began when the gateway read them, which was after the command.

**Fix.** If only a power limit is disabled, and it has its reset value, the wait begins at the last read that showed it enabled. Local control discards that start.

**Tests.** `a_command_during_a_restart_that_keeps_the_revert_value_enables_a_power_limit_once`. These cases still lock out: `a_command_before_the_last_read_of_an_enabled_power_limit_does_not_enable_it`,
`a_command_during_an_outage_does_not_undo_a_panel_action_that_differs_from_a_restart`, `a_command_in_local_control_does_not_enable_a_power_limit`.

**Cost.** If a command and then a panel action against a limit of 0 or 100% fall into one failure of the link, the command enables the limit. That cannot raise the power.

**Open.** `WSetPct` keeps the later start, because enabling it can raise the power against a person's action.

The fix also has a cost without any fault. In an independent test on real nodes with `interval_ms = 5000`, a person disabled a limit of 100% 1.5 s after a confirmed `dispatch`, and the gateway enabled it again.
The command and the panel action fell between the same two reads, so the window is one interval (`known_issue_a_command_in_the_same_interval_does_not_undo_a_later_panel_action`).
Using the earlier start only after a failed read was not tried; it would miss a restart that is shorter than the interval.
