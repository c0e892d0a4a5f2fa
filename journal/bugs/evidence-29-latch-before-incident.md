# `check` blamed latched misses on a stall

An independent test of the operator's tools tripped a loop 24 s after an outage had latched it. All misses of that incident had
the cause `node_stall`, and `replay` read an earlier incident.

**Cause.** The checker inferred the latch from the applications and misses in the part, so it started unlatched, and took the
early signal of a refusal for a stall. `replay` passed over every part without an application.

**Fix.** An actuator node records `Latched` before each miss under a closed latch. The checker believes it only if it has seen
neither an application nor a start since the last gap in the records, so it excuses no latch that closes too early. Inferring the
latch from refused votes was rejected: a stall within a visit and the refusal of simulated inputs look the same. Only a part with
a minor cause is passed over.

**Test.** `misses_under_a_latch_that_closed_before_the_recording_starts_are_latched`,
`a_recorded_latch_does_not_excuse_misses_that_follow_an_application`.

**Cost.** 5 bytes per latched miss, in a new record type of version 5. Recordings of earlier releases lack it.
