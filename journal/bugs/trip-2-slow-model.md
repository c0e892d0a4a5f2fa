# A slow battery model turned off the voltage trips

Found by an independent test of the plant. 1.3 pu for 3 s did not trip while model 802 was silent or took 0.15 s.

**Cause.** The poller published once per cycle, after the slowest model, and all readings were too old by then.

**Fix.** Each response is published by itself. A model that takes longer than the age limit moves to a second
connection, which is released every 2 s so that it cannot keep the actuator node out. A shorter timeout for that model
was rejected, because it would hide the slow battery's own alarms.

**Tests.** `a_silent_battery_does_not_hide_an_overvoltage` (also without a spare connection),
`a_slow_battery_does_not_hide_an_overvoltage`, `a_slow_battery_still_trips_on_its_own_alarm`.

**Cost.** One buffer per channel in the sensor node's period, instead of one per table. The first slow request delays
the other models by up to `timeout_ms`; on equipment without a spare connection every attempt does.
