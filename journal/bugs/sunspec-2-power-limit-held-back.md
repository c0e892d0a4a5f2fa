# A lost power limit of 40% was replaced by 97%

**Found by.** An independent test of cd37a280.

**How it showed.** An inverter restarted at 100% and ignored writes for 4 s. The gateway wrote 97%, which no replica had signed, and then nothing.

**Cause.** The limiter measured from the safe value, so for a power limit it held back reductions.

**Fix.** Power limits bypass the limiter, which now only moves a setpoint towards 0. The simulated equipment checks each write of each test against the agreed setpoints.

**Test.** `a_power_limit_that_the_equipment_has_lost_is_written_until_it_shows`.

**Cost.** None.
