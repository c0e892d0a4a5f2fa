# A failed model hid the flags of another

Found by an independent test of the reference inverter. With a stopped battery heartbeat, the emergency stop caused only
standby. With a failed inverter, so did a battery alarm.

**Cause.** A sum was invalid if any term failed, and the example sums flags of models 701 and 802.

**Fix.** `ChannelMapping::complete_sum` passes an incomplete sum if its readable flags change it to something other than
the controller's typical reading. Unknown flags keep their last value, or else take the one closest to that reading.
Copies of the released mapping need no change. Counting unknown terms as 0 was rejected: it reads as an open contactor,
and trips on every failed read.

**Tests.** `a_failed_model_neither_hides_a_flag_of_another_nor_reads_as_normal`,
`a_stopped_heartbeat_does_not_hide_the_emergency_stop`, `a_failed_inverter_does_not_hide_a_battery_alarm`.

**Cost.** For a controller that declares no typical readings, 0 counts as normal.
