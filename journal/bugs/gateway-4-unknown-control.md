# An absent or unreadable model counted as remote control

Found by an independent test of the connectors. The gateway wrote in local control after model 802 appeared late, lost
its values, or failed at the node's start. One exception on model 701 ended the deviation alarm.

**Cause.** Absence was final for a connection, and unknown was stored as remote.

**Fix.** A model that is mapped or was ever listed is required. The end of the list is read again every 25 cycles.
Nothing is written until the control mode is known, and only a 0 ends local control.

**Tests.** `local_control_outlasts_an_unreadable_battery`, `the_deviation_alarm_outlasts_a_missing_model`,
`test_a_starting_node_writes_nothing_until_it_has_read_the_control_mode`.

**Cost.** One more request in 25 cycles. A node that starts while model 802 is unreadable writes no trip either.
