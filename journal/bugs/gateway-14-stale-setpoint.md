# A setpoint from before a pause was written

Found by an independent test of the connectors. After a pause of 4 s, equipment that had reverted got 300 kW for one
cycle.

**Cause.** The setpoints' age was checked once, before the cycle's requests.

**Fix.** They are read directly before each write. A cycle in which the process stood still for two request timeouts
writes nothing more.

**Tests.** `test_no_setpoint_from_before_a_pause_is_written`.

**Cost.** None. A pause between the last check and the system call cannot be detected, as in [protocol-14](protocol-14-late-application.md). On an overloaded host, the case's
third pause gave 300 kW for 8 ms, presumably in that window.
