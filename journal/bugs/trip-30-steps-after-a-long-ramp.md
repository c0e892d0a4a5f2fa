# A stop omitted the safe steps that follow a long ramp

**Found by.** An independent review of the fixes.

**How it showed.** A controller lowers 1,000 kW by 1 kW per miss, and gives its safe mode at 0 kW. Its final safe setpoints had 0 kW and the
running mode.

**Cause.** `write_final_safe_setpoints` replaced a value that still changed after 256 calls, and made no further call.

**Fix.** It keeps that setpoint at its declared safe value, and continues the calls for the others.

**Test.** `the_final_safe_setpoints_include_the_steps_after_a_long_ramp`, and on processes `a_stop_gives_the_safe_mode_that_follows_a_long_ramp`.

**Cost.** Up to 256 calls per setpoint instead of per loop.
