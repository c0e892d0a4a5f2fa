# At a period of 1 s, `replay` re-executed no step of a trip

An independent test of the operator's tools tripped a loop at a period of 1 s, and got 0 of 27 steps re-executed, and at 800 ms 7
of 35.

**Cause.** The incident was long enough, and had a certified state for every period. But the checker waits 32 slots for the
missing ones before an incident's first, and meanwhile kept only the newest certified state. So it started 32 slots late.

**Fix.** It keeps up to 64 certified states that re-execution has not reached, and starts at the first that it can use.

**Test.** `reexecution_starts_at_the_first_recorded_state_at_a_long_period`.

**Cost.** Up to 64 states per loop while its re-execution waits.
