# A command that a schedule had replaced came back

- **Found by:** an independent test of cd37a280.
- **Symptom:** after `schedule clear`, the loop returned to it.
- **Cause:** only the command in force was replaced at the first row.
- **Fix:** the step also removes a covered one at that time.
- **Test:** `a_command_that_the_first_row_has_replaced_beneath_a_timed_one_does_not_return`.
- **Cost:** none.
