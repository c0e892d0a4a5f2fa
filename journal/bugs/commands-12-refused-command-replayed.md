# A refused command took effect

- **Found by:** an independent test of cd37a280.
- **Symptom:** a liar replayed it once the replicas had the key.
- **Cause:** 4 refusals were final although no replica remembers one.
- **Fix:** a reason that can pass is final only once 2 states show the command lapsed or in conflict.
- **Test:** `refusals_for_a_reason_that_can_pass_are_final_only_once_no_replay_can_put_the_command_in_force`.
- **Cost:** such a refusal takes 2 s, and 10 s for a trip.
