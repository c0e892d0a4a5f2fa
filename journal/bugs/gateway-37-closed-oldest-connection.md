# The sensor node's second connection displaced the actuator node

**Found by.** An independent test of the gateway, and the campaign in virtual time.

**How it showed.** On equipment with 2 connections that closes the oldest, one late read caused up to 12 closed connections, and a trip came late and
locked out. A silent model caused 47 in a minute. On equipment that refuses the third, the second connection took the one that the actuator node had
just abandoned, and a trip took over 1.5 s.

**Cause.** The second connection was opened again whatever had happened to it.

**Fix.** It never reconnects after the equipment has closed it. After a refused or closed connection, the node opens none for 60 s, and
[pipelines](gateway-5-model-timeout.md) instead.

**Tests.** `equipment_that_closes_its_oldest_connection_gets_no_series_of_reconnections`, `a_second_connection_does_not_take_that_of_the_actuator_node`,
`one_late_status_read_does_not_lock_out_a_trip`.

**Cost.** While a model is slow, such equipment still closes each node's connection once a minute. A spare connection that was briefly taken goes
unused for 60 s.
