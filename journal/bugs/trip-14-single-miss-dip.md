# A single miss dipped the power by 68 %, or ended a falling ramp

**Found by.** An independent test of the reference inverter.

**How it showed.** Half of all single misses restarted the output from 0. Three misses in a ramp from 2,500 to 0 kW dropped 2,377 kW for
good.

**Cause.** Feedback of standby was taken as 0 kW, although the inverter's lag had left 90 %.

**Fix.** The output restarts from the modelled power. After up to 100 ms of misses under one command, it returns to its ramp.

**Rejected.** Continuing the ramp from the modelled power: four misses would still cut it by a third.

**Test.** `a_single_miss_dips_the_power_by_under_10_percent_whenever_its_feedback_arrives` and
`a_falling_ramp_continues_after_a_few_misses`. `random_faults` now allows that return for 0.25 s, and the test of a resumption measures its
first step from the delivered power.

**Cost.** 24 bytes of state. Equipment that is faster than the model gets a step back to nearly its previous power.
