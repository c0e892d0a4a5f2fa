# A lowered revert time does not shorten a running timer

**Found by.** A reading of the code during an independent test of the gateway's fixes.

**How it showed.** In the simulation, the equipment restarts its revert timer only on a write of the enable flag. The nodes restart with `revert_timeout_s` lowered from 300 to 3, and later crash at 500 kW.
The equipment still delivers power 4 s later.

**Cause.** The function is already enabled, and `Function::restart_timer` writes the enable flag only if `RvrtRem` is below `revert_timeout_s`. The exposure ends when the previous timer has run down.

**Failed attempt.** The enable flag was also written if `RvrtRem` exceeded `revert_timeout_s`. The power then ended in time. But in the simulation, that write enabled a function that had been disabled at the panel
after the cycle's read, which stays disabled without it. Such equipment has that window whenever its timer is restarted. The change would add it to each cycle of any equipment whose `RvrtRem` stays above its revert time.

**Open.** `known_issue_a_lowered_revert_time_applies_to_an_enabled_function`. Dispatch no power while `RvrtRem` exceeds `revert_timeout_s`.
