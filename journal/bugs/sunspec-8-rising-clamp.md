# Each rise of a clamp stopped the power

**Found by.** An independent test of cd37a280.

**How it showed.** A clamp at 1,500 kW recovered by 10 kW/s, and the gateway dropped to 0 kW 1 to 3 times in 25 s.

**Cause.** The limiter treated the end of a clamp as a lost output, to make the controller ramp again.

**Fix.** The limit of the writes rises with the read-back, by one tolerance per 300 ms at most, until it meets the setpoint. The limiter can no longer fail.

**Test.** `the_power_follows_a_rising_clamp_without_a_dip`.

**Cost.** None.
