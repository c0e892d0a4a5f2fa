# Frozen battery readings stayed valid

Found by an independent test of the connectors. The site ran on after `802.Hb` became "not implemented", and resumed
when the sensor node restarted on a frozen heartbeat.

**Cause.** Both counted as a working heartbeat.

**Fix.** A heartbeat that was ever implemented must have changed within the timeout.

**Tests.** `a_heartbeat_that_is_no_longer_implemented_has_stopped`,
`test_a_starting_node_does_not_trust_a_frozen_heartbeat`.

**Cost.** Battery readings begin one heartbeat after the sensor node's start.
