# An older `set` overrode the confirmed one that withdrew it

- **Found by:** an independent test of cd37a280.
- **Symptom:** the site kept the withdrawn parameter.
- **Cause:** an unchanged loop got no command, so its state had no later time of issue.
- **Fix:** it gets `KeepProgram`, which changes only that time.
- **Test:** `a_set_that_changes_nothing_withdraws_an_earlier_one_but_no_waiting_command`.
- **Cost:** an unchanged `set` takes 250 ms, and needs a running loop.
