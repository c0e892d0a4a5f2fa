# The node of a pair that had missed a trip ran old disks without it

An independent test of this release's changes found it. The other node refused the state, but the equipment takes any application.

**Cause.** Each node kept only its own trips. A first fix asked the partner only at a start, and only for one further trip.

**Fix.** The nodes [exchange their trips while they run](../applied-trips.md#pairs).

**Tests.** `no_outage_of_one_node_stops_its_partner_and_the_partner_tells_it_the_open_trip` and `an_actuator_node_that_was_paused_during_two_trips_learns_the_last_from_its_running_partner`.
`a_history_in_an_unsigned_request_does_not_end_a_kept_trip` shows that only the signed response counts.

**Cost.** Two requests per change of the trips, and up to 20 a second while a node refuses a state or its partner lacks a change.

**Not fixed.** A node that cannot reach its partner.
