# A command that first reached a table was dropped

An independent test of users' controllers found it. A command was the first input to need a table of 50 ms, or a trip one of 1 s. The loop resumed on its former command.

**Cause.** A replica stopped offering a command once its step had timed out, although that step went on to complete the table.

**Fix.** A replica keeps an aborted command for 15 s, and tries it again each time that a step has returned after its timeout, at most 3 times. A step that hangs or crashes causes no retry.

**Test.** `a_command_whose_step_computes_a_table_takes_effect_once_that_is_complete`.

**Cost.** A command whose step always returns too late costs up to 3 more epochs. `dispatch` may report the command as not confirmed before it takes effect.
