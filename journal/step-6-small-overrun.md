# A write just past the state reached other loops

An independent test of users' controllers found it. An index that was one too high put another loop's value into a quarter of the setpoints.

**Cause.** The alignment to 64 bytes leaves up to 63 bytes before the guard page, which all loops shared.

**Fix.** Those bytes, and 64 before the state and the setpoints, hold a canary. A changed one ends the step with SIGSEGV.

**Test.** `a_write_just_outside_the_state_or_the_setpoints_crashes`.

**Cost.** Up to 254 bytes are written and compared per call of a C function.

**Still open.** A wild write into the heap or the library's data goes unnoticed. The manual lets a step fill a table on first use, at any time, and
no observer outside the step can tell that write from a wild one. Protecting those pages would break such controllers. A process per loop would
only confine the wrong value to the loop that wrote it, and would need a context switch per step. Neither was built.
