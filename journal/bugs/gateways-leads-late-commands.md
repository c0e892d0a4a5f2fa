# The IEC 104 gateway took two kinds of outdated command

- **Found by:** a reading of the code in an independent test of cd37a280.
- **Symptom:** in a repeated hour, a command that was exactly an hour old passed. After a pause of the gateway, so did a setpoint whose peer had closed its connection.
- **Cause:** the summer time bit was ignored, and the end of a stream was read only after its last setpoint had started.
- **Fix:** a tag with that bit means the earlier time. The gateway looks for the end of a stream right after each read.
- **Tests:** `a_time_tag_has_the_summer_time_and_invalid_bits`, `test_a_closed_connections_trip_is_executed_after_a_pause_but_not_its_setpoint`.
- **Cost:** one system call per read. The end is not seen behind over 1 KiB of unread requests.
