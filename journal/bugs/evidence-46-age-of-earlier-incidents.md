# After an upgrade, a minor incident deleted a recent trip

An independent test of upgrades ran release 0.3.0 on a timeline that was 40 days ahead of the wall clock. A trip was a minute old when it was deleted.

**Cause.** Files of versions 1 and 2 have wall clock times, but their age was measured on the timeline.

**Fix.** Such an incident's age is the smaller of those by the timeline and by the wall clock, so one wrong clock cannot age it.

**Test.** `a_trip_of_release_0_3_0_does_not_age_by_a_timeline_that_is_ahead_of_the_wall_clock`.

**Cost.** None.
