# A table with a long interval turned each trip into a lockout

Found by an independent test of the fixes. With `interval_ms = 1000` for the battery and 40 for the inverter, the site did not
reconnect after a trip.

**Cause.** A disconnection is the gateway's own only if every table was read after its request. The fastest table gave up that wait after 4 of its
own intervals, even if it had no switch.

**Fix.** A request to open starts a cycle of every table at once. Only a table with a switch ends the wait.

**Test.** `test_a_table_with_a_long_interval_neither_delays_a_trip_nor_locks_out`.

**Cost.** One more cycle per table and trip.

**At the start.** That test failed once, without feedback for 60 s. A table that finishes its first cycle before another has read `802.LocRemCtl` fails,
and waited a whole interval for its next cycle. The other tables now start a cycle once the control mode is known
(`a_table_with_a_long_interval_that_is_read_first_does_not_delay_the_start`).
