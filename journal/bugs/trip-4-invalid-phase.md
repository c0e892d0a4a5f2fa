# One phase without a reading turned off the voltage trips

**Found by.** An independent test of the reference inverter.

**How it showed.** With phase 3 invalid since a restart, 1.3 pu for 2 s on the other phases gave only standby.

**Cause.** Protection dropped all three phases if the age of one was unknown.

**Fix.** `excursions.rs` evaluates each phase by itself. A phase without a reading does not start a timer for another, so it does not hasten
a trip either.

**Test.** `a_phase_without_a_reading_neither_hides_nor_hastens_the_trip_of_another`, and the seeded `random_trips`.

**Cost.** Up to three comparisons per limit instead of one.
