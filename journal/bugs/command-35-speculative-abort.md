# A crash on a value that was never decided dropped the command in it

A code reading of the scheduling found it.

**Cause.** A replica stops offering a command on which the step has crashed or timed out. It counted every candidate, so one wrong reading
beside a valid command, from a sensor or a liar, ended that replica's offers. The command was lost if it needed them.

**Fix.** Only a decided step counts. The protocol keeps the command of the last decided slot that was aborted, which covers a step that
ended before its decision.

**Test.** `a_crash_on_a_value_that_is_never_decided_does_not_drop_the_command_in_it`, in virtual time.

**Cost.** 8 bytes per loop, and one allocation when a decided step with a command is aborted.
