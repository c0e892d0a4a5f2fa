# The gateway replaced a held trip with the declared safe value

Found by an independent test of the clients and connectors. After 1.2 s of errors, a power limit of 0% that the
controller held through misses became 100%. So was the revert value.

**Cause.** Functions used the declared safe value, not the result of `write_safe_setpoints`.

**Fix.** They use that result, also as the revert value, if its magnitude is lower. Using it always was rejected: a
controller that holds its last power would have a contactor closed under that power.

**Tests.** `test_neither_an_error_nor_the_revert_timer_ends_a_held_trip`.

**Cost.** One call of `write_safe_setpoints` per cycle for each function whose declared safe value is not 0.
