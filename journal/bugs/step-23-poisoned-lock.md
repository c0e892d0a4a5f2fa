# One panic failed every loop of its process for good

An independent test of users' controllers found it. A step panicked while it held the `Mutex` of a constant table. All loops then missed every period.

**Cause.** A panic kept its process, so the lock stayed poisoned.

**Fix.** A panic ends its batch and retires its process. At first only a panic at a second location did, to save a fork per period. An independent
test broke that with a helper function that panics, and with a scoped thread.

**Test.** `a_panic_that_poisons_a_lock_fails_no_other_step`.

**Cost.** A fork per panic, as for a crash. The tables that rare branches have computed in that process are lost.
