# One failed read of a slow table stopped the power

**Found by.** An independent test of the gateway's fixes.

**How it showed.** A table with `interval_ms = 10000` and no setpoints was busy for 0.3 s. The site delivered 0 kW for 9 s.

**Cause.** The loop holds the safe values after 1 s of errors, and the table's next cycle came only after its interval.

**Fix.** A failed write cycle is repeated after 200 ms, and then after the time that the failure has lasted, up to the interval.

**Test.** `one_failed_cycle_of_a_table_with_a_long_interval_keeps_the_power`.

**Cost.** A few more cycles per failure, for intervals above 200 ms.
