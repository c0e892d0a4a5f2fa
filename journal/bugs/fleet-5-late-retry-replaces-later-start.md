# A late retry replaced a command with a later start

- **Found by:** an independent test of cd37a280.
- **Symptom:** the returning site discharged while the others stood by.
- **Cause:** only the times of issue were compared.
- **Fix:** the state keeps the last requested start that came in force, and the client refuses an earlier one.
- **Test:** `a_command_whose_start_has_passed_does_not_replace_one_with_a_later_start`.
- **Cost:** the retry is also refused if that command expires before it would.
