# A failed write on SIGTERM was silent

An independent test of storage under disk faults found it. The replica logged only that it had stopped, and exited with
0.

**Cause.** The alarm was raised after the last check of the alarms.

**Fix.** The result of the last write becomes the node's error, with status 75.

**Test.** `a_failed_last_write_is_reported`.

**Cost.** None.
