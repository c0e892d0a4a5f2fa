# `audit` lost the result of a scheduled command

- **Found by:** an independent test of cd37a280.
- **Symptom:** it said `unknown` for a pending command that a trip had cancelled after 8 other commands.
- **Cause:** the state had neither its receipt nor its entry.
- **Fix:** the replica remembers the start of a pending entry, and one that disappears before that was cancelled. A command that also starts and ends
  between two checkpoints is still `unknown`.
- **Tests:** `a_pending_command_that_disappears_before_its_start_was_cancelled`.
- **Cost:** none.
