# A tripped inverter ran without a reset after the loss of all replicas' disks

An independent test of cd37a280 found it. The next `dispatch` gave power at once, without an alarm.

**Cause.** The replicas cannot tell that from a first start, and the actuator node's file had only periods.

**Fix.** The file has each loop's last applied trip; see [applied-trips](../applied-trips.md). The remedy, `trip` and `reset`, gives the reconnection delay.
For [a controller's own trip](../applied-trips.md#a-controllers-own-trip), the file also says that the loop has had a command.

**Not fixed.** The trip of a loop that has never had a command. Its votes equal those of an ordinary power loss, after which a controller without commands must return by itself.

**Test.** `a_trip_outlasts_the_loss_of_all_replicas_disks_and_a_restart_of_the_actuator_node`, the same for a controller's own trip, and
`a_new_process_refuses_a_first_start_of_a_loop_that_has_had_a_command`.

**Cost.** One write per trip and reset on the actuator node, and up to two per epoch of a loop that has had no trip.
