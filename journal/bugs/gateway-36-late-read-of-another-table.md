# One late read of another table made a trip a lockout

**Found by.** An independent test of the gateway.

**How it showed.** With separate addresses, a read of the inverter took 0.24 s while the battery tripped. The loop waited for a `dispatch`.

**Cause.** The table with the switch waited 160 ms for the others, which repeat a late read only after 250 ms.

**Fix.** It waits for that delay and 2 intervals.

**Test.** `one_late_status_read_does_not_lock_out_a_trip`.

**Cost.** Another table that has just become silent delays a trip by 330 ms instead of 160 ms, at the default interval.
