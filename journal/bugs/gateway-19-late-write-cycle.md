# The feedback stayed valid while a write cycle waited

Found by an independent test of the clients and connectors. With `timeout_ms = 5000`, one lost response ended in a step
of 1,280 kW.

**Cause.** Failures were counted only from the end of a cycle.

**Fix.** A watchdog ends the feedback once the next successful cycle is 1 s overdue.

**Tests.** `test_the_feedback_ends_while_a_request_waits_for_a_long_timeout`.

**Cost.** None.
