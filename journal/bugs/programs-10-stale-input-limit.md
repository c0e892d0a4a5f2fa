# `stale_input` kept the file's age limit after `set`

An independent test of cd37a280 found it. An inverter stood by on stale readings while `status` was healthy.

**Cause.** The observer used the configured program.

**Fix.** It uses the loop's program, which it reads at most every 250 ms.

**Test.** `the_alarm_for_stale_inputs_follows_the_age_limit_of_a_set`.

**Cost.** 4 reads of the mailbox per second for each loop with an old reading.
