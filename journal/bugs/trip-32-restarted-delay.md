# A trip did not clear under overload, and `status` gave no reason

**Found by.** An independent test under load, as a lead.

**How it showed.** Long after its cause had ended, a site still showed only `tripped` with that cause.

**Cause.** The 300 s must be observed, so each gap of over 100 ms in the readings or the steps restarts them. That is intended, but nothing
reported it.

**Fix.** The warning `reconnection delayed` holds from such a restart until the trip clears or has a new cause. It uses a byte of the state
that was 0.

**Test.** `a_reconnection_delay_that_missing_readings_or_steps_have_restarted_is_reported`.

**Cost.** None. A site with a gap every few minutes still stays tripped.
