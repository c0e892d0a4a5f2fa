# The warm-up used a period of 2 ms

An independent test of users' controllers found it. A constant that a step derived from the period on first use made a ramp ten times too slow at 20 ms.

**Cause.** The zygote executed the first steps of the trial run with its fixed period, and every step process inherited the result.

**Fix.** A program has one zygote per period, and the warm-up uses that period. With the real period, the `write_safe_setpoints` of an
existing test aborted in the warm-up, which lost the tables of its step. So a failed warm-up is first repeated without that function.

**Test.** `a_constant_that_is_computed_on_first_use_gets_the_real_period`, `a_constant_that_is_computed_on_first_use_has_the_deployments_period`.

**Cost.** A step that hangs in the warm-up delays the start twice.
