# A command above `limit` turned the droop off

**Found by.** An independent test of the connectors.

**How it showed.** With `limit = 1000` and a command of 2,500 kW, the power stayed at 1,000 kW at 61 Hz instead of falling to 205 kW.

**Cause.** The gateway clamped the setpoint, but the feedback had the unclamped one, so the dispatch rose to the command.

**Fix.** A device can report the clamped values, and the gateway does. The dispatch of that power then stops rising, as in ride-through. A
lasting clamp does not count towards a later interruption.

**Rejected.** Bounding the dispatch by the measured power: a wrong reading may move the power by only 10 kW.

**Test.** `the_dispatch_stops_at_the_limit_to_which_the_actuator_clamps_it`, and `a_setpoint_beyond_the_limit_is_clamped` against a Modbus
server.

**Cost.** The inverter's setpoint stays near `limit`, so the warning `command deferred` reports such a command, where `device_failed` did.
