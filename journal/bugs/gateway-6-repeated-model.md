# A second battery in one unit was ignored

Found by an independent test of the reference inverter. Its alarms did not trip, and a trip left it connected.

**Cause.** The scan kept the first instance of a model.

**Fix.** A repeated model is unreadable, for `check-sunspec` and the nodes, also if it appears later.

**Tests.** `a_second_battery_that_appears_late_stops_the_power`,
`test_check_sunspec_refuses_a_second_battery_and_a_frozen_heartbeat`.

**Cost.** Such equipment cannot be used.
