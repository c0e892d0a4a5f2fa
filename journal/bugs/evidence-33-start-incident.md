# A plain start at a long period saved a major incident

An independent test of the operator's tools started a site at a period of 500 ms. All nodes saved a major incident "redundancy
lost". It shows from 100 ms on.

**Cause.** The first step has no readings yet, and the first application only two votes. The brief alarms about that are no
triggers in the first 5 s, but a start takes about 75 periods.

**Fix.** That time is at least 100 periods.

**Test.** `the_alarms_of_a_start_at_a_long_period_are_no_incident`.

**Cost.** At periods above 50 ms, a node's own alarms trigger later after its start, and only those about loops that have lasted.
Its misses and trips, and its peers' alarms, trigger as before.
