# An IEC 104 setpoint prolonged a schedule that had been replaced

**Found by.** An independent test of the fixes to the gateways.

**How it showed.** The former row's 1,000 kW stayed after the start of a new row of standby, until the next renewal.

**Cause.** The gateway read the values beneath its command only when it renewed that.

**Fix.** The reports that it reads each second show the schedule, and a change makes the renewal due. No action withdraws a command, so after `schedule clear` the renewal gives the other fields their defaults, if each one that changes is 0.

**Test.** `the_other_fields_follow_a_schedule_that_is_replaced_cleared_or_loaded_again`.

**Cost.** The former values last for up to 1 s and a command's delay. Without a connected control centre they last until the expiry.
