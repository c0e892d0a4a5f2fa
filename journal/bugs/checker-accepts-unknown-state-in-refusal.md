# The checker accepted the unknown-state setpoints from a refusing new process

A review of 004d19db found it.

**Cause.** Recordings of df59ef49 have those setpoints after `TripMissing`, and later ones have the trip setpoints. The checker accepted either in both.

**Fix.** The record now has type 53 in place of 51, and the checker expects the setpoints of its type.

**Test.** `a_new_process_that_refuses_a_state_must_hold_the_trip_setpoints`.
