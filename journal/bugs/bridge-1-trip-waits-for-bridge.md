# A trip waited for a request that a bridge had dropped

**Found by.** An independent test of the fixes to the gateways.

**How it showed.** After a silence of 3 s, the contactors behind a shared address opened over 5 s after the trip.

**Cause.** The fix for slow bridges gave each request after a silence 10 s, and nothing ended that wait.

**Fix.** Silence does not tell a slow bridge from one that drops requests. The wait is now at most as long as the unit has been silent, or as a trip has been pending, so a new trip ends it.
A bridge that has answered the last request with an exception keeps the 10 s. Returning to `timeout_ms` for the whole trip was rejected: a dead unit's trip would fill a slow bridge's queue.

**Test.** `a_trip_does_not_wait_for_a_request_that_a_shared_bridge_has_dropped`.

**Cost.** A trip that has been pending through a long silence can still be written up to 10 s and a quiet time after the bridge's return.
