# A tripped inverter ran without a reset after the loss of all replicas' disks

An independent test of cd37a280 found it. The next `dispatch` gave power at once, without an alarm.

**Cause.** The replicas cannot tell that from a first start, and the actuator node's file had only periods.

**Fix.** The file has each loop's last applied trip; see [applied-trips](../applied-trips.md). The remedy, `trip` and `reset`, gives the reconnection delay.
A trip that the controller started by itself, on a loop without any operator's trip, is still forgotten if the actuator node restarts too.

**Test.** `a_trip_outlasts_the_loss_of_all_replicas_disks_and_a_restart_of_the_actuator_node`.

**Cost.** One write per trip and reset on the actuator node.
