# Ride-through stopped a stepwise `write_safe_setpoints`

**Found by.** An independent test of the connectors.

**How it showed.** A function that lowers the power by 50 kW per miss left 1,950 of 2,000 kW until the latch.

**Cause.** The policy called it only in the first miss.

**Fix.** It is called in each miss, as without a policy, and the ramp ends at its latest result.

**Test.** `safe_setpoints_that_fall_in_steps_reach_their_end_under_a_policy`.

**Cost.** One call per missed period, usually from a cache.
