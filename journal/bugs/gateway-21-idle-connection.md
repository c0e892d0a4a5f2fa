# SIGTERM on a closed connection wrote no safe value

Found by an independent test of the clients and connectors. Equipment that closes idle connections stayed at 2,000 kW.

**Cause.** The last cycle was not repeated.

**Fix.** A read that finds its connection closed is repeated at once, and so is a last cycle that fails.

**Tests.** `test_equipment_that_closes_idle_connections_follows_and_gets_the_safe_value_on_sigterm`.

**Cost.** None.
