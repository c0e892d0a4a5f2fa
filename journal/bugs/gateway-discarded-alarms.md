# A discarded response took its alarms with it

**Cause.** A response with an implausible reading, or from a battery without a heartbeat, was discarded whole. A failing
battery is just what gives both, so its alarm was delayed by 1 s, or lost.

**Fix.** A flag that has its higher value counts in any response. Its lower value counts only in a usable one, so a
corrupt response still neither ends an alarm nor shows a switch as open.

**Cost.** A corrupt response that sets an alarm's bit trips the site. Two tests had asserted the opposite:
`an_implausible_channel_of_another_node_…` now uses a switch state, and `a_dead_grid_…` expects the emergency stop.

**Tests.** `an_alarm_beside_an_implausible_reading_reaches_a_step`, `an_alarm_of_a_battery_without_a_heartbeat_reaches_a_step`.
