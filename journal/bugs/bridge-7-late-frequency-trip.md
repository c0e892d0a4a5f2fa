# The frequency's filter delayed a trip at 60.5 Hz

**Found by.** An independent test of the fixes to the gateways.

**How it showed.** A step to 60.55 Hz tripped over 0.36 s later, for a limit of 0.16 s.

**Cause.** The filter assumed that no trip limit lies within 1 Hz of nominal.

**Fix.** The filtered value is kept on the estimate's side of each of the loop's limits, by 1 mHz. Passing the estimate itself beyond a limit was rejected, since a steep response would feed it back.

**Test.** `the_filter_neither_delays_nor_prolongs_an_excursion_beyond_a_trip_limit_within_1_hz`.

**Cost.** The limits are those of the file. One that only a `set` has moved within 1 Hz is still crossed late.
