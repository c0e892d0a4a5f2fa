# One late response made the gateway's own trip a lockout

**Found by.** An independent test of the fixes.

**How it showed.** One read of model 802 took 430 ms, within `timeout_ms`, while a battery alarm tripped the loop. The loop then waited
for a new `dispatch`.

**Cause.** A trip preempts a response that is 250 ms late. That counted as an unreadable status, so a disconnection at the panel could
not be ruled out.

**Fix.** A preempted read of model 701, 703 or 802 is repeated once on a new connection, with a quarter of the delay, unless the model's
previous read lost the connection too. Never preempting these reads would again delay a trip by `timeout_ms`.

**Test.** `test_one_preempted_status_read_does_not_lock_out_a_trip`.

**Cost.** A status model that has just become silent delays a trip by that quarter too (63 ms by default, rounded up to whole intervals).

**Unreachable equipment.** A trip also locked out while no switch had a connection, as when the equipment refused the one for the repeat. Nothing
can be written then, so the decision now waits for the next connection's reads
(`a_trip_of_unreachable_equipment_locks_out_only_after_a_disconnection_at_the_panel`).

**Open.** If the repeat fails too while a switch can be written, the trip locks out (`known_issue_two_late_status_reads_do_not_lock_out_a_trip`).
After the opening write, no response shows whether a person had disconnected first. Waiting would delay the trip, and trusting the last earlier read
would reconnect after a disconnection at the panel that caused the trip.
