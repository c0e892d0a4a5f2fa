# An excursion that began during an outage tripped late or never

**Found by.** An independent test of the reference inverter.

**How it showed.** 0.3 pu for 3 s, from just after two replicas paused for 1.5 s, did not trip.

**Cause.** Only lost state made a timer count the time before the first reading of an excursion.

**Fix.** The state has the time since the last reading of each phase and of the frequency. An excursion counts from that reading, whatever
caused the gap.

**Test.** `trip_timers_count_the_skipped_periods_before_and_during_an_excursion`, which replaces a test of the opposite rule, and
`random_trips`.

**Cost.** 16 bytes of state; with the other fixes, version 5 has 200 instead of 152. A trip can come early by the length of the gap, also by
a polled sensor's interval.
