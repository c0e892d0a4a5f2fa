# One model's timeout blocked trips and safe values

Found by an independent test of the connectors. With model 704 silent a trip was never written. With model 802 silent,
997 kW continued through a trip and SIGTERM.

**Cause.** A timeout closed the connection, and each cycle met the same timeout first.

**Fix.** The connection is restored within the cycle, and a model pauses after two losses. Switches open before the
functions are written, and a trip ends the wait for a model that was silent before. A trip and a safe value of 0 are
written without a successful read.

**Tests.** `silent_controls_do_not_hold_back_a_trip`, `a_silent_battery_does_not_hold_back_the_safe_value`,
`run_campaign`.

**Cost.** A model's first timeout still delays the others by `timeout_ms`. The opening write can precede the write of 0
kW.
