# The end of initialization was lost with its connection

- **Found by:** an independent test of cd37a280.
- **Symptom:** the next connection did not get it, so no setpoint was repeated.
- **Cause:** it counted as delivered when it was queued.
- **Fix:** it is due again if its connection closes without an acknowledgement.
- **Tests:** `the_end_of_initialization_is_sent_until_a_connection_has_acknowledged_it`.
- **Cost:** none.
