# A panic in the warm-up failed every step for good

An independent test of the fix of step-23 found it. A step panicked under a `Mutex` on a synthetic reading that no sensor reported, and no loop ever applied a setpoint.

**Cause.** The zygote caught the panic, and every step process inherited the poisoned lock.

**Fix.** After a panic, a new zygote executes only the steps before it. A first version kept the zygote if the check of
[step-27](step-27-fork-per-panic.md) found no poisoned lock, and was undone with that.

**Test.** `a_lock_that_a_step_or_the_warm_up_poisons_fails_no_other_step`.

**Cost.** A warm-up with a panic takes up to twice its 2 ms. Tables that only its later steps need are computed by real steps.

**Still open.** The trial run also goes on with the poisoned lock, so its later steps tell no control laws apart
(`known_issue_a_lock_that_the_trial_run_poisons_hides_a_changed_control_law`). A new process after a panic would change stored fingerprints, and recognizing
those would cost every changed controller a third trial run. That was not built.
