# An overloaded actuator node never called the devices of its last shards

An independent test of cd37a280 found it. With 12 shards beside busy processes, the last devices got no call for 4 to 6 s, and kept 900 kW.

**Cause.** The scheduler served the first lane that had waited 2 periods. Once a round took longer, the first lanes were starved again before the last were reached.

**Fix.** It serves the lane that has waited longest, in every kind of node. That includes a lane that has never had a visit, and the lanes of a worker whose
lease has expired, which the former rule left to an idle worker.

**Test.** `an_overloaded_device_node_serves_its_shards_in_turn`.

**Cost.** Each poll also reads the leases of the other workers' lanes.
