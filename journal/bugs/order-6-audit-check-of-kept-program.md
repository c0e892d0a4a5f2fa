# The load checker refused the audit entry `keep the program`

- **Found by:** `test_changes_break_no_safety_rule`.
- **How it showed:** "audit entry without a request".
- **Cause:** The checker did not know the action. A repeated `set` or `deploy`, whose killed first run has taken effect, rightly sends it.
- **Fix:** The checker accepts it only for such a repetition, by the same key and not before its start. Counting it as any switch would have let it
  stand in for a missing entry.
- **Test:** `test_only_a_repeated_switch_may_keep_the_program`.
- **Cost:** None.

A review also found that an `unrecorded command` with the key `(unknown)` matched any request, any number of times. Now it needs a request of its own, with its
period and its action, after whose start 2 replicas have lost a disk or were killed beyond the fault limit
(`test_an_unrecorded_command_needs_a_request_of_its_own_and_two_lost_records`).

A run with power losses and killed clients (`--modes power triple --seed 71 --kill-probability 0.1`) then reported "confirmed command not in force" once. `status` showed
the documented `time_unknown`: the command of a killed client was pending. The checker took the end of a client for the start of its command, and now uses that start for a killed one.
