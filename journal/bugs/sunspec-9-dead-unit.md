# A dead unit stopped the other loops behind its bridge

**Found by.** An independent test of cd37a280.

**How it showed.** Requests for it occupied the bridge for 19.5 of 20 s.

**Cause.** Exception 11 was repeated at once, and only a lost connection caused a backoff.

**Fix.** After a whole cycle of exceptions 10 and 11, `OutageTracker` sends one request per pause. It rotates that request, so that a unit of which only one model returns is found. The first writes of a trip are always sent.

That was not enough for a bridge whose timeout exceeds `timeout_ms`: each abandoned request stayed in its queue, and the healthy unit's trip was not written in 40 s.
On a shared address, a silent connection now waits 10 s for the bridge's answer. With a bridge timeout of 1 s, that trip took 1 and 2 s in two runs; with 2 s it still took 21 s.
Each probe still interrupts the healthy unit's power if it outlasts the age limit: with 300 ms, that unit had its power for 7 of 25 s.

The queue also stayed full because the bridge's late report was repeated, until a whole cycle had failed. A report after `timeout_ms` now starts the pause at once.
The healthy unit's trip, on real nodes with one run each:

| Bridge's timeout | Trip, after the unit's failure | Before | After |
|---|---|---|---|
| 1 s | Both loops, 1 s | 19 s | 12 s |
| 2 s | Both loops, 1 s | Over 45 s | 33 s |
| 2 s | Both loops, 20 s | 26 s | 16 s |
| 2 s | The healthy loop, 20 s | 24 s | 12 s |

The rest is the 13 to 18 requests that both nodes send before the first report reaches a connection that is still open. To avoid them, a connection would have
to stay open after its timeout and take the late answer. That was not built. No pause can end the interruptions, since only a probe shows that the unit has returned.

**Test.** `a_trip_passes_a_slow_bridge_once_the_first_requests_for_a_dead_unit_have_failed`, `a_dead_unit_occupies_its_bridge_little_and_gets_a_trip_once_any_of_it_returns`, `dead_units_do_not_fill_the_queue_of_a_bridge_whose_timeout_exceeds_timeout_ms`.

**Cost.** A unit that returns is noticed up to one pause later: at most 5 s, or 5 times the bridge's timeout.
