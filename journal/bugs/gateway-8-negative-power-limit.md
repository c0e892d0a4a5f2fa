# A negative power limit gave 100%

Found by an independent test of the plant. A `WMaxLimPct` of -0.2% ended in the safe value of 100%.

**Cause.** The clamp was symmetric, but the point is unsigned.

**Fix.** Setpoints are clamped to the point's sign too, and rounding never passes `limit`.

**Tests.** `a_setpoint_is_clamped_to_the_limit_and_to_the_range_of_its_point`.

**Cost.** None.
