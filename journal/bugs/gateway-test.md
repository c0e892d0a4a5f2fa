# Three bugs of the gateways

**Found by.** An independent test with its own Modbus server and its own GOOSE frames.

## A short alarm was lost in missed periods

**How it showed.** A battery alarm or an emergency stop that one poll read, while two or four replicas were paused for 0.4 s or 4 s, never
tripped. The site returned to 500 kW.

**Cause.** The sensor node sent the value in 3 periods, and could not know whether any had a step: the feedback of a single actuator node did not tell a miss from an application.

**Fix.** A miss has source 4. `SensorDevice::signal_miss` reports it, or that no actuator node is heard, and the event queue sends the value again afterwards.

**Rejected.** Holding the value until an application: the steps would see a stale value for as long as an actuator node is down. Counting withheld
feedback as a miss: the end of local control would replay every alarm of the maintenance.

**Cost.** A step can see an alarm twice, such as one during an actuator node's restart. Two cases remained, and [receipts](../receipts.md) have replaced this fix.

**Test.** `a_sensor_device_is_told_of_reported_misses_and_of_a_silent_actuator_node`, and the tests of both gateways with `missed_periods` in their names.

## The revert timer enabled a disabled setpoint

**How it showed.** After `WSetEna = 0` at the panel, a restart of the actuator node that took 4 s gave 500 kW without `arm`.

**Cause.** `WSetEnaRvrt` stayed 1, and the node only kept the timer from expiring.

**Fix.** Outside `arm`, the node clears the revert flag of a disabled setpoint. It still restarts the timer until the equipment shows that. Enabling the setpoint at the panel now needs `arm` too.

**Test.** `a_setpoint_that_was_disabled_at_the_panel_stays_disabled_while_the_nodes_stop_for_over_the_revert_time`.

## A replayed GOOSE message replaced the live one

**How it showed.** After a publisher's restart or a backward step of its clock, one message from before replaced each live message. Alternating the two kept a dead publisher valid.

**Cause.** A later `t` or a later `stNum` sufficed, so each of the two messages counted as after the other.

**Fix.** A message in which one of them goes back must also follow the last message before the previous such event. After an expiry, neither may go back between the two messages that start a sequence.

**Test.** `a_replay_from_before_a_restart_or_a_clock_step_replaces_no_value_and_renews_no_lifetime`.
