# A restart of the sensor node validated frozen battery readings

**Found by.** An independent test of cd37a280.

**How it showed.** `802.Hb` read "not implemented" after the inverter had lost its battery. After a restart the site ran at 500 kW on the frozen values.

**Cause.** Only the running process knew that the heartbeat had been implemented.

**Fix.** Commissioning records `has_battery_heartbeat`. A record of 0.5.0 lacks it until the loop is commissioned again.

**Test.** `starting_nodes_do_not_trust_a_heartbeat_that_is_no_longer_implemented`.

**Cost.** None.
