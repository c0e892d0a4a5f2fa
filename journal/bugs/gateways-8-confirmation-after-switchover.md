# A withheld confirmation answered another command

- **Found by:** an independent test of cd37a280.
- **Symptom:** after STOPDT and a later STARTDT, an old positive confirmation preceded a new negative one.
- **Cause:** answers waited on the stopped connection.
- **Fix:** STOPDT discards the answers and ends the claim of running requests to one. Such a setpoint is not renewed.
- **Tests:** `a_setpoint_from_before_a_stop_is_neither_answered_nor_renewed_after_the_next_start`.
- **Cost:** the control centre must repeat a setpoint that a switchover has left unconfirmed.
