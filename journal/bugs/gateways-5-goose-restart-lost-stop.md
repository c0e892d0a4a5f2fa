# An emergency stop was discarded after a publisher's restart without a clock

- **Found by:** an independent test of cd37a280.
- **Symptom:** the site kept 500 kW through a stop of 5 s.
- **Cause:** messages out of sequence were ignored until the old values expired.
- **Fix:** such a message invalidates the values and raises the alarm. Its abnormal discrete values still go to the controller as events.
- **Tests:** `a_restart_without_a_clock_invalidates_the_values_and_delivers_each_stop`, `a_message_that_another_has_just_overtaken_keeps_the_values_and_delivers_its_stop`.
- **Cost:** the site stands by for up to one `timeAllowedToLive` after such a restart or one stray old message. The test that expected those to be ignored now expects invalid values.
