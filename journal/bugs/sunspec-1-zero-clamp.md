# After a clamp at 0 kW the gateway never wrote again

**Found by.** An independent test of cd37a280.

**How it showed.** The equipment was derated to 0 kW for 6 s. The gateway wrote 75 kW once, and the site stayed at 0 kW.

**Cause.** `is_write_due` took a read-back within one tolerance as a match, and the limiter writes exactly one tolerance more.

**Fix.** Any value that differs from its read-back is written again each second.

**Test.** `the_power_returns_on_a_ramp_after_a_clamp_of_any_value_and_duration`.

**Cost.** Equipment that rounds a stored value gets one write per second.
