# A failed query was cached for good

An independent test of storage faults found it. After one stall of an actuator node's step process, every later outage dropped the trip.

**Cause.** The cache of `write_safe_setpoints` and `is_latching_command` kept timeouts and crashes like results.

**Fix.** Only a return or a panic is final. After a crash or a stall the next query calls the function again, and `is_latching_command`
does so at once. Timeouts and repeated failures back off from 0.1 s to 60 s, since a function that always hangs would cost 4 ms per period.

**Test.** `a_failed_query_is_repeated_once_its_cause_has_passed`.

**Cost.** A function that always hangs delays its worker at each retry, instead of once.
