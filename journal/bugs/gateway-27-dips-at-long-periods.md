# The power dipped to 0 on a loaded host

Found through intermittent failures of the gateway's tests, whose period is 200 ms.

**Cause.** The first fix of [trip-20](trip-20-stale-readings.md) removed the inverter's minimum age limit of 2 periods. One
late poll or frame then gave standby, while the gateway and the alarm `stale_input` still assumed 2 periods. Also, after a
failed read, a sum over two models was published in the middle of each cycle, and so was one interval older.

**Fix.** The minimum is back. A sum is published after the last of its models. With six copies of
`test_field_equipment.py` on 3 cores, 31 of 138 tests failed without the minimum, 9 with it, and 7 of 132 on 0.3.0 (one run each).

**Failed attempt.** Repeating the readings in the gateway made no difference (44 failures against 45, in debug builds). It
cannot replace a lost frame.

**Tests.** `two_lost_readings_keep_the_power_at_a_period_above_the_age_limit`,
`a_sum_is_published_at_the_end_of_each_cycle_also_after_a_failed_read`.

**Cost.** At a period above 50 ms, the inverter runs on readings older than 100 ms, as in 0.3.0.
