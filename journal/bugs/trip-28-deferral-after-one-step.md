# A command beyond `limit` was not reported as deferred

**Found by.** A run of the gateway's tests on a host that stalled.

**How it showed.** One step of the ramp reached a command beyond the limit. The power was right, but `command deferred` never appeared.

**Cause.** The condition required a dispatch that had not reached the command.

**Fix.** It holds whenever both the output and the command are beyond the applied value.

**Test.** `a_command_that_equals_the_limit_of_the_actuator_is_not_deferred`.

**Cost.** None.
