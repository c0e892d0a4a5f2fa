# Local control and the switch's position belonged to a table

Found by an independent test of the connectors. With separate addresses, the inverter was driven in local control, and
the contactor closed at 2,010 kW.

**Cause.** Each table's writer had its own state, and a table without setpoints had none.

**Fix.** `LoopState` is shared by all tables. A switch closes only while every function reads back its safe value.

**Tests.** `local_control_of_the_battery_stops_the_writes_to_the_inverter`,
`the_contactor_closes_only_at_the_safe_value`, `run_campaign`.

**Cost.** The actuator node needs a connection to a battery whose table has no setpoints.
