# A command that first reached a table was dropped

An independent test of users' controllers found it. A command was the first input to need a table of 50 ms, or a trip one of 1 s. The loop resumed on its former command.

**Cause.** A replica stopped offering a command once its step had timed out, although that step went on to complete the table.

**Fix.** A replica keeps a command whose step has timed out for 15 s, and tries it again each time that a step has returned after its timeout, at most 3 times. A step that hangs or crashes causes no retry.

At first a crash kept the command for 15 s too. An independent test of the fix showed that its `--sequence` then refused a trip with the same number, and that another loop's table revived it.
A command that was always too slow was also retried before a later trip, which took 317 periods instead of 166. So only the last due command gets a retry.

**Test.** `a_command_whose_step_computes_a_table_takes_effect_once_that_is_complete`, `only_a_command_that_may_be_tried_again_stays_pending_after_its_abort`,
`a_command_is_tried_again_only_after_a_timeout_and_while_no_later_one_is_due`.

**Cost.** A command whose step always returns too late costs up to 3 more epochs. One whose step hangs holds its `--sequence` for 15 s. `dispatch` may report the command as not confirmed before it takes effect.
