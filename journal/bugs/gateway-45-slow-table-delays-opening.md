# A trip waited a whole interval of the table with the switch

**Found by.** An independent test of the gateway's fixes.

**How it showed.** With `interval_ms = 1000` for the battery, `802.SetOp = 2` came after 1.03 s. With 20 s, it came after 20 s, with a false alarm.

**Cause.** A trip starts a cycle of every table ([gateway-32](gateway-32-slow-table.md)), but a switch waits for all their reads. The table that finished first was not started again.

**Fix.** The table whose read permits the opening starts the others. The first case now takes 0.09 s.

**Test.** `a_switch_in_a_table_with_a_long_interval_opens_after_the_last_read`.

**Cost.** One more cycle per table and trip.
