# A command from before a lockout released it

Found by an independent test of the connectors. A command with `--delay-ms` that was sent before a disconnection, or
during local control, reconnected the battery.

**Cause.** The lockout compared the command's effect period.

**Fix.** It compares the signed time of issue with the lockout's start, or the end of local control, on the replicas'
timeline.

**Tests.** `a_command_that_was_pending_at_a_disconnection_does_not_release_it`.

**Cost.** The gateway knows the timeline to one period, so a command within that period does not count.
