# The gateway's own disconnection locked out

**Found by.** An independent test of the gateway's fixes.

**How it showed.** The site needed a `dispatch` after a trip in four cases.

1. A battery with 44 ms per request was unreachable when the trip began.
2. A bridge answered the executed opening write with exception 11.
3. The response to the opening write was lost, and the link stayed down for 6 s.
4. The connection closed before the reconnecting write was executed.

**Cause.** In 1, the pending trip abandoned the first read after one interval, because that model's last read had cost the connection. In 2, an exception counted as proof that the write had no effect.

**Fix.** Such a read gets twice the usual response time, up to the preemption's delay.

**Test.** `a_trip_during_an_outage_of_a_slow_battery_does_not_lock_out`.

**Cost.** On slow equipment, a silent model delays a trip by up to 250 ms or 4 intervals more.

**Failed attempt.** For 2, exception 11 counted as a missing response to an opening write. In an independent test on real nodes, the write was not executed, a person disconnected 2.5 s later, and the loop did not
lock out. That is worse than a needless `dispatch`, so it was removed (`a_bridge_timeout_of_the_opening_write_does_not_hide_a_disconnection_at_the_panel`).

**Open.** In 2 and 3, the responses equal those after a write that never arrived and a disconnection at the panel; the first fix of [gateway-38](gateway-38-lost-opening-response.md) undid that.
In 4, they equal those after an executed write and a disconnection at the panel. Any rule that reconnects in these cases thus also undoes a person's action. All three lock out with an alarm
(`known_issue_a_bridge_timeout_of_the_opening_write_does_not_lock_out`, `known_issue_an_outage_after_the_opening_write_does_not_lock_out`, `known_issue_a_lost_closing_write_is_repeated`).
