# `check-sunspec` passed equipment on which the nodes cannot run

Found by an independent test of the connectors. It accepted too few connections for three sensor nodes, a shared bridge
that was too slow, and two names of one address.

**Cause.** It assumed two connections, timed one poll on an idle server, and compared addresses as text.

**Fix.** It opens each node's connection and times all polls of a site together. It and the actuator node compare
resolved addresses.

**Tests.** `each_sensor_node_needs_a_connection_of_its_own`,
`test_check_sunspec_times_the_polls_behind_one_bridge_together`, `test_check_sunspec_refuses_two_names_of_one_address`.

**Cost.** The check waits for one heartbeat per site. The actuator node's start waits up to 2 s for name resolution.

**Later.** Sites that share an address are counted and timed together (`test_check_sunspec_counts_the_connections_of_sites_that_share_a_bridge`),
and one serial number at two addresses is an error (`test_check_sunspec_compares_serial_numbers`).

Without a serial number, equal lifetime energy counters of model 701 are an error too
(`test_check_sunspec_compares_energy_counters_without_a_serial_number`).

**Open.** If the counters are missing, near 0 or running, only a write could tell one device from two equal ones, and the check writes nothing
(`two_addresses_of_one_device.py`).
