# Charging in local control latched reversed power

**Found by.** An independent test of cd37a280.

**How it showed.** A technician charged at 300 kW, and the site then needed `arm`.

**Cause.** The power was compared with the last setpoint, which was not in force.

**Fix.** The direction is checked only while the loop follows its setpoints.

**Test.** `charging_in_local_control_is_no_reversal`.

**Cost.** None.
