# `schedule load` ended a command that was confirmed while it ran

- **Found by:** an independent test of cd37a280.
- **Symptom:** the former schedule's row returned at once. A waiting load also passed a trip and its reset.
- **Cause:** the rows were merged for a state that was read before the upload, and an attempt compared only the schedule's hash.
- **Fix:** `ScheduleBase` has all that the plan assumes, and each attempt checks it.
- **Test:** `a_continued_schedule_is_refused_after_a_command_that_it_would_end_or_never_replace`.
- **Cost:** such a load must be repeated.
