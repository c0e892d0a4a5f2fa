# At long periods a restart lost seconds of state

An independent test of storage under disk faults found it. At 250 ms a crash lost 4 s, and at 1 s SIGTERM lost up to 12
s.

**Cause.** Checkpoints were always 16 periods apart.

**Fix.** That interval is halved until it is at most 320 ms or one period.

**Test.** `at_a_long_period_a_power_loss_loses_no_more_than_a_second`.

**Cost.** More signatures at periods over 20 ms, and one comparison per step.
