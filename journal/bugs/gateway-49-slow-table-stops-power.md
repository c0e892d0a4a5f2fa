# One failed read of a slow table stopped the power

**Found by.** An independent test of the gateway's fixes.

**How it showed.** A table with `interval_ms = 10000` and no setpoints was busy for 0.3 s. The site delivered 0 kW for 9 s.

**Cause.** The loop holds the safe values after 1 s of errors, and the table's next cycle came only after its interval.

**Fix.** A failed write cycle is repeated after 200 ms, and more often as the 1 s runs out. From then on it is repeated after the time that the failure has lasted, up to the interval.
The first fix doubled the delay from the start. An independent test showed that it skipped the last 0.2 s: with `interval_ms = 320`, 0.85 s of "busy" gave the safe values.

**Tests.** `one_failed_cycle_of_a_table_with_a_long_interval_keeps_the_power`, `a_table_that_is_busy_for_just_below_the_failure_timeout_keeps_the_power`.

**Cost.** Up to 9 cycles in the first second of a failure, whatever the interval.
