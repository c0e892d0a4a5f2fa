# The revert timer expired in every write cycle

Found by an independent test of the clients and connectors. At 0.38 s per request the power pulsed between 2,000 and 0
kW, and neither `status` nor `check-sunspec` failed.

**Cause.** Nothing compared a write cycle's duration with `revert_timeout_s`.

**Fix.** `check-sunspec` times a write cycle, with reads in place of writes. The writer holds the safe values while a
cycle takes 90% of the timeout or more.

**Tests.** `test_a_write_cycle_that_outlasts_the_revert_timer_is_refused`.

**Cost.** Slow equipment needs a longer `revert_timeout_s`.
