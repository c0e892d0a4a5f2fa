# A write just past the state reached other loops

An independent test of users' controllers found it. An index that was one too high put another loop's value into a quarter of the setpoints.

**Cause.** The alignment to 64 bytes leaves up to 63 bytes before the guard page, which all loops shared.

**Fix.** Those bytes, and 64 before the state and the setpoints, hold a canary. A changed one ends the step with SIGSEGV.

**Test.** `a_write_just_outside_the_state_or_the_setpoints_crashes`.

**Cost.** Up to 254 bytes are written and compared per call of a C function. A wild pointer into the heap still goes unnoticed.
