# A trip during local control opened the contactor at 1,000 kW

**Found by.** An independent test of cd37a280.

**How it showed.** When the battery returned to remote control, the opening arrived 20 ms before the first write of 0.

**Cause.** The opening delay ran while nothing could be written.

**Fix.** It starts when writes are allowed, and again after each local control. A power that cannot be decoded no longer counts as idle.

**Test.** `a_trip_during_local_control_opens_only_after_the_safe_values`, and `simulation/behaviors.rs`.

**Cost.** None.
