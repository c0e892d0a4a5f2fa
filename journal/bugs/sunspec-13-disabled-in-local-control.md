# A setpoint that was disabled in local control gave power without `arm`

**Found by.** An independent test of cd37a280.

**How it showed.** The revert timer enabled it again, and the site ramped to 500 kW in remote control.

**Cause.** The gateway may not clear the revert flag in local control, and forgot what it had read.

**Fix.** That read sets the stored latch, which until then held only reversed power.

**Test.** `a_setpoint_that_was_disabled_in_local_control_needs_arm_although_its_timer_has_enabled_it`.

**Cost.** None.
