# A restart of the actuator node forgot reversed power

**Cause.** The latch was only in memory, so each restart permitted another 2 s of power with the wrong sign.

**Fix.** The node saves it in `reversed_power.json`, on a thread of its own, and only `arm` removes it. An unreadable file
latches every loop.

**Rejected.** Storing the latch in the equipment, as a changed `RvrtTms`, would also survive a lost disk. But it is a write
of a setting outside `arm`, which equipment may refuse. Treating a missing file as a latch would make every armed site
need `arm` after an upgrade or on a new host.

**Tests.** `test_reversed_power_is_remembered_through_a_restart`, and the unit test in `reversal_file.rs`.
