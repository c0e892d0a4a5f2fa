# A cleared trip returned after a crash of the replicas

**Found by.** An independent test of the reference inverter.

**How it showed.** The replicas crashed 3 s after a reconnection, and the site tripped again with the old cause.

**Cause.** The end of a trip was not saved promptly, and a stored trip was never questioned.

**Fix.** A stored trip ends if the actuator had applied it, its delay can have passed in the lost steps, the feedback now rules it out, and
the breaker is closed. Replicas also save 48 periods after a trip ends.

**Rejected.** Only the save: at a period of 100 ms it leaves 4.8 s.

**In standby.** A trip that clears under a standby command leaves the breaker open, which counted as a new trip. Under such a command, the
feedback alone now ends the stored trip, and the site reconnects with its ramp when it is commanded to run.

**Tests.** `a_stored_trip_ends_if_the_feedback_shows_that_lost_steps_have_cleared_it`, `a_stored_trip_ends_if_lost_steps_have_cleared_it_in_standby`.

**Cost.** One more write per trip.
