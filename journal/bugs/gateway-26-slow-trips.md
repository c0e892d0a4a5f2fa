# `check-sunspec` missed trips that take over 30 s

Found by an independent test of the clients and connectors. It accepted 61.5 Hz, which trips after 300 s.

**Cause.** It stepped the controller for 30 s.

**Fix.** It steps it for 310 s.

**Tests.** `test_check_sunspec_finds_a_trip_that_takes_300_s`.

**Cost.** Ten times as many steps per loop.
