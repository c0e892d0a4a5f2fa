# A dead grid tripped 1 s late

Found by an independent test of the reference inverter. 0 V and 0 Hz for 2.7 s did not trip.

**Cause.** 0 Hz is implausible, so the whole response was discarded for 1 s.

**Fix.** An implausible frequency beside a collapsed voltage discards nothing. For the first second only the status
points that read 0 are withheld, since a bridge's zeros would otherwise trip at once as an open breaker.

**Tests.** `a_dead_grid_shows_its_voltage_and_its_alarms_in_the_first_response`.

**Cost.** None.
