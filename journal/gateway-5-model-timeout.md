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

**Open.** Without a spare connection, the sensor node still waits (`silent_model_delays_trip.py`). It could only abandon the request, and a
model that is merely slow, with its alarms, would then never be read. Safe values without a trip also wait for the timeout.
