# The latch blocked a trip to a limit of 0%

An independent test of the fixes latched a controller that keeps limits from 0 to 50% through a miss. A confirmed trip to 0% left
the device at 100%.

**Cause.** The fix of trip-8 takes a kept value for a quantity if the value half-way to the safe one is kept too.

**Fix.** A kept 0 always passes, since it cannot carry power. A nonzero limit in such a range is still blocked; removing that
needs controllers to declare their trips.

**Test.** `the_latch_admits_a_trip_to_a_limit_of_zero`.

**Cost.** None.
