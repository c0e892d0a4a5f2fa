# A changed revert value gave pulses of power

**Found by.** An independent test of cd37a280.

**How it showed.** With `704.WSetRvrt` at 800 kW, each write of 0 started a timer that gave 800 kW, also in standby and after SIGTERM.

**Cause.** The gateway assumed that an expiry at the safe value changes nothing, and restored the revert value only for safe values other than 0.

**Fix.** It restores the revert value, before the setpoint unless that write changes the power. While that fails, it refreshes a running timer and starts no stopped one. The restoration hides the edit, so the loop is latched until `arm`.

**Test.** `simulation/stops.rs`.

**Cost.** One more kind of write outside `arm`, which can only reduce power.
