# A dead unit stopped the other loops behind its bridge

**Found by.** An independent test of cd37a280.

**How it showed.** Requests for it occupied the bridge for 19.5 of 20 s.

**Cause.** Exception 11 was repeated at once, and only a lost connection caused a backoff.

**Fix.** After a whole cycle of exceptions 10 and 11, `OutageTracker` sends one request per pause. It rotates that request, so that a unit of which only one model returns is found. The first writes of a trip are always sent.

**Test.** `a_dead_unit_occupies_its_bridge_little_and_gets_a_trip_once_any_of_it_returns`.

**Cost.** A unit that returns is noticed up to one pause later: 20 times the bridge's timeout, and at most 5 s.
