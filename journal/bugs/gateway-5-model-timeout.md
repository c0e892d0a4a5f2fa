# One model's timeout blocked trips and safe values

Found by an independent test of the connectors. With model 704 silent a trip was never written. With model 802 silent,
997 kW continued through a trip and SIGTERM.

**Cause.** A timeout closed the connection, and each cycle met the same timeout first.

**Fix.** The connection is restored within the cycle, and a model pauses after two losses. Switches open before the
functions are written, and a trip ends the wait for a model that was silent before. A trip and a safe value of 0 are
written without a successful read.

**Tests.** `silent_controls_do_not_hold_back_a_trip`, `a_silent_battery_does_not_hold_back_the_safe_value`,
`run_campaign`.

**The first timeout.** It still delayed a trip by `timeout_ms` on each device node. While a response is overdue, the sensor node now polls the
other models on a second connection. On the actuator node, a trip ends the wait for any response that is 250 ms and 4 intervals later than
usual. The test is `test_a_trip_does_not_wait_for_the_first_timeout_of_another_model`.

**Cost.** The opening write can precede the write of 0 kW. A trip that ends the wait for a status and for its repeat locks out, as after a timeout.

**No spare connection.** The sensor node still waited. It now pipelines the reads of the other models behind the late request, with other
transaction ids, so a model that is merely slow is still read. The tests are `a_silent_model_does_not_delay_a_trip_without_a_spare_connection`,
`a_slow_model_is_still_read_without_a_spare_connection`, and the test above with 2 connections. Equipment that closes the connection on a
pipelined request gets the late one again, alone. Equipment that silently drops the earlier request has that model unread while it is slow.

**Open.** Equipment without a spare connection that answers strictly in order holds the other reads back
(`known_issue_a_model_that_blocks_its_connection_does_not_delay_a_trip_without_a_spare_connection`). The node could only abandon the request,
and a slow model, with its alarms, would then never be read. Safe values without a trip also wait for the timeout.
