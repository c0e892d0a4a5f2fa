# A trip cleared the alarm `uncontrolled`

- **Found by:** an independent test of cd37a280.
- **Symptom:** it was a valid OFF while the equipment got nothing.
- **Cause:** it was read from the loop's state word, in which `tripped` comes first.
- **Fix:** the loop's status has that fact separately.
- **Tests:** `a_trip_does_not_clear_the_alarm_uncontrolled`.
- **Cost:** none.
