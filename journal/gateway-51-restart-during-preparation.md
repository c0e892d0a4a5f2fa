# A node that restarts while it prepares a function takes it as disabled at the panel

**Found by.** A run of an independent test's random faults.

**How it showed.** The equipment restarted while the actuator node was stopping. After the node's restart the site stayed at 0 kW, and the alarm asked for a `dispatch`.

**Cause.** The gateway sets the revert timer some cycles before it enables the function. A node that stops in between leaves the registers of a function that was disabled at the panel.
The simulation shows the same alarm from that sequence; the real run's registers were not recorded.

**Open.** A trial that enabled the function before it set the timer removed that state in the simulation, and passed the other simulation tests. It was not adopted: the function would run
with whatever revert value and time the equipment has, and it was not tested on real nodes.

**Test.** The expected failure `known_issue_a_node_that_restarts_while_it_prepares_a_function_enables_it`.
