# One panic failed every loop of its process for good

An independent test of users' controllers found it. A step panicked while it held the `Mutex` of a constant table. All loops then missed every period.

**Cause.** A panic kept its process, so the lock stayed poisoned.

**Fix.** A panic at another location than the process's first one counts as a crash: the step is repeated in an unused process.
Ending the process at every panic would cost a fork per period for any loop that keeps panicking.

**Test.** `a_panic_that_poisons_a_lock_fails_no_other_step`.

**Cost.** A fork per period while loops keep panicking at two locations, or with a poisoned lock. A step that hides the poisoning and computes
something else depends on a global variable, and is not detected.
