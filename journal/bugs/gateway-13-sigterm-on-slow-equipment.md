# SIGTERM left slow equipment at full power

Found by an independent test of the connectors. At 0.35 s per request the node exited before it wrote the safe values.

**Cause.** The last cycles had a fixed 2 s, and the running one kept its old setpoints.

**Fix.** The running cycle uses the latest setpoints, the time follows `timeout_ms`, the last cycle is repeated twice if
it fails, and a failure is logged.

**Tests.** `test_slow_equipment_gets_the_safe_value_on_sigterm`.

**Cost.** With failing equipment, stopping takes up to 16 s by default.
