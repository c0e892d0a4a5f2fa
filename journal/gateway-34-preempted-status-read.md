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
If the repeat is also late, the trip still locks out.
