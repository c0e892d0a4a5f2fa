# At long periods, each restart of an actuator node gave the equipment a trip

An independent test of cd37a280 found it. The period was 200 ms.

**Cause.** A new process held the unknown-state setpoints after 1 s without an application, but its first one takes several periods.

**Fix.** It waits for 12 periods if that is longer. A sensor node waits as long for a silent node of a pair.

**Test.** `a_new_actuator_node_with_a_long_period_leaves_its_device_alone_for_12_periods`.

**Cost.** At periods over 83 ms, a node without replicas leaves the equipment to its watchdog for longer.
